# Selections miscounted frames where a packet is not one frame

**Found by** two independent tests of media. A plan takes each packet for one frame.

| File | How it showed | Cause | Fix |
|---|---|---|---|
| H.264 with some field pictures | `fps=1` gave the indexes 0, 40, 80, and 15 of 20 rows | Only decoded pictures were checked for fields, and the fallback resumed at a wrong index | No plan if the sequence parameters allow fields |
| Packets with only SEI, filler or parameter sets | The indexes 0, 26, 52; a full decode gave an entry | They counted as frames, and then as lost pictures | Such a packet ends the plan, and is no damage |
| MPEG-1 or MPEG-2 cut at an open GOP | Indexes 2 too high; in MP4, also for MPEG-4, an entry | The muxer had moved the leading pictures behind their keyframe | A plan also decodes the second frame. B-pictures right after the first keyframe need give none |
| MPEG-1 in MP4 with an edit list | A full decode had two frames from before the cut, and lacked the first one after it | FFmpeg's parser delays packets, and gives each the discard flag of the next | Such a file is opened without the parser |

Ending the plan at every packet without a slice was built first. Damaged packets have none either, so the damage of a long recording could no longer be proven locally.

**Cost.** Progressive H.264 whose parameters allow fields, such as x264's `fake-interlaced`, is now decoded in full. With `trust_index=True`, metadata packets that are not decoded still count as frames.

**Test.** `tests/media/test_packet_counts.py`.
