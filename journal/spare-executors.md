# Inputs that crash a model

## Problem

On 12 workers whose sleeping model loads in 20 s, 28 of 2,178 inputs crashed it. Commit 187154c needed 224 further loads, eight per
input. Steady goodput was 0.52, and 15 inputs had no entry after 600 s. At 226379c it was 0.57, with 2 entries after 420 s.

| Cause | Loads per input |
|---|---|
| A crash in a batch of several inputs only isolated them. The next crash made them run row by row | 2 before the first report |
| A peer that got such rows, and the worker of each retry, knew nothing of this and batched them again | 1 or 2 more per attempt |
| An attempt's first row in any executor has the row key 0. So two crashes at one row seemed to be at two, the error type counted as transient, and every input needed five failures | 3 more attempts |

## Decision

- The rows of a crashed batch are *suspects*. The flag is on the segment, so it travels to peers, and the other rows of a long input stay batched.
  A retry after a crash has only suspect rows in that stage.
- A suspect waits outside the queue until a spare executor has loaded, and ordinary rows go on. If no spare fits, it runs at once.
- Once a row has crashed alone, the other suspects of its batch are ordinary again.
- Workers report crashes of rows that were no suspects. From two in 10 minutes, and one per 20 workers, every slot keeps a spare, and a worker with suspects loads a second.
- A spare that fails to load is no fault, because the ledger does not see a device's memory. The next one waits for ten times its start.
- Two crashes at one row index are at the same row.
- A replacement does not repeat the first order probes, which took about 4 s of the model's time. It probes larger batches and every eighth power of the tasks.

Only stages with `resources` get spares. Without a slot, the load itself uses the core that a spare would save.

## Results

One real run each, with all 12 workers on one or two cores, and every row verified.

| Version | Steady goodput | Further loads per input | Job time (bound 200 s) |
|---|---|---|---|
| 226379c | 0.57 | 4.5 after 420 s, with 2 of 28 entries | over 420 s |
| Suspects and spares, but retries that are batched again | 0.82 | 6.8 after 420 s, with 4 entries | over 420 s |
| Retries run row by row | not recorded; the valid inputs took 244 s at most | 6.6 after 330 s, with 5 entries | stopped |
| The row index decides, and spares need two crashes | **0.91** | **2.5**, unused spares included | 230 s |

## Options that lost

| Option | Why |
|---|---|
| One spare per worker, with suspects that run at once | Not built. The batch and its row crash within a second, so the second crash would find no spare |
| Spares everywhere after one crash | Built first. A single invalid input then costs up to two unused loads per worker |
| Confine all retries to a few workers | Not built. With spares a retry costs its worker no slot time, and without them it costs the cluster the same loads anywhere |
| Count the crash of the batch as the first of two failures | Not built. It saves a load, but one crash at the row and an unrelated one would give an entry |

**Wrong guess.** The simulator reached 0.91 while real runs needed five attempts per input. Its executors give every crash the row key 0.
A log of the real failures showed equal indexes with different keys.
