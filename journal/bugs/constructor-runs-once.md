# A constructor that works once per process disabled replay and error entries

[One construction per process](../stage-state.md) has replaced the mechanism and the tests of this entry.

**Found by** an independent test of the clients. It was a regression of [bug-filter-state.md](filter-state.md).

**Symptom.** The constructor of a `filter` or `flat_map` called `multiprocessing.set_start_method`, `torch.set_num_interop_threads` or registered a
Prometheus counter. New weights were then accepted, and one invalid input held its job without an entry.

**Cause.** Each control, replay and repeated call got a second instance in the same process, and the constructor's exception became the input's failure.

**Fix.** If a later construction raises, the executor hands back its task and is replaced. A new executor gives its first attempt to the instance
that it has, also if that is a control. A call that cannot be repeated fails with its own error: a replacement would repeat it for ever.

An independent test of that fix showed that long inputs never finished at 1% of failed calls. The worker now tells later executors about such a
constructor, and a filter then repeats its own call. That call counts only if it keeps the row. Otherwise the row
[goes to another executor](recorded-then-failed.md). Three inputs of 3,000 rows with 1% of failed calls then took 5 s; before, they had not ended after 40 s.

**Rejected.** Always falling back to the used instance loses the rows that it remembers. So did using it while a snapshot of its
attributes showed no change: an independent test kept its keys in a dict of 100 sets, and behind a bound method.

**Cost.** Such a stage starts an executor for each control, replayed input and restart. So does each transient error on a row that the filter drops.

**Limit.** Before an ordered stage, that error restarts the input, so a long input with frequent errors may not finish. A class in a `flat_map` after another
`flat_map` is ordered itself, and any error restarts its input, whatever its constructor does: neither the used instance nor a new one has the state from before the
failed call. That is no regression. Release a55ee90 restarts the input too, and fails the job if the constructor works only once.

**Test.** `test_constructor_that_works_once_per_process` in `tests/end_to_end/test_stage_processes.py`.
