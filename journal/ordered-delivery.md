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
