# What the correctness fixes cost

Release a55ee90 and commit 56225c1 (4ae1091 for H.264) ran alternately, three times each, on an idle 32-vCPU AMD EPYC machine, with seed 9284. Every run is
listed, and none had a wrong row or another violation. Each `bugs/*.md` file has the cost of its own fix.

| Workload | Figure | a55ee90 | With the fixes |
|---|---|---|---|
| `weekly`, 16 cores | Wall time, s | 51.6, 47.5, 46.8 | 51.1, 49.9, 50.2 |
| | Frames embedded / expected | 1.000, 1.000, 1.000 | 1.023, 1.017, 1.023 |
| `dirty`, 16 cores | Wall time, s | 27.0, 25.7, 22.0 | 43.7, 39.5, 42.6 |
| | Efficiency | 0.68, 0.71, 0.83 | 0.42, 0.47, 0.43 |
| | Model busy | 0.76, 0.77, 0.90 | 0.55, 0.60, 0.54 |
| H.264 at 1 frame/s, trivial model, 8 cores | Wall time, s | 13.0, 9.9, 10.1 | 12.2, 13.0, 11.5 |
| | Relative to the process pool | 2.15, 2.23, 2.17 | 1.94, 1.78, 1.87 |

The host was busy during the first pair of `weekly`. At 7adbc50, the worst run of `dirty` took 53 s, with an efficiency of 0.35.

The cause for `dirty` was traced. The others are read from the code.

- `weekly`: the repeated calls that [check a batch's order](bugs/reordered-batch.md).
- `dirty`: an input that hangs gets its entry only after [15 s](bugs/short-hangs.md), which a short job spends at its end. That explains 15.3 s of the difference.
- H.264: the cores idle for 15 to 17% of the job, where they idled for 4 to 5%. The benchmark submits to a new coordinator without `--state`, which [waits 1.5 s](bugs/job-order-gaps.md). [The head of every packet](bugs/joined-video-segment.md) of a local MP4 file is also read before any is skipped.

## After tickets, observed files and the check of joining workers

Release 187154c against b5df334 (7d8f5f2 with faults), alternately, three runs each, on 16 idle cores with new seeds. No run had a violation.

| Efficiency | 187154c | Now |
|---|---|---|
| `weekly` | 0.920 to 0.925 | 0.963 to 0.967 |
| `weekly` with kills and pauses | 0.769 to 0.786 | 0.779 to 0.839 |
| `images` | 0.785 to 0.828 | 0.888 to 0.913 |

The expected result was a loss. Two changes explain the gain, and were not measured apart: a new coordinator no longer waits 1.5 s, and only one executor continues the order probe, which
lowered the rows computed per committed row from 1.015-1.035 to 1.007-1.012.

## After binding files, the comparison of a first job's workers, and the fixes of restores

591a112 against 2f11af8, alternately, three runs each with new seeds. `weekly` ran on 18 cores of an idle EPYC, and beside it `benchmarks.archive --workers 4 --minutes-per-core 6 --mean-minutes 4 --stored-gb 1` on 12 others.

| | 591a112 | 2f11af8 |
|---|---|---|
| `weekly`, efficiency | 0.937, 0.949, 0.953 | 0.954, 0.956, 0.951 |
| Archive, efficiency | 0.721, 0.690, 0.796 | 0.709, 0.720, 0.616 |
| Archive, bytes read per byte stored | 1.21, 1.03, 1.09 | 1.14, 1.22, 1.43 |

`weekly` has one worker and shows no cost. The archive's jobs took 32 to 54 s for 7 to 18 recordings, so their start, their end and the seed dominate, and the medians of 0.72 and 0.71 settle nothing.
Its worst run and its bytes suggest a cost of the first job's comparison, in which each worker decodes one recording again. That was [traced later](bugs/check-latency-and-cost.md).

## After the progress deadline, and the votes of all of a first job's workers

0f2602d against c4b4703, alternately, with the same three new seeds. `weekly` ran on 16 cores of an idle EPYC, and beside it `benchmarks.archive --workers 3 --minutes-per-core 6 --mean-minutes 4`. No run had a violation.

| | 0f2602d | c4b4703 |
|---|---|---|
| `weekly`, efficiency | 0.939, 0.960, 0.956 | 0.956, 0.956, 0.956 |
| Archive, efficiency | 0.679, 0.655, 0.763 | 0.703, 0.719, 0.693 |
| Archive, bytes read per byte stored | 1.27, 1.41, 1.17 | 1.20, 1.23, 1.25 |

Neither shows a cost. The archive's jobs take 34 to 39 s, so their start and end dominate. Neither has `max_concurrency`, several jobs or empty outputs, whose [costs](bugs/first-commit-only-voter.md) are [elsewhere](bugs/first-commit-empty-outputs.md).

`dirty`, release ab58ba4 against f601a58 in the same way, had efficiencies of 0.456, 0.561 and 0.628 against 0.471, 0.619 and 0.614, and tails of 16, 10 and 10 s against 14, 6 and 11 s. The host was contended in the first three of those six runs.

## After the second voters, the checks of reused files and the joins of MPEG

ccc255a against 3805ab1, with the same commands and three new seeds. No run had a violation.

| | ccc255a | 3805ab1 |
|---|---|---|
| `weekly`, efficiency | 0.921, 0.930, 0.959 | 0.937, 0.949, 0.896 |
| Archive, efficiency | 0.756, 0.681, 0.756 | 0.716, 0.667, 0.755 |
| Archive, bytes read per byte stored | 1.21, 1.18, 1.25 | 1.27, 1.24, 1.24 |
| Seconds that the cores waited for the host | 14, 6, 0 | 7, 0, 92 |

An earlier comparison with 3bc7b58 ran on a contended host, with waits of 166 to 214 s in five of six runs. `weekly` had 0.864, 0.807 and 0.794 against 0.826, 0.837 and 0.933, and the archive 0.691, 0.650 and 0.661 against 0.674, 0.664 and 0.707.
The ranges overlap in both, so neither shows a cost nor excludes one of a few percent. Jobs without rows, or with one worker beside others, [pay more](bugs/first-commit-only-voter.md#no-timeout-replaces-a-voter).
