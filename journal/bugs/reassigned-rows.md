# One slow call deleted the rows of other inputs

**Found by** an independent test of the worker: after one valid call of 20 s in a deduplicating filter, the earlier inputs of its task committed without rows.

**Cause.** A stall returns the other attempts of a task to the queue, and discards what the executor has computed for them. They keep their attempt ids, so `StateGuard` took them for new rows
when the same process got them again, and the filter dropped each as a duplicate.

**Fix.** An executor of a `filter` or `flat_map` whose output is discarded finishes its task and gets no other.

The other paths that queue rows again were read: `TrimTask` and overdue rows return only rows that no call has had, an exit and `ReplaceExecutor` end the process, and ordered and async pools
start a new attempt, which the guard sees.

**Cost.** One construction of those stages, and of the stages that are fused with them, for each stall.

**Test.** `test_executor_that_may_remember_discarded_rows_gets_no_further_task`.
