# A video of six hours got `MemoryBudgetExceeded`

**Found by** an independent test of the media stages, with `frame_count=8` in 512 MiB.

**Cause.** The scan, the selection and the plan each held Python objects for every frame.

**Fix.** All three use arrays, and a part creates a frame's object when it decodes it. FFmpeg's index is closed before the plan is built, and a header above 16 MiB is not also pinned.

| Planning ten hours at 60 frames/s; one run each | Before | After |
|---|---|---|
| MP4 with audio | 811 to 872 MiB, 11 CPU s | 252 MiB, 3 to 4 s |
| Matroska | 663 to 692 MiB, 28 to 33 s | 180 MiB, 19 to 21 s |

@@AUDIO@@

**Test.** `tests/media/test_plan_memory.py`. The earlier selection is now the reference of `tests/media/test_sampling.py`.
