# What the correctness fixes cost

Release a55ee90 and commit 3233433 (373da65 for H.264) ran alternately, three times each, on an idle 32-vCPU AMD EPYC machine, with seed 9284. Every run is
listed, and none had a wrong row or another violation. Each `bug-*.md` file has the cost of its own fix.

| Workload | Figure | a55ee90 | With the fixes |
|---|---|---|---|
| `weekly`, 16 cores | Wall time, s | 47.2, 47.0, 46.7 | 47.5, 47.8, 47.6 |
| | Frames embedded / expected | 1.000, 1.000, 1.000 | 1.012, 1.016, 1.012 |
| `dirty`, 16 cores | Wall time, s | 24.2, 24.2, 23.9 | 39.1, 41.4, 40.8 |
| | Efficiency | 0.76, 0.76, 0.77 | 0.47, 0.44, 0.45 |
| | Model busy | 0.82, 0.83, 0.81 | 0.49, 0.47, 0.47 |
| H.264 at 1 frame/s, trivial model, 8 cores | Wall time, s | 10.7, 10.1, 10.0 | 10.7, 12.0, 13.2 |
| | Relative to the process pool | 2.17, 2.15, 2.30 | 2.03, 1.89, 1.65 |

The causes below are read from the code, and none was isolated.

- `weekly`: the repeated calls that [check a batch's order](bug-reordered-batch.md).
- `dirty`: an input that hangs gets its entry only after [15 s](bug-short-hangs.md), which a short job spends at its end.
- H.264: [the head of every packet](bug-joined-video-segment.md) of a local MP4 file is read before any is skipped.
