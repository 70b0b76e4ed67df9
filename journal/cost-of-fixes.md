# What the correctness fixes cost

Release a55ee90 and commit 7adbc50 (373da65 for H.264) ran alternately, three times each, on an idle 32-vCPU AMD EPYC machine, with seed 9284. Every run is
listed, and none had a wrong row or another violation. Each `bug-*.md` file has the cost of its own fix.

| Workload | Figure | a55ee90 | With the fixes |
|---|---|---|---|
| `weekly`, 16 cores | Wall time, s | 47.1, 46.8, 46.6 | 49.3, 48.9, 48.9 |
| | Frames embedded / expected | 1.000, 1.000, 1.000 | 1.023, 1.017, 1.016 |
| `dirty`, 16 cores | Wall time, s | 23.3, 21.9, 24.9 | 45.6, 40.7, 53.1 |
| | Efficiency | 0.79, 0.84, 0.74 | 0.40, 0.45, 0.35 |
| | Model busy | 0.84, 0.92, 0.78 | 0.48, 0.57, 0.42 |
| H.264 at 1 frame/s, trivial model, 8 cores | Wall time, s | 10.7, 10.1, 10.0 | 10.7, 12.0, 13.2 |
| | Relative to the process pool | 2.17, 2.15, 2.30 | 2.03, 1.89, 1.65 |

The causes below are read from the code, and none was isolated.

- `weekly`: the repeated calls that [check a batch's order](bug-reordered-batch.md).
- `dirty`: an input that hangs gets its entry only after [15 s](bug-short-hangs.md), which a short job spends at its end.
- H.264: [the head of every packet](bug-joined-video-segment.md) of a local MP4 file is read before any is skipped.
