# A segment before the damage of concatenated Matroska files got an error entry

**Found by** an independent test of the media stages: five recordings of 3 s and half of a sixth, with the segment from 4.2 to 9.1 s. No release has the bug.

**Cause.** `scan_packets` raised the demuxer's error if the latest PTS was before the segment's end. Those timestamps restart with each recording, so they never reached it.

**Fix.** After a keyframe whose PTS steps back, the scan leaves the decision to a full decode, unless the selection has no end.

**Cost.** Such a file is decoded up to the segment's end or the damage.

**Test.** `test_segment_before_the_truncated_last_matroska_recording_is_decoded` in `tests/media/test_incomplete_files.py`.
