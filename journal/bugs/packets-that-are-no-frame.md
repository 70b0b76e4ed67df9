# Selections miscounted frames where a packet is not one frame

**Found by** two independent tests of media. A plan takes each packet for one frame.

| File | How it showed | Cause | Fix |
|---|---|---|---|
| H.264 with some field pictures | `fps=1` gave the indexes 0, 40, 80, and 15 of 20 rows | Only decoded pictures were checked for fields, and the fallback resumed at a wrong index | No plan if the sequence parameters allow fields |
| Packets with only SEI, filler or parameter sets | The indexes 0, 26, 52; a full decode gave an entry | They counted as frames, and then as lost pictures | Such a packet ends the plan, and is no damage |
| MPEG-1 or MPEG-2 cut at an open GOP | Indexes 2 too high; in MP4, also for MPEG-4, an entry | The muxer had moved the leading pictures behind their keyframe | A plan also decodes the second frame. B-pictures right after the first keyframe need give none |
| MPEG-1 in MP4 with an edit list | A full decode had two frames from before the cut, and lacked the first one after it | FFmpeg's parser delays packets, and gives each the discard flag of the next | Such a file is opened without the parser |

Ending the plan at every packet without a slice was built first. Damaged packets have none either, so the damage of a long recording could no longer be proven locally.

**Cost.** Progressive H.264 whose parameters allow fields, such as x264's `fake-interlaced`, is now decoded in full.

## With `trust_index=True`

Packets that are not decoded are not read, so metadata packets still counted as frames. At a constant rate, such a packet divides a frame interval, which the index shows.
If the shortest interval is at most half of the median, the heads of its two packets are read, and metadata ends the plan. That costs nothing at a constant rate, and otherwise up to 32 KiB per part.

**No fix for the rest.** A metadata packet that has a whole interval of its own, or lies in a variable rate, has the index entry of a small picture. Only its bytes differ, and reading all packets is what omitting the option does.

**Test.** `tests/media/test_packet_counts.py`.
