# A constructor that works once per process disabled replay and error entries

**Found by** an independent test of the clients. It was a regression of [bug-filter-state.md](bug-filter-state.md).

**Symptom.** The constructor of a `filter` or `flat_map` called `multiprocessing.set_start_method`, `torch.set_num_interop_threads` or registered a
Prometheus counter. New weights were then accepted, and one invalid input held its job without an entry.

**Cause.** Each control, replay and repeated call got a second instance in the same process, and the constructor's exception became the input's failure.

**Fix.** If a later construction raises, the executor hands back its task and is replaced. A new executor gives its first attempt to the instance
that it has, also if that is a control. A call that cannot be repeated fails with its own error: a replacement would repeat it for ever.

An independent test of that fix showed that long inputs never finished at 1% of failed calls. The worker now tells later executors about such a
constructor, and a filter then repeats its own call. That call counts only if it keeps the row.

**Rejected.** Always falling back to the used instance loses the rows that it remembers. So did using it while a snapshot of its
attributes showed no change: an independent test kept its keys in a dict of 100 sets, and behind a bound method.

**Cost.** Such a stage starts an executor for each control, replayed input and restart. A transient error in such a `flat_map`, or on a row
that the filter drops, restarts the input, so a long input with frequent errors may not finish.

**Test.** `test_constructor_that_works_once_per_process` in `tests/end_to_end/test_stage_processes.py`.
