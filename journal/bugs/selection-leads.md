# Selections of unusual video gave other frames, no rows or a timeout

**Found by** an independent test of media.

| File | How it showed | Cause | Fix |
|---|---|---|---|
| H.264 with open GOPs, after `mkvmerge --default-duration` | `fps=2` gave other pixels and another time for a `frame_index` than a full decode | The muxer puts the last GOP's timestamps in decoding order. Order counts were compared only if all earlier timestamps ascended | Each B-frame with a later timestamp than its predecessor is compared, and a contradiction ends the plan |
| CineForm, QTRLE, Flash Screen Video, RPZA, SMC, Microsoft Video 1 | `keyframes_only` gave no rows | These decoders give no frame a type or a keyframe flag | The container's flag decides until a frame has either |
| Long interlaced H.264 | `frame_count` got a `TimeoutError` entry | Counting the frames was one step of `timeout_s` | Each decoded frame starts a step. A decoder that user code calls does not, so such a stage still times out |

AV1 from libaom with `enable-keyframe-filtering=2` also has no rows with `keyframes_only`. That is right: its keyframes are never shown, and neither the container nor the decoder marks any of the 75 frames.

**Cost.** Two slice headers are parsed for about a third of the packets of H.264 with B-frames. Four frames of a video of 30,000 small ones take 0.26 s of CPU time instead of 0.21.

**Still open.** With `trust_index=True`, a packet with only metadata counts as a frame unless it is read. Its entry in the index has a size, a time and a keyframe flag like any other, and a picture that repeats the previous one is as small.
So only reading the packets can tell, which is what the option omits.

**Tests.** `tests/media/test_packet_counts.py` and `test_decoder_steps.py`.
