# Entries for memory or disk that the engine itself held

**Found by** an independent stress test of the memory budget, on real processes without any fault.

| How it showed | Cause | Fix |
|---|---|---|
| Long inputs of an async stage with the default concurrency got `MemoryBudgetExceeded` | The lowered call limit recovered with time, and an input had two restarts in its lifetime. Two calls that together passed the budget were refused at once | The input starts again with a quarter of the calls, down to one. The limit holds for as long as the input runs (`InputLimits`) |
| The same with four executors that had emitted rows of one input | Executors that would restart the input were never given up | The same limit, on busy executors |
| A `map` that leaks, fused with a decoder | Replacing the process restarted the input | The input starts again with the stages after the generator in executors of their own |
| A leak in a helper subprocess or in shared mappings | Only the executor's own heap counted as retained | An executor that has run a task and has such memory is replaced first, also if another executor is the one that waits |
| Eight inputs of 60 MiB under a scratch limit of 100 MiB got `StageOutputError` | The writer rejected the largest attempt when the sum was too large | It drops the smallest ones, which start again. Only an attempt that exceeds the limit alone fails |
| Read in an audit: an input that had fitted once had no restarts left | The count outlived the window divisor | The divisor is the count, so an entry needs an attempt that ran with small windows |
| Read in an audit: restarts without a bound while rows awaited a peer | Those restarts were not counted | They are free only if the arena's rows are all that is missing |

With a table in an object store, files that awaited upload also took seven times the scratch limit. They now get a quarter of it.

**Cost.** An oversized input with concurrent calls starts up to five more times, and one in a stage with a subprocess once more.
While a limited input runs, the limit applies to the whole pool. Inputs that exceed the scratch limit together repeat work.
Below a scratch limit of 4 GB, files in an object store are smaller than 256 MB, and one input's rows may take only 3/4 of the limit.

**Tests.** `tests/budget/test_shared_shortages.py`, and in `tests/table/test_writer.py`
`test_attempts_that_exceed_the_scratch_limit_together_run_in_turn` and `test_files_that_await_upload_count_against_the_scratch_limit`.

**A regression of this fix,** which a second independent test found: with one oversized row at index 1,200, all earlier rows ran with
64, 16, 4 and 1 calls in turn. The job was still running after 180 s, against 44 s in all before. Each further reduction now starts
shortly before the rows that were in flight, and that job takes 38 s. If memory is short earlier, or earlier calls have left 8 MiB in
the heap, the lowest limit applies from the first row. `tests/worker/test_limits.py` tests the limits.
