# What the correctness fixes cost

Release a55ee90 and commit 373da65 ran alternately, three times each, on an idle 32-vCPU AMD EPYC machine, with seed 9284. Every run is
listed, and none had a wrong row or another violation. Each `bug-*.md` file has the cost of its own fix.

| Workload | Figure | a55ee90 | 373da65 |
|---|---|---|---|
| `weekly`, 16 cores | Wall time, s | 46.9, 46.7, 46.7 | 47.4, 47.4, 47.5 |
| | Frames embedded / expected | 1.000, 1.000, 1.000 | 1.013, 1.013, 1.014 |
| `dirty`, 16 cores | Wall time, s | 24.6, 21.0, 24.8 | 37.9, 34.9, 37.7 |
| | Efficiency | 0.75, 0.88, 0.74 | 0.49, 0.53, 0.49 |
| | Model busy | 0.82, 0.95, 0.78 | 0.51, 0.55, 0.53 |
| H.264 at 1 frame/s, trivial model, 8 cores | Wall time, s | 10.7, 10.1, 10.0 | 10.7, 12.0, 13.2 |
| | Relative to the process pool | 2.17, 2.15, 2.30 | 2.03, 1.89, 1.65 |

The causes below are read from the code, and none was isolated.

- `weekly`: the repeated calls that [check a batch's order](bug-reordered-batch.md).
- `dirty`: an input that hangs gets its entry only after [15 s](bug-short-hangs.md), which a short job spends at its end.
- H.264: [the head of every packet](bug-joined-video-segment.md) of a local MP4 file is read before any is skipped.
