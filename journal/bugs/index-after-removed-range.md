# `frame_index` was too high after a removed range

**Found by** a differential test of cut files. It was a known issue.

**Cause.** After a cut in MPEG-TS, H.264 can continue within a GOP. The decoder drops the pictures whose order count seems late, without an error, and a plan counted their packets.

**Fix.** The scan compares each picture's order count with its timestamp, and a contradiction means a full decode. In other containers a dropped picture is damage, so they are not checked.
Order counts alone left 67 of 180 selections wrong for streams without B-frames, which have only frame numbers. With those, none of 540 differs.

**Cost.** `frame_count=8` of 5 minutes of MPEG-TS takes 0.65 to 0.79 CPU s instead of 0.43 to 0.54. At 2 frames/s the difference is within the noise.

**Test.** `test_selection_after_a_removed_range_has_the_indexes_of_the_full_decode`.
