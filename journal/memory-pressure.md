# What a worker does when a request for memory does not fit

## Problem

The [gate](allocation-gate.md) turns an allocation into a wait. Waiters can deadlock, since each holds what another
needs, and a request may never fit. The worker must end every wait, discard little work, and fail no valid input.

## Options

1. **Fail the allocation** at a fixed share per executor. Both valid 800 MiB inputs failed under a budget of 2 GiB.
2. **Kill the largest process.** That is usually a model. Not built.
3. **Ordered remedies** (commit 477185e): a fixed list of eleven, one step per tick, and the costly ones only when
   nothing can progress. Most sections below describe it.
4. **Releases ranked by cost** (b96cbed): see [One reclaimer](#one-reclaimer).
5. **Isolate the largest input** (chosen), in `worker/memory/reclaimer.py`: see [the last section](#isolating-a-suspect).
   `oversize.py` then decides whether that input or the stages are too large.

## Mistakes in the first version

Found by reading, so they have no figures:

- Executors request output blocks ahead of time, and such a request counted as a wait. A working executor could look
  stalled. A block request now waits only once its executor does.
- Without the gate no heap growth became a request. Polling now suspends an executor that has grown and requests 1 MiB
  for it, so both modes share one policy. Growth that bypasses the gate becomes a request too.
- A row that fitted only without its model would be dropped and produced again without end. The third conflict now fails it.
- A model that barely fitted would make every input oversized. Less than 32 MiB for an input is now the worker's fault.
- A decoder could take the memory that its consumer needed. Large requests now leave working later stages their peak.
- The writer needs memory after a task has ended, so a huge row would fail the job. It now fails its own input.

Found by tests and the simulator:

- Two process replacements per input were too few for a model that leaked during one long clip. The count is per segment.
- An evicted stage with queued rows restarted at once, without end; rows from peers evicted nothing; and two full
  workers waited for each other's credit.
- A fast stage that leaked 4 MiB per input filled the budget within one task, and valid inputs were called oversized. An
  input that is not the first of its task now gets a task of its own before it is blamed.
- Moving 12 oversized inputs to a larger worker exceeded 90 s under load (four such jobs on two cores). The 30 s peer
  deadline was suspected, wrongly. The idle small worker revoked the retries that it had just refused, about five times
  a second. Nothing is now revoked from a worker that holds such an input, and the same four tests took 31 to 36 s.

## Measurements

One run each of `benchmarks/memory`, several at once on four shared cores. Decoders fill arrays and two models sleep.
Memory is sampled from outside every 10 ms, or 50 ms for the stopped model and the leak.

| Run | Budget | Peak MiB | Model busy |
|---|---|---|---|
| 200 consecutive clips of 400 to 500 times 5 MB | 768 MiB | 578 | 99.8% |
| 32 clips of 2 GB, generator | 16 GB | 542 | 99.2% |
| The same, each decoded into one array | 16 GB | 7,439 | 88.0% (efficiency 0.85) |
| Model stopped for 5 minutes, fused | 1 GiB | 529 in the first 5 s and in the rest | 98.8% in the first second after |
| The same, unfused | 1 GiB | 880 in both | 98.4% in the first second after |
| 30 minutes, decoder leaks 4 MiB per clip | 1 GiB | 757 | 99.8% |

The leak run saw 587 processes for 18,000 clips. The supervisor grew from 20.8 to 21.1 MiB, and from 19.9 to 20.4 in an
earlier run, whose worker peaked at 494 MiB. `tracemalloc` snapshots taken after a garbage collection showed no such
growth. The collector's statistics then showed a reference cycle of nine objects per executor, between its host and its
connection, and no full collection in 150 s. With the cycle removed, 559 executors left no cyclic garbage, and in a run of
15 minutes with 299 processes the supervisor stayed at 21.1 MiB from the second sixth on. The writer grows by about
1 MiB in the first 15 minutes and then levels off.

A second run of 30 minutes, at 1042e6f on one shared core, used 682 processes and peaked at 934 MiB. The supervisor went
from 21.1 to 21.3 MiB, and the writer from 29.9 to 30.9 in the first half and 31.1 in the second. To tell a leak from
fragmentation, 24,000 clips and 842 processes ran in 7 minutes with a bundle age of 1 s, while both processes recorded
`tracemalloc` and `mallinfo2` every 30 s. From the first minute to the last, live Python memory went from 1,736 to 1,693 KiB
in the supervisor and from 1,483 to 1,477 in the writer. Allocated `malloc` memory went from 7,463 to 7,493 KiB and from
10,173 to 10,355. The writer's 182 KiB include the probe's own data and were not traced further.

## The minimum budget

With frames of 1 MiB, a four-stage job took 15.1 s at 224 MiB, 0.6 s at 256 and 0.3 s at 288. With 1080p frames and two
model slots, 256 MiB **thrashed**: models were evicted repeatedly, and a job that takes about 35 s at 512 MiB had not
finished after 170 s. It took 67 s at 288 MiB, which is therefore the minimum.

## Thrashing

A large model caused the same on larger workers. The cause was mostly fetch: its buffers (up to 1/16 of the budget)
evicted the model, whose reload evicted fetch. A stall that those buffers explain now halves the fetch concurrency.

For the rest, `oversize.py` keeps a token bucket: 32 tokens at first and 160 at most, plus 2 per finished input,
minus 8 per evicted model and 1 per other evicted stage. At zero the worker reports that the stages do not fit. The
weights are not tuned. A timeout was rejected, because a model may take minutes to load and an input hours to run.

One run each, three to ten at once on shared cores, of 16 clips of 5 MB with 40 frames of 1080p:

| Budget | Weights, MiB | Before | After |
|---|---|---|---|
| 1 GiB | 715 | Unfinished after 30 s, 12 model loads | Succeeds, 1 load |
| 1 GiB | 740 before, 745 after | Unfinished, 12 loads | Fails after 5 loads |
| 1 GiB | 760 | 26 of 640 frames in 30 s, 15 loads | 321 frames in 30 s, 4 loads |
| 1 GiB | 780 | No frame in 30 s, 14 loads | Fails after 1 load |
| 2 GiB | 1,800 | No frame in 30 s, 10 loads | Fails after 2 loads |

Before, a decoder that held 12 MiB could also be reported as oversized, since other rows brought it above 32 MiB. Until
finished inputs outweigh evictions, an input is now blamed only if it needs 1/8 of the budget. Evictions for such inputs
cost no tokens, so that a few of them cannot fail a job. The price: when every input is that large and fits only without
the model, each takes three model loads and gets an error entry (objects of 100 MB beside 651 MiB of weights in 1 GiB).

## Is the slack enough for polled memory?

For the engine's own memory it was in every run: a million tiny inputs stayed within 288 MiB, and 150,000 peaked at
208 of 256 MiB. For mapped files it was not. A stage that held 290 MiB and then touched a cached file of 300 MiB took a
512 MiB worker to **733 MiB** (two runs) before its input failed. Data files are now
[reserved at the gate](mapped-files.md).

## Idle executors that kept each other idle

The README's pipeline on 200 H.264 clips, with 512 MiB and six shared cores, often ran on one decoder
of six. All six had started while their heaps were small. Once they had grown, too little was free to
admit a second task, and no request was waiting, so only the idle timeout of 20 s stopped any of them.
One is now stopped after 0.5 s if the idle heaps together would admit a task. Alternating runs took
5.8, 20.8, 12.1, 22.1, 17.5 and 6.0 s before, and 6.6, 6.1, 6.6, 6.0, 6.1 and 5.9 s after.

## A request that never stalled its worker

The last remedies wait until nothing on the worker can progress. In the promise check, an oversized input
held all free memory while peers kept supplying the model, so that moment did not come for up to 90 s. The
arena's limit was at its minimum, and the model got one row of 1 MiB per call instead of 120. A worker now
accepts no rows for its stages once a request has waited 2 s, and drains its queues in tasks of up to 16 MiB.

## One reclaimer

The list of remedies encoded costs as an order, and asked for the class of each pool. There are now three kinds of release:
evict an executor, restart one with less to hold, and drop queued rows. Each has the bytes that it frees and the seconds
that it loses, which are the measured work since the executor's last task plus its stage's start-up time. The cheapest
per byte of the shortfall is applied. Bytes beyond the shortfall do not count, or a large model would always look cheap.

Cost alone is not enough, so releases are first ordered by severity:

- The oldest input can be the cheapest victim every time, and nothing would finish. It comes last, and counts as a conflict.
- A model that loads in 20 ms looked as cheap as a decoder, and was loaded three times where twice was enough. Its empty
  slot costs more than its start, so it comes after the releases that keep every model running.
- An executor in the middle of an ordered input has no task. Stopping it as idle restarted the waiter's own input without
  end, in 6 of 3,000 seeds with the old list. It is now a conflict, or no release at all.

The token bucket became one counter of finished inputs less evictions, with the same weights.

## Workloads that memory limits

`tight-memory` ran at 0.68 with the planner. A clip of 27 MB was in memory three times: in fetch, the arena and the decoder.
That stalled the worker, a model was evicted, and the plan did not find room for it again.

| Change, on four cores of its own | Efficiency |
|---|---|
| None, two runs of one seed | 0.68 |
| Objects above a fixed 4 MiB are read by the decoder, one run of that seed | 0.91 |
| Instead, objects above the limit of the decoder's queue, four seeds | 0.83 (0.72-0.91) |
| With that, no model is stopped before it is measured, and BLAS threads only on use, three seeds | 0.88 (0.88-0.90) |
| The same at 871cc79, three seeds | 0.90 (0.90-0.91) |

A fixed limit was not kept, because on a worker with room it would give up the prefetching of remote clips.

`large-frames` ran at 0.75, and **misses its target of 0.85**. All eight decoders run, so memory is hardly the limit. A
generator may reuse the array that it yields, so the fused resize gets a copy: 20 ms per 8K frame, or 100 ms into a new
buffer, against 133 ms of decoding. Without the copy the same seed ran at 0.84, but a stage that modifies its input could
then change later rows. Keeping the buffer between inputs gave 0.66. These are single runs on a loaded machine.

## Three wrong outcomes of the first version

- A group function that kept 1,500 rows of 1 MiB never finished. Its rows looked like a leak of earlier tasks, and the limit
  on restarts was per segment, while each restart began the whole input again. For an ordered stage, both now count per input.
- An overcommitted input was refused while its oversized neighbor, already killed, still held the memory. It had touched
  almost nothing, so the job failed as if the stage did not fit. Memory of stopping executors now counts as spare.
- Two inputs inside long `read` calls were killed together three times, and the valid one got an entry too (two of about 20
  runs on two contended cores). A kill now counts only against an input with three quarters of all growth.

## Isolating a suspect

The ranked releases blamed an input after three conflicts, each inferred by a rule about who had evicted whom. A review by
another model found two failures with long inputs and ordered stages on two workers. In both, the arena held only rows of the
one input, because the windows' shares add up to more than the arena, and a retry filled them in the same way.

| Option | Result |
|---|---|
| Windows that add up to the arena | Not built again. Pausing at the queue's own limit had left a model 0.87 busy instead of 0.97 |
| Spill queued rows to the scratch disk at a stall | Not built. It loses no work, but every reader of a segment would need a second path, and the scratch directory can be a tmpfs |
| Lower the windows with the limit that batches use | Not built. It recovers after a time, so an input that runs for longer would restart for ever |
| **Divide the windows by 8 for as long as the retried input runs** | Chosen. It needs no rule for recovery |

| Case | b96cbed | Now |
|---|---|---|
| 1 GiB, a model of 700 MiB, windows of 2.4 MiB: starts of the long input in 50 s | 5 to 13, three runs | 2 |
| 512 MiB, windows of 16 and 64 MiB | A false error entry, two of two runs | Its output, after 3 starts |

The costs, severities and conflict counts went with it. At a stall, the work that needs the most memory is the suspect, a
fixed sequence removes everything else, and what still stalls is too large. 48,000 simulator seeds found no fault in it.

Wrong guesses on the way:

- That it would halve the code. The two files went from 578 to about 510 lines.
- Other inputs could be retried first. In a task of 319 inputs with a leak, that freed nothing and repeated the task once per
  input: 80 s instead of 6. The process is now replaced first.
- An executor's exit retried inputs that the writer already had whole. A model and a writer that fit only in turns then never
  finished.
- The test of batch sizes failed in 2 to 6 of 32 runs on overloaded cores, and in 2 of 32 before. Trimming the heaps at a wait
  and sizing a refused batch in one step did not change that; both stayed, because they save evictions and model loads. The
  cause was a segment of 512 rows that bound one executor to 85 batches. With such segments halved, 32 of 32 runs passed.
- Retrying all other inputs ended a stall of an async generator, which then started them all at once again: about 45 starts
  per input in 60 s. They now run one at a time, with 3 or 4 starts, and the job takes 14 to 21 s.
- A leak can fill a worker before it reaches the limit for recycling, and each stall then restarted a long input. The limit is
  now half of that leak while the input runs. A permanent limit would reload a model whose heap merely reaches a plateau.
