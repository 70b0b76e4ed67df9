# Valid HEVC with a removed range got an error entry

**Found by** an independent test of the media stages, with FFmpeg's concat demuxer and `-c copy`.

## Frames "out of order" in Matroska

It affected 22 of 24 cuts of closed GOPs. No release has the bug.

**Cause.** The muxer gives all packets between the keyframe and the `inpoint` one PTS. `OutputOrderTracker` forgot at the first frame that this PTS was ambiguous, and then matched frames with the headers of other packets.

**Fix.** It counts the pending packets of each PTS. The order of frames that share a PTS is not checked.

**Test.** `test_consecutive_packets_with_one_timestamp_keep_all_frames` in `tests/media/test_output_order.py`.

## "Invalid data" after an open GOP's keyframe

It affected 14 of 32 cuts of open GOPs, in each of MP4, Matroska and MPEG-TS. Release ab58ba4 has the bug too.

**Cause.** A leading picture may lack its references after a join, but was recognized by a PTS below its keyframe's. The muxer had moved that PTS.

**Fix.** The unit type (RASL) identifies it too. Only that packet is excused, so other lost pictures are still reported.

**Open at first.** In 6 of the 32 cuts the trailing pictures lack their references too, and FFmpeg loses up to a GOP. The log is that of a damaged keyframe header. Accepting it would let such damage commit short, so these files kept their entry until [the decoder was drained at such a keyframe](hevc-stale-references.md).

**Test.** `test_leading_pictures_with_a_moved_timestamp_may_lack_references` in `tests/media/test_output_order.py`.
