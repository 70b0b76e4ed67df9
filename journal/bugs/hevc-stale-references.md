# HEVC had wrong pixels after a removed range

**Found by** an independent test of the media fixes, in 3 of 200 random cuts of open GOPs and in 0 of 68 of closed ones. Release ab58ba4 has it too.

**Cause.** A slice has only the low 8 bits of its picture order count. After a cut, the count of the next keyframe can seem to step back. FFmpeg then rejects that keyframe as a duplicate, or loses its GOP,
and later pictures find references from before the cut.

**Fix.** In one stream, a keyframe's count exceeds those of all earlier pictures. `OutputOrderTracker` derives the counts as the decoder does. At a CRA picture that breaks the rule, the decoder is drained, and starts as at the beginning of a file.

| | Before | After |
|---|---|---|
| 240 random cuts, half of about 256 frames: with wrong pixels, with an entry | 15, 98 | 0, 0 |
| 240 cuts at consecutive frames, with GOPs of 10 and 16: the same | 29, 111 | 3, 0 |
| 1,536 changed bits in slice headers that give an entry | 1,050 | 1,056 |

**Cost.** Up to 65 slice headers are parsed at each open keyframe. The rule is not applied after the parameter sets have changed.

**Still open.** Those 3 cuts removed a multiple of 256 frames up to an open keyframe. Its leading pictures then find every reference by its count, and the editor has closed the gap in the timestamps.
An uncut stream has the same headers, so only the optional picture hashes could tell.

**Test.** `tests/media/test_hevc_joins.py`. `test_hevc_has_only_frames_of_its_source_after_256_removed_frames` is expected to fail.
