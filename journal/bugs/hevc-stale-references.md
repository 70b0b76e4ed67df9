# HEVC has wrong pixels after a removed range

Open. Found by an independent test of the media fixes, in 3 of 200 random cuts of open GOPs and in 0 of 68 of closed ones. Release ab58ba4 has it too.

**Likely cause, not confirmed.** The pictures after the next keyframe find references from before the cut with matching picture order counts, so FFmpeg logs nothing.

**Not tried.** Drain the decoder at a CRA picture whose order count does not continue the previous ones, and drop its leading pictures.

**Test.** `test_hevc_has_only_frames_of_its_source_after_a_removed_range` is expected to fail.
