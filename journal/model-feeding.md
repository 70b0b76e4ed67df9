# Keeping the gap between model calls short

## Problem

At the `baseline` tag, the next task was already in the executor's socket when a call returned. The
median gap between calls was still 1.5 ms for 8 frames and 2.0 ms for 31 one-frame inputs: writing
the result, waking the supervisor, decoding records and stacking. We had estimated 0.3 ms.

## Options

| Option | Result |
|---|---|
| Longer calls only | Amortizes the wakeup, but not the copy and the work per row. |
| Pass views of the arena to the model | A model could keep or modify them, and rows of several segments are not contiguous. Not built. |
| Two executors per slot | Two copies of the weights. Not built. |
| **A second thread writes the previous result and stacks the next batch** | Chosen (6163f77). The median gap is 0.3 to 0.4 ms for 15 to 230 rows. |

The stage stays on the main thread, because signal handlers and device contexts belong to it. The
second thread waits for a quarter of a call before it starts, so that it does not compete for the GIL
while the model runs its Python prologue. We did not measure that delay by itself. Tasks above 1/20
of the budget and results above 8 MiB do not overlap, so large rows are never in memory twice.

On a worker whose cores are all busy, the thread moves work and saves none.

## The bug that it caused

6163f77 lost rows silently, without any fault, until e5a2016. If the second thread fell behind, it
wrote part of the next task's output before it reported the previous task, and that report discarded
the rows that were still open. The writer numbered the remaining rows consecutively, so nothing
downstream noticed. Our end-to-end tests passed; a benchmark's verifier, the fault tests and the
promise check each found it under CPU load.

The cause was a method that dropped rows as a side effect. Emitting a block now always keeps open
rows, and a task is reported before any output of the next. Two regression tests force the overlap.
