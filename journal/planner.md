# One plan in place of scheduling rules

## Problem

The worker had three kinds of pool, each with its own thresholds, and none knew what a stage costs. That gave 0.98
on the workloads that it was tuned to. On real H.264 with a ResNet-18 on the CPU, it had 0.53 of the throughput of a
plain process pool, and several ordinary pipeline shapes were 2 to 15 times slower than their equivalents. The last
commit with the old pools is ff51703, and the first with the plan is 93702ba.

## Design

| Question | Options | Choice |
|---|---|---|
| The ratio between stages | Multiply each stage's expansion along the chain; or measure each pool's row rate | Row rates. They also cover rows from peers and split stages. They overstate a producer while its queue fills |
| What the plan fixes | Exact executor counts; or a needed count and a ceiling | Both counts. Executors between them run only on an idle core, which is the largest single gain below |
| A stage that has not run | Start one executor and measure it; or presume that it is the bottleneck | Presume it. Measuring first costs a second model load, which a process pool does not pay |
| The heap to plan for | The peak; or the mean | The mean for quick starters, and the peak for models. Peaks everywhere shrank batches to one row, because a heap keeps what a larger batch took |

## Real video against a process pool

Every frame, ResNet-18 without `resources`, `python -m benchmarks.video.embedding every-frame`. Each figure is the
pool's time over ours, run in turn. The first three rows ran side by side on one otherwise idle 32-vCPU machine, after
70bfe32, with two seeds. A third seed exceeded the time limit of that machine's runs and gave no figure.

| Cores | Reference | Ratio |
|---|---|---|
| 16 | One process per core | 1.016, 1.065 |
| 4 | One process per core | 0.890, 1.084 |
| 8, and a budget for 4 models | 4 processes of 2 threads | 0.876, 0.988; 0.865 on a shared machine |
| 8 (bcfe9af, shared machine) | One process per core | 1.093 |

With half the models, 1.1 to 1.5 cores stay idle: two threads of this model use 1.5 cores here. All 8 copies also start
to load before their size is known, and 4 are stopped.

## Drawn workloads

Simulated, the same 372 seeds (`python -m simulation.efficiency`). Lease stripes and the new speculation landed
between the two commits, so this is not the plan's gain alone.

| | Median | Mean | 10th percentile | Worst |
|---|---|---|---|---|
| Old pools (00c864d) | 0.942 | 0.925 | 0.838 | 0.664 |
| Plan (e3da1be) | 0.951 | 0.940 | 0.873 | 0.738 |

Real, 21 seeds on 8 cores of a shared machine at e3da1be: median 0.873, from 0.778 to 0.971, with no violation and no
repeated model work. The target of 0.95 is missed. The simulator ranks those seeds well (correlation 0.88), but is
higher by 0.056 in the median and by up to 0.13.

**Predicted against measured.** In the middle of those 21 runs, the plan of the limiting worker predicted 0.99 to 1.06
times its measured rate, and 1.02 in the median.

**Roofline.** The bound counts only the time inside the stages, and no cost per call. In a decode-bound run with 0.85
(seed 15), the 8 cores were idle for 0.03 to 0.2 of a core. The executors used 7.4 cores, of which the bound counts 6.8,
and the supervisor 0.13. The first model call came after 0.7 s. So the rest is in the data path and the start, and no
schedule recovers it. About 0.3 s of each start is the client's fingerprint and archive.

## Each part by itself

Simulated, e3da1be with one part switched off, the same 50 seeds.

| Switched off | Mean | Largest loss on one seed |
|---|---|---|
| Nothing | 0.938 | |
| Further executors on idle cores | 0.909 | 0.39 |
| Leaving decoding to a peer with spare cores | 0.924 | 0.46 |
| Filling a queue while its model loads | 0.936 | 0.04 |
| Shrinking the last tasks | 0.936 | 0.03 |
| Partial batches wait for an idle core | 0.937 | 0.03 |
| Sending the next batch during a call, whose stacking the simulator does not overlap | 0.937 | 0.01 |
| Fetched inputs limited by the model's rate | 0.938 | 0.01 |

The last one is for large clusters: with 40 one-core workers and a few huge clips, it cut a worker's mean backlog from
13 inputs to 4, but that short job's efficiency fell from 0.95 to 0.94.

## What the model got wrong

- **Waits that are not the stage's.** A first call waits for pages, and any call can wait for the supervisor at the gate.
  Both looked like a remote service. The second fed itself: 128 decoders started on 16 cores, and a job of 14 s took 24 s.
  Sleep now counts only once a stage is measured, and while the gate is quiet. Three runs then took 12.8, 12.6 and
  13.2 s, against 20 s for the pool.
- **CPU time as the length of a call.** It removes the noise of contention, but applied before the first samples it made a
  sleeping model's calls look free, and batches stayed at 83 rows where 677 were best.
- **The cost of a task** was scaled by a stage's CPU share, so sleeping models got batches of 8 rows.
- **Memory to start.** Loading libraries reserves up to 256 MiB. A plan without it started a fifth model, stalled, evicted
  one and started it again: 0.48 of the pool's throughput.
- **The mean heap of running tasks** is half of what a decoder that keeps its clip ends up with. Finished tasks count too.

## Wrong guesses

- Deep queues for rows from a peer with spare cores would suspend local decoding by backpressure alone. Local producers won
  the race for credit, and seed 24 gave 0.80 in simulation. Asking for an idle core gave 0.975.
- Calls twice as long would pay, now that the last ones shrink: 0.937 against 0.940 in simulation.
- A first comparison on fresh virtual machines ran the plan first on each. Their memory was cold, so models took up to 12 s
  to load, and the figures (medians 0.837 and 0.843 for the old pools) say little.
- One model would be shorter than the rules. The pools had 897 lines, and the plan with its pool has about 1,700, including
  ordered and async stages, shares of calls and fractional resources. The number of constants did not fall either.
