# Idle cores while decoding long recordings

## Problem

`benchmarks.archive` reached 0.942 of bare decoders on 4 cores, but 0.81 to 0.87 on 28, with 9 to 13% of the cores idle. The benchmark now reports the idle
share of each tenth of a job, and what the decoders wait for. Four runs of 133 to 146 s on an idle EPYC (commit 689b3a76) lost:

| Points | Cause |
|---|---|
| 2.5 to 3.3 | The start: the coordinator opens two tables at 50 ms per request, and executors start |
| 4.0 to 7.3 | The last tenth: parts that run alone, and then the last upload and commit |
| 0.3 to 4.1 | Decoders that wait for the models, also within those two tenths |
| 2.4 to 2.6; 0.6 | Supervisors of 2 cores each; one supervisor |
| 0.7 to 1.8 | The kernel |
| 1.2 to 1.6 | Decoders beyond the bare ones. They also read and emit, and each part decodes the video's first frame again |

To see 28 cores on 8, an emulation ran real workers whose decoders slept for each encoding's measured cost, and for 0.11 s at the start of each part. Its traces showed three causes.

| Cause | Evidence |
|---|---|
| The models need 80% of their slots on average, but 720p costs 0.41 of the mean. Parts run in order, so all cores may decode one cheap recording, and then wait for the models | One worker: 11 of 28 cores idled for 35 s during one recording of two hours |
| A running part could not be shared, and one of an expensive encoding takes up to twice the planned 20 s | 14 workers: two of them ran alone for the last 15 of 166 s |
| A worker without unstarted inputs kept halving parts until it had two queued per core | 1,192 parts for 200 parts of work |

## Running ahead of the models

A fluid model gave the steady share of busy cores, with the benchmark's lengths and costs (simulated).

| Cores | A queue of 1 s (before) | A queue of 10 s | Four inputs take turns | Both |
|---|---|---|---|---|
| 8 | 0.973 | 0.992 | 0.990 | 0.998 |
| 28 | 0.992 | 1.000 | 0.996 | 1.000 |

The longer queue gains more, and leaves fewer inputs unfinished when a worker is lost ([exposure](exposure.md)). So a splittable decoder may run 12 s or 24 MiB per core ahead of a model with slots,
but only if the cores were the limit within two minutes. Where the model is always the limit, its queue stays at 1 s.
The emulated worker with the cheap recording rose from 0.871 to 0.974. In real runs, the decoders' waits for the models fell from 0.3 to 4.1% of their time to 0.3 to 0.5%.

## The end of a job

Emulated efficiency, one run each unless it lists several. The second job loses one of its six workers every 40 s on average, so its figures vary with the number of losses; they are for two seeds.
The first four figures for 14 workers had the models in a chain, and the others in two branches.

| Rule, each with running ahead except the first | 14 × 2 cores | Parts | 6 × 2 cores, with losses |
|---|---|---|---|
| Before | 0.883 | 1,192 | 0.76, 0.66; 0.85, 0.82 |
| Parts of down to 5 s while peers could empty the queue | 0.935 | 1,220 | 0.69; 0.67 |
| The same, and no division while a peer offers parts | 0.926 | 653 | |
| The same, but a worker keeps two parts per core from its peers (commit e6b50f85) | 0.967 | 787 | 0.69; 0.40 |
| **A running part queues its remaining GOPs once no other is queued, and parts are divided only among idle cores** | 0.932 | 670 | 0.80; 0.73 |

The chosen rule needs no estimate of the remaining work. The supervisor sends `ShareTask`, and the executor stops at the first row of its next GOP, by when all earlier checks have passed.
Each stop discards the blocks that the part has requested, up to 24 MB.

**Wrong guesses.**

- Keeping parts from peers was the fastest without faults. But each worker then held rows of ten inputs instead of four, so every loss restarted most inputs, and three of them ran alone as suspects.
- The emulation made the waits for the models seem the main cause. In real runs the start and the end cost more, and e6b50f85 gained nothing beyond the noise: 0.84, 0.84 against 0.81, 0.85 for 14 workers,
  and 0.82, 0.89 against 0.86, 0.86 for one. Its small parts applied only with peers, and one worker's last tenth was 82% idle.

Not built: a further executor that hides the wait for a part's first block, which is 0.35% of a part of 20 s.

## Results

Two seeds on an idle EPYC, one run each. The two commits ran on different machines.

| | Before (689b3a76) | After (986e94c1) | Idle in the last tenth | Bytes |
|---|---|---|---|---|
| 14 × 2 cores | 0.808, 0.845 | 0.837, 0.848 | 73, 46% → 27, 30% | 1.02, 1.04× → 1.09, 1.15× |
| 1 × 28 cores | 0.862, 0.859 | 0.876, 0.896 | 40, 51% → 32, 26% | 1.01× → 1.05× |

The target of 0.96 is missed. The start and the end still cost about 6 points, which a longer job dilutes. For workers of 2 cores, the supervisors take 2.8, the kernel 1.2 to 2.0, and the decoders 2.5 beyond the bare ones.
The discarded blocks take one run past the limit of 1.1 times the bytes: a worker with peers shares its parts whenever its queue is empty, also if no peer is idle.

## Sharing only with an idle core or peer

Two conditions made a worker stop its parts whenever its queue was empty. Any peer counted as idle. And the plan has `ceil(cores / cpu_share)` executors, so 3 on 2 cores, of which one always lacked a task.
The task count is now compared with the cores. A peer counts as busy while it has an unanswered offer, which needs no further message.

With 4 × 2 cores, 6 minutes per core and one seed, on a shared machine, the bytes fell under equal load. The gain on an idle machine is **not established**.

| | Taken by other processes | Bytes | Efficiency | Duration |
|---|---|---|---|---|
| Before | 34% | 1.18× | 0.573 | 118 s |
| Before | 5% | 1.06× | 0.806 | 81 s |
| After | 11% | 1.09× | 0.750 | 83 s |
| After | 33% | 1.07× | 0.574 | 115 s |

The run at 11% idled for 7 to 18% of its third to fifth tenths, for an unknown cause. Runs with 6 losses before and 4 after (`--preempt mixed`) had no wrong row, and read 1.62× and 1.55× the bytes.

That change is 24ac834. It is reverted until 14 × 2 cores on an idle machine show that it costs no efficiency.

## Accounting for every point

All runs are `--minutes-per-core 15 --stored-gb 3`, of 122 to 170 s, on a 32-core EPYC that ran nothing else. Its host had other tenants, and each line is one run.

| Workers | Commit | Seed | Efficiency | Bytes; mean request | Time that the cores waited for the host |
|---|---|---|---|---|---|
| 14 × 2 cores | d6d321cc | 11 | 0.855 | 1.095×; 4.1 MB | 5 s |
| | c8560b43, on the same machine | 11 | 0.854 | 1.029×; 3.2 MB | 13 s |
| | 0c59329f | 11, 21 | 0.837, 0.857 (traced) | 1.035×, 1.040× | 206 s, 179 s |
| | 82d29f59 | 31 | 0.859 | 1.031×; 3.2 MB | 35 s |
| | The same, with `--preempt mixed --interval-s 25`: 4 losses, 22.9 machine-seconds each | 31 | 0.811 | 1.104×; 3.3 MB | |
| 1 × 28 cores | c8560b43 | 12 | 0.909 | 1.019×; 3.4 MB | 2 s |

**The bytes are now within their limit without faults. The efficiency of 14 × 2 cores did not measurably change**, and 0.96 is missed. The roofline is 1.0, and the points below it are:

| Cause | 14 × 2, seed 31 | 1 × 28 | What is known |
|---|---|---|---|
| The start | 1.6 | 2.4 | About 1.7 s are round trips in sequence: the tickets, the probe and the opening of the tables. Then come the executors and the first header |
| The end | 3.6 | 2.3 | 1.65 s from the last upload to the result, in 30 round trips, of which the two tables take 0.55 s each in turn. The last parts and model calls take the rest |
| Idle in between | 1.3 | 1.3 | One round trip at the start of each part, and three for each input. Until a rate is measured, a part has 128 rows, which is 7 s here |
| Decoders beyond bare ones | 3.0 | 1.6 | See below |
| Supervisors | 2.0 | 0.6 | 26 calls of the state machine per second. Each takes 0.4 to 2 ms, because a decoder has emptied the caches. No function dominates |
| The kernel | 2.0 | 0.7 | 1.1 to 1.6 in runs that were not a machine's first |
| Writers, fetch and the coordinator | 0.6 | 0.2 | |

Without the start and the end, these runs would have 0.91 and 0.95 (calculated).

**The decoders.** A trace timed every call of FFmpeg in one run's executors and in its bare slices. The calls were 94.2% and 94.6% of the two kinds of process, and the parts' first frames 0.2%.
So Python is not the cause: the same calls take longer in the job. A decoder is preempted about 50 times per second there, and the excess is halved on the worker with few messages per core.
Caches that each preemption empties would explain that, but this machine has no hardware counters to show it.

### What each change gained

| Change | Before | After | Method |
|---|---|---|---|
| The 20 races of the put-if-absent probe overlap, started 25 ms apart (102f6ced) | The first tenth is 27% idle | 18 to 19% | 14 × 2 cores. In a request log the races had taken 2.0 s |
| A block is requested 0.5 s before it is needed, and has 4 MB unless the caller is faster (f3716a68) | Up to 24 MB ahead | Up to 5 MB | A unit test at 2 MB/s. The bytes above include the next change |
| A part stops only for an idle core, which asks its peers with `RequestParts`. A last part is no longer halved in advance. Up to 64 workers take the parts of one (c8560b43) | 2,157 parts, 372 stops, 6 to 11% idle | 707 parts, 191 stops, 1 to 3% idle | Emulated: 32 × 2 cores with sleeping decoders, and a recording of 5 hours that is 88% of the work |
| A busy worker of 2 cores ticks every 0.5 s instead of 0.1 s (2fe2dcc8) | Supervisors 2.0 and 2.4 points | 1.2 and 2.0 | 2 × 2 cores on a shared Xeon, and 14 × 2; with the three changes above |
| Such a worker keeps a third of its run-ahead rows, and offers the rest in larger transfers (96ee8a06) | 34 calls per second, of which 3.8 return credit | 20 and 0.2 | Emulated, on 14 and 8 workers. A real run then had 26 and 1.3 |
| The last commit does not wait for an input host that refuses the coordinator (82d29f59) | 10 s | No retry | Found in [the run on many machines](where-the-time-goes.md) |

The emulated job with the long recording took 58.8 s before and 58.0 s after, on overloaded cores. Its middle was fuller, but its end was about 3 s longer. It has not been measured whether 64 peers instead of 8 help by themselves.
They have a price: the loss of any of those workers restarts the unstored parts on all of them.

### Wrong guesses, and remedies that were not built

- **Sharing on demand was to remove the tail.** On 14 workers the last tenth stayed a third idle. Only about 1.3 s of it are uneven decoding (emulated).
- **The first fix for the 10 s gave a wrong table** (3f326e10). It shortened all retries of the sample's digests, also those of the next job. A second of 503 responses then emptied the replay sample, and a changed pipeline passed.
- **Slow ticks added a third decoder**, because one sleeping sample stood for 0.5 s. Such a sample is now spread over several ticks. On a loaded host some workers still start one.
- **Holding results while the cores are busy** (96ee8a06) also held a job's last ones. 35b3659c sends them once no task runs.
- Huge pages for the frames took 0.95 to 1.03 times the CPU time in nine alternating pairs.
- The first and the last frame of a bare slice might have biased the reference. They took 1.02 and 0.98 times as long as the others.
- Importing PyAV while the tables open would save under 0.1 s.
- A tenth of the frames go to a peer's model. Most must: 720p decodes almost twice as fast as the local model runs, and a worker decodes one input at a time.
- A spare executor could start the next part and then wait for credit. It would hide 0.5 points of round trips (calculated), but its wait would shorten the parts and count as backpressure.
- Finishing the tables at the same time would save 0.55 s per job.

**What stands in the way.** On 2 cores, supervisors, the kernel and the slower decoders take 6 to 7 points, and all three follow the number of wakeups. Only fewer and larger messages would change that:
blocks and model calls of a second or more instead of 0.25 and 0.4 s, and results that go to the writer without a request for credit.

## Fewer wakeups

In the steady state, the supervisor of a worker of 2 cores took 35 ms/s on a Xeon, of which its state machine had 18. That ran 29 times per second: 8 times for a model's task, 6 for a decoder's block, 8 for transfers and 2 for a tick.
Ticks were a fifth of its time. An idle supervisor ticks five times as often, but takes no time from a stage, so that was left alone.

Four variants ran side by side on an idle EPYC, for three seeds, with `--workers 3 --minutes-per-core 15 --mean-minutes 5 --stored-gb 1.5`. The base is 497e2db8, and no row was wrong.

| | Supervisors, % of the cores | Decoders, % | Idle in the last tenth, % | Peak MiB | Efficiency |
|---|---|---|---|---|---|
| Before | 1.46, 1.56, 1.45 | 88.5, 89.2, 89.5 | 29, 33, 34 | 1,747, 1,853, 1,739 | 0.844, 0.857, 0.858 |
| **Blocks of up to 1 s instead of 0.25 s while the cores are the limit** | 1.35, 1.34, 1.23 | 89.0, 89.7, 90.3 | 32, 33, 30 | 1,774, 1,938, 1,575 | 0.848, 0.851, 0.855 |
| Model calls of 1 s instead of 0.3 to 0.4 s | 1.35, 1.35, 1.23 | 88.6, 89.2, 89.5 | 28, 35, 37 | 2,053, 2,032, 1,912 | 0.839, 0.836, 0.853 |
| Both | 1.12, 1.12, 1.01 | 89.1, 89.3, 90.7 | 31, 39, 31 | 1,959, 2,069, 1,858 | 0.800, 0.841, 0.867 |

Each change saves 0.2 points in the supervisors. **Neither changes the efficiency beyond the noise**, so the earlier guess, that wakeups cost 6 to 7 points, was wrong.
The longer blocks stay, because the decoders got half a point more in each run. The longer calls gave them nothing and took a tenth more memory. They were one line in `compute_best_batch`, and were not committed.
