# A video of six hours got `MemoryBudgetExceeded`

**Found by** an independent test of the media stages, with `frame_count=8` in 512 MiB.

**Cause.** The scan, the selection and the plan each held Python objects for every frame.

**Fix.** All three use arrays, and a part creates a frame's object when it decodes it. FFmpeg's index is closed before the plan is built, and a header above 16 MiB is not also pinned.

| Planning ten hours at 60 frames/s; one run each | Before | After |
|---|---|---|
| MP4 with audio, before the changes below | 811 to 872 MiB, 11 CPU s | 252 MiB, 3 to 4 s |
| Matroska | 663 to 692 MiB, 28 to 33 s | 180 MiB, 19 to 21 s |

That was not enough for a job: FFmpeg's open of the MP4 file took 284 MiB, and the stage has about 345 of the 512.

| Change to that open | Result |
|---|---|
| None | The job failed in most runs from a bucket |
| Blocks from 4 MiB on are mapped while FFmpeg grows its arrays, which had left up to 140 MiB of gaps in the heap | It passed once at 512 MiB, and failed at 480 |
| With a header above 8 MiB, the video's open does not see the audio tracks. A separate open gives their start time | With both changes, it passes at 470 MiB |

**Wrong guess.** Hiding only a track's sample tables keeps the indexes of all streams, and passed all 1,619 media tests. But an empty table makes FFmpeg ignore the edit lists of later tracks, which a new test showed.
Whole tracks are hidden instead, and only those after the video. A file with its audio track first has only the smaller margin.

**Test.** `tests/media/test_plan_memory.py`. The earlier selection is now the reference of `tests/media/test_sampling.py`.
