# Delivering an input's rows in order

## Problem

A class given to `flat_map` after a model saw only a part of each input, because queues hand segments
to any executor. A job that builds windows of 8 frames stored 103 to 109 of its 120 windows. Ordered
stages need all rows of an input in one executor, in order and not interleaved, also when the model's
slots are on other workers and the input is far larger than the budget.

The hard part is deadlock. Every executor of the stage can be in the middle of an input whose next
segment is upstream, behind rows of other inputs that fill the queue.

## Options

| Option | Result |
|---|---|
| Spill waiting inputs to disk, as the writer does | Not built. Simple, but a second long input is spilled whole, and the scratch limit then fails a valid input |
| Reserve an executor when an input starts | Not built. A model could then not batch small inputs |
| Restart the waiting inputs when the queue is full | Not built. With 8 decoders and one executor, 7/8 of the model's work is repeated |
| Lift backpressure while an executor starves, and pause the excess attempts at their source | Enough on one worker. With 2 decoding and 2 model workers of 512 MiB, their queues drained into the ordered worker and a valid input failed as oversized (simulated) |
| **The same, and a paused attempt's later segments stay where they are** | Chosen. Four inputs of twice the budget pass one executor without a retry on one and on five workers, and so does one of 100 times the budget (simulated) |

A pause names the first segment that the queue holds. Earlier segments keep moving, so the same
message also bounds the rows that overtake a slow model call. Only `flat_map` can emit without bound,
so each one before an ordered stage also gets its rows in order, which makes it a source that can be paused.

## Mistakes that the simulator found

- The ordered stage accepted rows from peers while a memory request was overdue, as the writer does. They
  replaced the rows that the reclaimer dropped, for ever.
- A model took a new task although its output was full. Each pause emptied that window for a moment, so the
  backlog grew by one task per pause until the model was evicted.
- The reclaimer took an executor between two tasks of one input for idle, and stopping it restarted the
  input that it was trying to serve.

## Limit

An async generator interleaves many inputs, so it cannot be paused for one of them. If its rows fill
the worker, the reclaimer restarts the inputs that are waiting.

## Keeping the model busy

Efficiency of `benchmarks/stage_kinds.py` on 8 cores with two workers of 512 MiB, one run each.

| Change | Windows, model | Model, windows | The same, one input | 100 times the budget |
|---|---|---|---|---|
| Before | 0.88 | 0.89 | 0.83 | 0.49 |
| A queue's reserve is at most half of its capacity (kept) | 0.85 | 0.85 | 0.84 | 0.95 |
| The next call does not wait for an unshared result (kept) | 0.87 | 0.37 | 0.82 | 0.94 |
| On top of these, each alone: | | | | |
| Pausing at half of the arena, not at the queue's limit (kept) | 0.97 | 0.91 | 0.88 | |
| A shorter delay of the executor's second thread | 0.89 | 0.90 | 0.79 | |
| Reusing batch buffers from 4 MiB | 0.87 | 0.94 | 0.84 | |
| A budget of 1 GiB | 0.97 | 0.98 | 0.87 | |

With rows of 4 MiB, a queue held 7 and reserved 12 for its own executors, so it never offered any to a peer.
We guessed that the other cases waited for the copy of their results. They were short of memory.

In the run of 0.37, the job lost 30 s, which is how long two full workers waited for each other's
credit. A worker that sees a peer waiting for it now frees memory after 2 s.

Two of 100,000 simulated seeds deadlocked with two ordered stages. The only executor of the earlier one
held the last segment of a paused input, so its queue did not count as starved and blocked the awaited rows.
