# How much work a lost worker discards

## Problem

With 25% of 24 workers killed per minute (a lifetime of 240 s), inputs of 60 s of model time had a steady goodput of 0.43, and 0.39 in a second run.
One input at a time on one worker would give about 0.79 (calculated: 0.87 for the restarts, times 0.91 for a load of 20 s). Goodput is the model time of
the committed rows over the time for which workers ran. "Steady" omits the first load and the last 20% of the work. The causes were measured or read in the code:

| Cause | Evidence |
|---|---|
| Inputs were interleaved | The median input took 3.6 times its model time without any fault. All waiting decoders got credit whenever the queue had room |
| Lost inputs overtook running ones | An urgent task had credit up to the memory limit, so it filled the model's queue and the queues of peers |
| A peer stayed part of an attempt | The median input had rows on 3 or 4 workers, and the loss of any restarted it, also after all results had returned |
| Files closed at 45 s | Inputs of 1 s: 0.81, and 0.85 with files of 8 s |
| A drain lasted 10 s | 0.60 with a notice of 120 s |

## Changes

`python -m simulation.churn` was written first. It gave 0.45 (0.41 to 0.48) for the unchanged engine. The table is simulated: 8 workers, inputs of 60 s,
churn for the first 500 s, the search for fatal inputs disabled, and the mean and range of 4 seeds. Differences under 0.03 are noise.

| Change, alone | Goodput |
|---|---|
| None | 0.52 (0.49 to 0.54) |
| Lost inputs do not overtake running ones | 0.53 (0.52 to 0.55) |
| A peer is released once it has sent its results | 0.58 (0.56 to 0.61) |
| Files close at 4 s | 0.52; with long inputs they close early anyway |
| A worker keeps rows for its model while its decoder runs | 0.53 (0.50 to 0.58) |
| The oldest task feeds the model | 0.67 (0.66 to 0.69) |
| All | 0.74 (0.70 to 0.77) |

Steps on the way, also simulated, with the first three changes and the search for fatal inputs:

| Rule for tasks beyond the plan's `running_count` | Goodput |
|---|---|
| Credit whenever the queue has room | 0.61 |
| Only below half of the window | 0.68 |
| The same, and only into an empty queue for 1 s after it was full | 0.72 |
| The same, and the queue sorted by attempt on every tick | 0.70 |

**Wrong guesses.**

- A fill level alone seemed enough. But a model takes half of a small window in one batch, so the level falls below any threshold in every cycle, although the oldest task is about to refill it.
  That the queue was full a moment ago is the evidence that the older tasks suffice.
- Sorting the queue gained nothing, and was dropped. The interleaving that remained came from the model's load: its window then holds 100 s of work, and six inputs started to fill it. Now one does.
  That alone changed nothing measurable either (0.72 and 0.70), until a worker also kept rows for its own model while its decoder runs (0.74). It had given all away as soon as it had no unstarted input.
- Oldest first is wrong when the last tasks need several decoders: the youngest then runs alone at the end. `long-last` fell from 0.989 to 0.973 (simulated), so the rule is off in that case.
- A peer that helps continuously is not released, and need not be: an input on k workers ends k times sooner, so its exposure in worker-seconds is the same.

A peer is released only if one link connects it to the attempt. One that connects two other workers stays, since they would miss each other's result. Keeping sent rows until their results return would
make even a loss of held rows harmless, but would double the memory of every transfer; [stored parts](stored-parts.md) bound that loss instead.

The age of files is 2% of the recent mean lifetime, so that open files cost 1% of the work. Drains do not count, and the value is a power of two because every change goes to all workers.

## Drains

The remaining length of a generator is unknown, so a started input runs until the deadline. Only one that waits behind older inputs is handed over earlier. With parts, the deadline discards one part.

A drain starts no further input. Continuing as an ordinary worker for most of the notice would spread each load over a longer life. A real run that delayed each SIGTERM by 21 s of its 30 gave 0.902 instead of 0.893 for inputs of 1 s.
With a lifetime of two hours it gains under 0.1% (calculated) unless the machine is paid for after its worker's exit, and every scale-in and rolling restart would take its full timeout. It was not built.

## Results

Real processes with a model that sleeps, 24 workers on 3 or 4 cores of a shared machine, 25% replaced per minute, every row verified. Each figure is one run.

| Steady goodput | Before | After | Target |
|---|---|---|---|
| Inputs of 60 s, killed | 0.43, 0.39 | 0.75, 0.79 | 0.75 |
| The same with SIGTERM and 120 s of notice | 0.60 | 0.887 | 0.88 |
| Inputs of 1 s, killed | 0.81 | 0.883 | 0.86 |
| The same with SIGTERM and 30 s of notice | 0.87 | 0.893, 0.893 | 0.90, **missed** |

In the last row, loading takes 0.079, idle models 0.005 and repeated rows 0.024. No input is repeated: those rows are the [check of a joining worker](worker-check.md) and the order probe.
The probe repeated a trial batch of 16 rows that the plan would not have chosen with the previous call's cost. Planning again before a batch grows cut it from 4.2 s to 1 s per worker and raised the
goodput of the whole job from 0.816 to 0.826, but not the steady one: a joining worker's first batches are those of its check.

Without faults, the simulated efficiency of `weekly` went from 0.979 to 0.981, that of `weekly-512` from 0.981 to 0.979, and `long-last` stayed at 0.989. Real runs of a quarter of `weekly` on 4 cores, alternating: 0.960, 0.961 and 0.949 before, and 0.960, 0.960 and 0.961 after.
With two workers of 2 cores: 0.932, 0.941 and 0.934 before, and 0.940, 0.912 and 0.928 after. The slowest run computed 5.5% of its rows twice, the others 2 to 4%; the simulator gives 0.982 for both versions.

### Measured again

The same jobs on two to four cores that other work saturated, with a load average of 60 to 110 on 32 cores. Each line is one run, and every row was verified.

| Job | Seed | Commit | Steady goodput | Loading; repeated |
|---|---|---|---|---|
| Inputs of 60 s, killed | 1 | 55a21636 | 0.751 | 0.083; 0.161 |
| The same, with lost inputs as ordinary ones, side by side | 1 | 55a21636 | 0.724 | 0.082; 0.188 |
| Inputs of 60 s, killed | 51 | d6d321cc and 82d29f59, side by side | 0.685 and 0.664 | 0.084; 0.222 and 0.083; 0.244 |
| | 51 | 82d29f59; fef83f67 | 0.645; 0.722 | 0.101; 0.242 and 0.080; 0.194 |
| Inputs of 1 s, SIGTERM | 52; 1 | 55a21636; fef83f67 | 0.850; 0.869 | 0.098; 0.042 and 0.082; 0.040 |

So 0.75 is **missed** for the second seed, also at d6d321cc. The models idle for about 0.01, and the loss is repeated rows. The median input takes 1.04 to 1.07 times its model time, but the slowest tenth about twice.
Lost inputs that start at once cause that: as ordinary ones, the slowest tenth took 1.14 times. That did not raise the goodput, so it was not kept.

The repeated share counts a call's wall time, which includes its wait for a core. Jobs without any loss showed 0.02 to 0.07 in the same hour.
That probably explains most of the lower figures for inputs of 1 s, but no run on idle cores has confirmed it.

## When lost inputs start

The goodput above was measured with lost inputs as ordinary ones at the front of the backlog. `benchmarks.recovery restart_latency` times the last lost input of each kill. Its 16 workers saturated the 3 to 5 shared cores of these runs, so they decide little:

| Lost inputs | Median; 99th percentile | Cores | Simulated goodput |
|---|---|---|---|
| Have unlimited credit, as before | 39 s; 57 s | 3 | |
| Are ordinary | 14 s; 44 s | 4 | 0.75 |
| **Start at once, and are ordinary from their first rows** | 6.5 s; 8.2 s, and 5.2 s; 13 s | 3; 5 | 0.74 |
| The same, from 0.5 s after those | 24 s; 55 s | 3 | 0.72 |

The 0.09 s that an earlier commit had on 8 cores probably cannot return: each lost input now waits for an executor, at the model's pace.

## The peers of a split input

The parts of one long input go to as many idle workers as they occupy, up to 64. The loss of any of them discards the running parts on all, so with k peers an attempt lasts a k-th of a worker's lifetime.
That is harmless at two hours. A review simulated 24 workers of 2 cores with a lifetime of 240 s, and one fetched input of 1,200 rows in parts of 20 s. One worker alone would compute 135 rows in 270 s (calculated).

| Limit of peers | Distinct rows after 270 s, for two seeds (simulated) | After 180 s, for a third |
|---|---|---|
| 64 | 219, 268 | 190 |
| 8, as for other stages | 181, 259 | 310, at d6d321cc |
| 4 | | 484 |
| 2, and so only the 3 ring neighbors | | 279 |
| **One per minute of the recent mean lifetime, from 4 to 64** | 388, 405 | |

A minute is three parts, so most parts finish between two losses. Without a loss nothing changes. All variants stay far below the fault-free rate, and over half of their model calls repeat a row.
Keeping the other peers' running parts after a loss would remove that, but needs attempts that survive the loss of a link. It was not built.
The churn simulator had missed this, because it splits in its first stage, whose rows never leave their worker.
