# An input got the rows of another after a repeated call

**Found by** an independent test of the worker: 21 to 26 of 293 inputs had missing rows or those of other clips, in a job that succeeded.

**Cause.** A `flat_map` repeats a failed call in a child process. If a later fused stage raised while that call had unread rows, only a generator's `finally` stopped the child.
An exception in a reference cycle kept the generator open, so the next repeated call used the same child, whose replies then lagged by one call.

**Fix.** A child with unread replies gets no further call, and a generator stops only the child that it has used. Each reply names its call, and one of another call replaces the executor.
A failed input's traceback is dropped, so its generators close before the next input starts, and not during it.

The first version called `traceback.clear_frames`. An independent test found that this also closes a suspended generator or coroutine of the stage that has caught the error, so later inputs hung or got nulls.

Calling `close()` on each generator of the chain was rejected: a thread of `flat_map_groups` may be running one.

**Test.** `tests/end_to_end/test_abandoned_calls.py`.
