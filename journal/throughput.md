# From the baseline to the roofline

Figures here come from a 32-vCPU virtual machine whose other cores were busy. Current figures, from
a quiet machine, are in `docs/internals/benchmarks.md`.

## Rooflines

Unit costs, in cache: copying a 360p frame 13 µs, the stand-in's resize 9 µs, its checksum 45 µs.
A bare loop decodes and resizes a frame in 535 to 555 µs, of which the lower bound counts 500.
A first touch of shared memory costs 0.9 s/GB, and receiving on loopback 0.28 CPU-s/GB.

A frame is copied three times: between the fused decode and resize (690 kB), into the arena and out
of it (150 kB each). Crossing the network adds two copies. Steady state needs no page fault and no
system call per frame. A task needs about three wakeups of the supervisor, at 1 ms each.

| Workload | Limit | What the engine may spend | What it spends |
|---|---|---|---|
| `weekly`, `burst` | 12 slots at 5 ms per frame | 0.7 core per worker is free, so only gaps count: 1.4 s for 0.97 | Start 0.18 s, calls slowed by contention 0.52, gaps 0.15, tail 0.05, commit 0.06 |
| `saturated` | 16 cores at 5.5 ms per frame | 350 µs per frame for 0.94, of which the stand-in takes 35 | Of a worker's four cores: 0.12 in the decoder beyond its nominal cost, 0.045 in the supervisor, 0.02 for stacking, 0.01 in the writer, 0.005 in fetch; 0.4 s at the ends |
| `images` | 12 slots at 1 ms per input | 333 µs per input on the free core | Of that core: 0.4 to 0.6 in the decoder with its stand-in, 0.12 in the supervisor, 0.15 in fetch and the writer, 0.06 for stacking. Models wait for a core 2 to 5% of the time |
| `disaggregated` | 2 GB/s into one worker | One core of its supervisor | 0.57 core; 0.4 s to start, 0.6 s while windows and the arena grow, 0.8 s of contention |
| `dirty` | 12 slots, and a hang costs two timeouts of 5 s | Depends on the position of the last hang | 3.5 s after the models run dry, for seed 5 |

## Against the baseline

Commit 024c913 and the `baseline` tag, alternately on a quiet machine: medians of three fresh seeds.

| Workload | Baseline | 024c913 | Peak MiB of all nodes |
|---|---|---|---|
| `weekly` | 0.959 (0.941–0.963) | 0.980 (0.980–0.983) | 1,244 to 2,202 |
| `burst` | 0.930 (0.900–0.962) | 0.962 (0.836–0.977) | 1,460 to 2,530 |
| `saturated` | 0.892 (0.886–0.893) | 0.918 (0.913–0.933) | 1,248 to 2,374 |
| `images` | 0.923 (0.905–0.928) | 0.893 (0.889–0.896) | 1,100 to 1,504 |
| `disaggregated` | 0.833 (0.795–0.842) | 0.927 (0.917–0.931) | 2,794 to 3,784 |
| `dirty` | 0.803 (0.736–0.923) | 0.803 (0.712–0.934) | 3,739 to 4,632 |
| `weekly`, mixed faults | 0.843 (0.833–0.883) | 0.838 (0.831–0.848) | 1,200 to 2,267 |

Two things got worse. Longer tasks and wider windows nearly doubled peak memory, so only the baseline
stays under half of Ray's. And `images` regressed, which we missed while tuning because our one
baseline run of it (0.724) had been on an overloaded machine. The models are never starved, but their
calls take 10% longer. `cost-per-input.md` and `task-memory.md` have what we did about both.

Commit 40551ac and the baseline, alternately on an idle machine with the same three fresh seeds. These runs
used the harness from which `benchmarks/` was derived, because the baseline has none of its own.

| Workload | Baseline | 40551ac |
|---|---|---|
| `weekly` | 0.963 **0.975** 0.975 | 0.985 **0.985** 0.988 |
| `saturated` | 0.892 **0.909** 0.929 | 0.932 **0.939** 0.947 |
| `images` | 0.909 **0.926** 0.929 | 0.922 **0.934** 0.943 |
| `disaggregated` | 0.810 **0.812** 0.831 | 0.894 **0.936** 0.946 |

A job that only writes got slower between 1042e6f and 40551ac: 196, 394 and 398 MB/s to a local table before,
and 307, 309 and 321 after. The early first bundles (de65399) are not the cause; we did not find it.

## Each change by itself

Commit 73f4e70 with one change switched off. Efficiency of three alternating runs, on workloads cut
to 10 to 13 s, so fixed costs weigh more than usual. No run had a violation.

| Switched off | `disaggregated` | `images`, one worker | `saturated`, one worker | `burst` |
|---|---|---|---|---|
| Nothing | 0.827 **0.837** 0.860 | 0.865 **0.880** 0.881 | 0.887 **0.890** 0.894 | 0.837 **0.916** 0.956 |
| 16 MiB transfers (4 MiB instead) | 0.712 **0.718** 0.750 | | | |
| Stacking during the previous call | 0.782 **0.783** 0.827 | 0.860 **0.860** 0.867 | 0.898 **0.904** 0.904 | |
| Executors below the supervisor's priority | 0.810 **0.810** 0.831 | | | |
| No huge pages for numpy | 0.812 **0.823** 0.830 | | | |
| Small results sent together | 0.814 **0.832** 0.850 | 0.871 **0.876** 0.879 | 0.888 **0.902** 0.903 | |
| 300 ms tasks (40 ms instead) | | 0.872 **0.880** 0.891 | 0.862 **0.889** 0.897 | |
| Wider windows after a burst and at the end | | | | 0.886 **0.901** 0.908 |

Only the first two are clearly outside the noise. The second thread costs about a point when every
core is busy. Long tasks and batched results halve the supervisor's CPU time, but these runs are too
short to show that in efficiency. The wider window shows in the traces of full-length runs: models
idled for 1.44 s at the end of `burst` without it and 0.05 s with it, because one decoder makes 1,500
frames a second and twelve models take 2,400. It costs up to 96 MiB per worker.

## Tasks whose first row is late

In the streaming batch paper's sweep, a task computes for 5 s and then emits 500 MB. Starting tasks
only when the window ran low made them move in lockstep: all computed, then all were blocked with
four cores idle, for 202 s with 3 GB. Such tasks now start whenever a core and memory are free. With
at most two per core the run took 183 s, and with three 171 s (one run each; the optimum is 153 s).

The rest came from how two elastic pools, load and transform, divide the cores. One or two runs each:

| A pool may fill the cores that are left by | Seconds | What the trace showed |
|---|---|---|
| All other pools | 174 | Transform stayed at two executors, so up to 24 loads piled up and drained at the end |
| Later pools only | 174, 175 | Loads that were emitting counted as computing |
| The same, counting only silent loads | 172, 174 | 6% of the cores idle, because measured use lags the waves |
| **Models, fetch and write only** | 162.5 | No idle core until the last 8 s |

## Inputs on the wrong worker

One run of `burst` in three had given 0.84, and we blamed the host. A new seed gave 0.82 with little
steal time. All inputs are fetched in the first second, while they still look cheap, and workers pass
them around. An input that had been forwarded once could not move again, and one worker was left with
12 of the 28 heavy clips for its one free core. Whole inputs now move again after 1 s, and an executor
hands back the rest of its task during a long input instead of after it (8a2ea80): 0.98 on that seed.

## Large frames

In `resolutions`, the models waited 11% of the time. Copying an 8K frame between fused stages took 65
to 89 ms, of which the copy was 7 and page faults the rest. And one 8K clip raised the pool's memory
estimate so far that no second decoder started for the small clips behind it. The copy now reuses its
buffer, and a starving pool admits a task by the mean need (3a173d3): 0.843 to 0.893, one run each.

| Rejected way to avoid that copy | Why |
|---|---|
| Pass a read-only view, and retry with a copy if the stage raises | `torch.from_numpy` ignores the flag, and a stage can catch the error |
| Advance the generator first, and copy only if it still refers to the frame | By then it may have overwritten the frame |
| Huge pages | 9 to 14 ms as a rule, but up to 348 ms |

Admitting `map_batches` tasks by their mean need made them preempt each other when expansion
alternated: a budget test failed 5 times in 64. It applies to row-wise stages only, and not for 60 s
after a preemption.

## Inputs that hang

An error entry needs two timeouts, so a hang in the last 10 s of `dirty` extends the job. Idle workers
copied it only after everything else had finished. Once no input is left to lease, an input is now
copied when its step has taken a tenth of its timeout and longer than any finished step. A hang among
the very last inputs still costs one timeout: 0.78 before and 0.77 after, on such a seed.

One slow allocation then hid every later hang on its worker, so the longest step now decays with each task.
Two seeds went from 0.69 to 0.76 and from 0.78 to 0.77 (one run each). Two delays remain in the traces: a copy
waits behind its worker's older inputs, and two timeouts sometimes did not settle an input, probably because
the copy was forwarded to the worker that had already failed it.

## Wrong guesses

- We took the model worker's own decoders for the cause of the loss on `disaggregated`. Lowering
  their priority changed nothing (0.643 before and after). The supervisor was the bottleneck: 40% of
  its time was Python, spent per transfer and not per byte.
- Smaller tasks, to keep the arena in cache, made that worse: 0.48 with 8 MiB against 0.64.
- For `images` we tried `SCHED_BATCH`, more niceness and `SCHED_IDLE` for everything but the models:
  medians 0.866, 0.867 and 0.875 against 0.860. Scheduling moves the loss and does not remove it.
- Extra decoders first ran at niceness 19. On a full core that could stretch a healthy step past its
  timeout, so they run at 10.
- The memory sampler of the benchmarks uses 0.7 core. On the workers' cores it costs 3 to 4 points.
- Tiny files that have left the page cache cost fetch 100 µs each instead of 37, and `images` drops
  from 0.91 to 0.84.
- We first profiled with one spare core, and the sampler moves only if there are two. It took
  7% of the workers' cores in the paper's sweep.

## Where the cores' time went

Percent, from one run each of earlier commits; the last three rows are means. The rest is stolen time and the measurement.
Decoding includes the copy of a frame between fused stages, except after `decode_video`. It costs up to 12% ([why](cpu-costs.md)).

| Workload | Decode | Model | Fetch, write | Supervisor | Kernel | Idle: start, middle, end |
|---|---|---|---|---|---|---|
| Every frame, trivial model, 16 cores | 84.4 | 1.5 | 0.3 | 1.1 | 2.3 | 6.2, 0.1, 3.8 |
| One frame in 5 s | 87.7 | 0.2 | 0.5 | 1.1 | 1.8 | 2.5, 0.1, 2.4 |
| `weekly` | 9.7 | 72.5 | 0.2 | 1.5 | 1.3 | 2.3, 10.1, 1.9 |
| `saturated` | 10.9 | 81.3 | 0.4 | 1.7 | 1.5 | 3.0, 0.4, 0.8 |
| `images` | 14.8 | 68.1 | 2.7 | 3.1 | 2.5 | 3.2, 3.6, 1.7 |
| `dirty` | 9.8 | 60.6 | 0.3 | 2.6 | 3.6 | 3.8, 9.8, 8.8 |
| `million-inputs` | 42.2 | 31.8 | 7.8 | 7.7 | 4.8 | 2.5, 1.4, 0.7 |
| Drawn workloads | 38.2 | 34.3 | 0.8 | 2.3 | 3.1 | 2.3, 14.1, 2.2 |
| 4K and 8K frames, the middle 10 s of one run | 88.7 | 0.1 | 0 | 0.8 | 6.2 | middle 0.2 |
| Models of 2.5 GB | 16.8 | 49.5 | 0.7 | 2.9 | 6.0 | 2.8, 16.2, 2.3 |

## Whole jobs before the checks of media and batch order

On 32-vCPU AMD EPYC virtual machines, as medians of three runs with their ranges.

### Real video

`python -m benchmarks.video.embedding JOB` embeds H.264 frames with ResNet-18 on the CPU, or with
`--model trivial`, and compares the speed with a hand-tuned process pool on the same cores. The time
includes loading the model. Figures without a range list every run.

| Job | Cores | Relative to the pool | Target | Commit |
|---|---|---|---|---|
| Every frame, trivial model | 4 | 1.03 (1.03–1.05) | 0.98 | `5dbcb0d` |
| | 8 | 0.99 (0.93–1.02) | 0.98 | `a10d049` |
| | 8, shared, also with the memory sampler | 0.90 (0.85–1.10) | 0.98, **missed** | `a10d049` |
| | 16 | 0.981 (0.96–1.02) | 0.98 | `a10d049` |
| Every frame, ResNet-18 | 4 | 1.07, 1.02; 0.99 | 0.98 | `5dbcb0d`; `6aa5517` |
| | 16 | 0.979 | 0.98, **missed** | `6aa5517` |
| One frame in 5 s, ResNet-18 | 8, shared | 2.90 (2.87–2.97) | 2 | `bbc07e1` |
| One frame per second, ResNet-18 | 8, shared | 1.48 (1.46–1.67) | 1.4 | `bbc07e1` |
| 8 frames per clip, ResNet-18 | 8 | 1.73–1.75 | 2, **missed** | `00273c1` |

The jobs at `a10d049` use `--scale 2` and take about 10 s. The benchmark's memory sampler, which the pool does not have, ran on
other cores except in the shared rows, where it took 4%. FFmpeg, which the peers use too, is 92 to 96% of a decoder's time.

With a trivial model, one recording of 30 minutes runs at 0.85 to 1.04 of the speed of 180 clips on 16
cores.

### Short jobs with pretrained models

`python -m benchmarks.pretrained` times whole commands of about 30 s, including the start of the local
cluster and 7 s of model loading, against a tuned process pool. Commit `00a85d1`, 4 cores, shared.

| Job | Relative to the pool | Target |
|---|---|---|
| DINOv2-small on photos | 0.98 (0.96–1.22) | 0.92 |
| DETR on photos | 0.917 (0.909–0.923) | 0.92, **missed** |
| Whisper-tiny on clips of 2 to 90 s | 0.92 (0.64–1.02) | 0.92, **missed** |

The cluster takes 0.7 to 1.1 s to start. Whisper costs 1.9 s per window in a batch of one and 1.2 s in
a batch of seven, and the first and last batches of a job are small.

### Synthetic workloads

The decoder and the model have a fixed cost per frame. These are half-size jobs, with two workers of four
cores. Commit `8f54f8f`.

| Workload | Target | Efficiency |
|---|---|---|
| `weekly`: clips that expand 1 to 500 times | 0.985, **missed** | 0.98 (0.97–0.98) |
| `saturated`: a model on every core | 0.96, **missed** | 0.89 (0.89–0.90) |
| `images`: single frames | 0.95, **missed** | 0.94 (0.93–0.94) |
| 400,000 inputs of 0.14 ms | 0.80, **missed** | 0.64 (0.64–0.67) |

On `saturated`, commit `6aa5517` reaches 0.868 (0.856–0.873), tuned Ray Data 0.782 (0.780–0.785) and tuned
Daft 0.737 (0.734–0.811). That **misses** the target of half of Ray Data's lost time.

[The comparison with bare processes](untuned-workloads.md#against-bare-processes-and-the-previous-release) is from the same time.

## What regressed since release a55ee90

The release and 0c59329f or c8560b43 ran alternately with a quarter of each workload, on one worker with 4 cores of a shared Xeon. Figures are in the order of the runs, and only the third has 0c59329f.

| Workload | Efficiency of a55ee90 | Now | Until the first call, s | After the last call, s | Rows that the model repeats |
|---|---|---|---|---|---|
| `weekly` | 0.978, 0.976, 0.973 | 0.963, 0.961, 0.968 | 0.24 → 0.34 to 0.42 | 0.04 → 0.19, 0.18, 0.08 | 0 → 0.6% |
| `images` | 0.911, 0.909, 0.911 | 0.876, 0.860, 0.877 | 0.22 → 0.32 to 0.39 | 0.05 → 0.18, 0.20, 0.09 | 0 → 1.0% |
| `saturated` | 0.876, 0.868 | 0.857, 0.855 | 0.22 → 0.35, 0.52 | 0.04 → 0.19, 0.24 | 0 → 0.8% |

The regression of 0.3 to 1.6 s has three measured parts:

- **The repeated rows** take 0.3 s. They fit the number of the order probe's calls, a check that the release lacked. It stays.
- **The start** takes 0.1 to 0.3 s more. In a trace, executors become ready only after the coordinator has accepted their observations, which the release did not need.
- **The end** took 0.15 s more, mostly for a process that digested the stored sample. Threads now read local files (0c59329f), which gains 0.1 s.

They explain `weekly` and `saturated`, but only half of `images`. There, by `perf`, the supervisor and the coordinator take 0.6 more points of the cores, and the decoder 0.6, with no single cause.

At full size on 16 cores of an EPYC, one run each:

| Workload | Target | a55ee90, on a busy host | c8560b43 | 82d29f59, another seed | Of the cores at c8560b43: models; decoder; engine and kernel; idle |
|---|---|---|---|---|---|
| `weekly` | 0.985 | 0.955 | 0.957 | 0.959 | 73.1; 9.1; 2.2; 15.1% |
| `images` | 0.95 | 0.826 | 0.891 | 0.874 | 68.8; 14.5; 7.0; 9.3% |
| `saturated` | 0.95 | 0.878 | 0.906 | 0.897 | 83.8; 10.4; 2.9; 2.8% |

All three targets are missed. They leave 0.7, 1.3 and 1.9 s above the lower bound. The first call came after 0.9 s here, and after 0.7 s for the release, so `weekly` cannot meet its target with this start.
At 82d29f59 the last results waited for a tick, and the end took 0.4 to 0.7 s instead of 0.3. On 3 × 2 loaded cores, 35b3659c lowered it from 0.60, 0.22 and 0.26 s to 0.11, 0.11 and 0.16 s. It has not run at full size.

## The manual's summary of those jobs

These figures [precede the checks of media and batch order](#whole-jobs-before-the-checks-of-media-and-batch-order), which [cost time](cost-of-fixes.md), so they may be too favorable.

| `python -m` | Job | Result | Target |
|---|---|---|---|
| `benchmarks.video.embedding` | H.264 through ResNet-18, relative to a tuned process pool | Every frame: 0.979 on 16 cores. One per second: 1.48. Eight per clip: 1.73 | 0.98, **missed**; 1.4; 2, **missed** |
| `benchmarks.pretrained` | Commands of 30 s on 4 shared cores, relative to such a pool | DINOv2 0.98; DETR 0.917; Whisper 0.92 (0.64–1.02) | 0.92, **missed** by the last two |
| `benchmarks saturated` | A model on every core | Efficiency 0.87; tuned Ray Data 0.78, tuned Daft 0.74 | 0.96, **missed** |
| `benchmarks million-inputs` | 400,000 inputs of 0.14 ms | Efficiency 0.64 | 0.80, **missed** |
| `benchmarks random` | 30 drawn workloads, relative to bare processes | 0.962, worst 0.86 | 0.97 and 0.93, **missed** |
