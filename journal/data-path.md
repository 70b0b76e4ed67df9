# Segments, credits and the end of an attempt

## Problem

One clip's frames must feed several models, on several workers, and still commit as a whole. In the
peer measurements, fusing everything left Daft's models 76% busy on `burst`; Ray Data spread clips
and reached 95%, but showed partial clips in every mid-run read.

## What flows between stages

| Option | Verdict |
|---|---|
| Batches with a fixed membership, cut by the producer | The producer does not know the consumer's batch size or the next hop. A model batch with rows of three owners would need three output blocks. Not built. |
| One message per row | One-frame inputs arrive at 3,000 a second per worker, and a wakeup of the supervisor later measured about 1 ms. Not built. |
| **Segments: byte ranges of reference-counted blocks** | Chosen. A task or transfer is any list of segments, so the supervisor forms batches, splits them by writer and drops a failed input without touching a byte. |

The price is Python work per segment. It is what limits the engine on tiny inputs (`throughput.md`).

Blocks come from one reused arena, which a spike measured at 0.10 CPU-s/GB against 1.4 or more for a
fresh memfd per batch and 1.7 for releasing pages after each batch. Pages are released only when a
heap needs them.

## Copies

Rows are copied out of the arena, so a stage can keep or modify them and pins no credit. Fused stages
need one more copy: a generator may yield overlapping views, and a fused `map` that works in place
would then give other results than an unfused one. The copy takes 13 µs for a 360p frame in cache.
We considered passing read-only views and replaying the call on an error, but a stage's own `except`
would hide the error and native code ignores the flag. Watching whether early rows get modified
misses writes that depend on the data. We kept the copy. The result of a fused `map` is copied too,
unless reference counts show that nothing else can reach an array. `cpu-costs.md` extends that
check to the arrays that a generator yields.

## Credits between workers

A sender offers rows, and the receiver answers with a reserved block when it is short. Rows stay in
the sender's queue until then, so local executors come first and an unanswered offer costs nothing.
A standing window per link would have pinned memory for every idle peer.

Wrong guess: at first a sender kept 83 ms of work while a receiver asked for two batches, which was
more. Busy workers swapped rows in both directions. Keeping twice what a receiver asks for cut the
supervisor's CPU time on `images` from 6.6 s to 5.2 s (one run each).

## Ending an attempt

With `--stages`, an attempt crosses five workers, and its owner has no link to most of them.

| Option | Verdict |
|---|---|
| Tell the coordinator | Puts it on the data path, and fails while it is away. Not built. |
| Dial the owner | Connections grow with the cluster. Not built. |
| A timeout at the owner | Backpressure can hold rows for any length of time. Not built. |
| **Flood the verdict along the links that carried the rows** | Chosen. The verdict is echoed to its sender too, which removes rows that were already in flight. |

Fusion is decided by each worker from its own `--stages`, and queues are named by stage index. There
is no global plan to renegotiate when a different kind of worker joins.
