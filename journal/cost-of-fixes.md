# What the correctness fixes cost

Release a55ee90 and commit 7adbc50 (4ae1091 for H.264) ran alternately, three times each, on an idle 32-vCPU AMD EPYC machine, with seed 9284. Every run is
listed, and none had a wrong row or another violation. Each `bug-*.md` file has the cost of its own fix.

| Workload | Figure | a55ee90 | With the fixes |
|---|---|---|---|
| `weekly`, 16 cores | Wall time, s | 47.1, 46.8, 46.6 | 49.3, 48.9, 48.9 |
| | Frames embedded / expected | 1.000, 1.000, 1.000 | 1.023, 1.017, 1.016 |
| `dirty`, 16 cores | Wall time, s | 23.3, 21.9, 24.9 | 45.6, 40.7, 53.1 |
| | Efficiency | 0.79, 0.84, 0.74 | 0.40, 0.45, 0.35 |
| | Model busy | 0.84, 0.92, 0.78 | 0.48, 0.57, 0.42 |
| H.264 at 1 frame/s, trivial model, 8 cores | Wall time, s | 13.0, 9.9, 10.1 | 12.2, 13.0, 11.5 |
| | Relative to the process pool | 2.15, 2.23, 2.17 | 1.94, 1.78, 1.87 |

The causes below are read from the code, and none was isolated.

- `weekly`: the repeated calls that [check a batch's order](bug-reordered-batch.md).
- `dirty`: an input that hangs gets its entry only after [15 s](bug-short-hangs.md), which a short job spends at its end.
- H.264: the cores idle for 15 to 17% of the job, where they idled for 4 to 5%. The benchmark submits to a new coordinator without `--state`, which [waits 1.5 s](bug-job-order-gaps.md). [The head of every packet](bug-joined-video-segment.md) of a local MP4 file is also read before any is skipped.
