# Valid HEVC with a removed range got an error entry

**Found by** an independent test of the media stages, with FFmpeg's concat demuxer and `-c copy`.

## Frames "out of order" in Matroska

It affected 22 of 24 cuts of closed GOPs. No release has the bug.

**Cause.** The muxer gives all packets between the keyframe and the `inpoint` one PTS. `OutputOrderTracker` forgot at the first frame that this PTS was ambiguous, and then matched frames with the headers of other packets.

**Fix.** It counts the pending packets of each PTS. The order of frames that share a PTS is not checked.

**Test.** `test_consecutive_packets_with_one_timestamp_keep_all_frames` in `tests/media/test_output_order.py`.
