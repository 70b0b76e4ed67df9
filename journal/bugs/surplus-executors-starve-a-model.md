# Decoders that waited kept the memory of the model

Found by: CI, where `test_retry_skips_the_units_that_a_slow_part_has_finished[1-1280]` once stored nothing for 90 s.

## Cause

A stage whose calls wait gets up to eight executors per core. Ten decoders of 44 MiB filled a worker of 768 MiB, and the model's request for one block then waited. The worker did not count as stalled, because those calls might have ended.
An overdue request could preempt only executors of its own stage, and nothing at all while the library reserve would have covered it. But the newest decoder held that reserve, and was itself waiting for memory.

A log of the waiting requests showed this state in 12 of 12 runs. The model usually went on after about 12 s, probably when the decoders counted as stalled. Why it did not in the failed run is unknown.

## Fix

An overdue request also preempts those executors of earlier stages that exceed the number of cores, newest first, and no longer waits for the reserve. As before, it does so only if that can end its wait.
The model then waits 5 s. Four runs of that test took 23 to 29 s, against 28 to 31 s, on a loaded machine.

## Cost

The preempted executor's input or part starts again. The stage may grow again after its backoff, and cause another wait of 5 s.

## Tests

`tests/worker/test_preemption.py`. A test with real processes passed without the fix, since it could not prevent the decoders from counting as stalled.
