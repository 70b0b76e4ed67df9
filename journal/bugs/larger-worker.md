# Entries for inputs that fit the largest worker

**Found by** independent tests of the memory budget and of faults under load, and by an audit of the code.

**How it showed.** Valid inputs got `MemoryBudgetExceeded` entries while the only large worker was paused for 9 s or restarted,
when smaller workers were added, and when a small worker held the only share of `max_concurrency`.

**Cause.** `OversizeRetries` looked at the workers that were connected and had a share at that instant. It chose only the lease
holder, whose rows then went to smaller peers again, and it gave up after six failures. It also kept one failed budget for all stages.

**Fix.**

- A worker that leaves is expected back for 4 minutes, and after a coordinator restart any worker for 10 s. The input is deferred
  meanwhile, and the status says for what.
- That includes a worker that left before the job started or while it served another one, and after a restart those of the saved
  history. A second independent test found that the first fix had missed these.
- It also includes a worker that the job has excluded for a fault, which may be repaired and restarted. Its inputs got entries at once.
- Shares of `max_concurrency` move to the largest workers while such an input has no outcome. At first they always did, and a second
  independent test found that a slightly larger worker which crashed in a loop then took the only share at each restart.
  A third found the same with one oversized input, so fewer than 32 now wait until the other inputs are done.
- The retry names a host for each stage (`AttemptOptions.hosts`). Its rows go only there, through the outboxes that ordered stages
  already use, also if that worker holds no leases. If the host cannot be reached, the input returns to the coordinator.
- Failed budgets are kept by stage.

One limit remains: five retries that named a host and still failed elsewhere give an entry. That needs a host whose `--stages`
includes a stage but not the earlier one with which it is fused, and rows that cannot leave that executor: they do not pickle,
or the executor has a reordered stage. A decoder that is fused with an ordered stage is split from it, for whole inputs.

- Rows that do not pickle have no fix: the large worker may not make them, and no other can send them. No worker of the cluster can run that input.
- Splitting such an executor after its last reordered stage was undone. In an independent test, a group yielded the path of a scratch file that it then overwrote, and 1,263 of 2,000 rows were wrong.
- Splitting it anywhere was tried. With a second group after the split, one of two runs hung for the test's 60 s. By the code, an input's rows or
  empty segments can then pass that group's queue, which waits for them without an end.

Removing the limit of six failures had also let an input kill larger workers without an end: each failure on a small worker cleared its
losses. Six such losses now give an entry. An independent test then gave four valid inputs entries with seven unrelated kills, so from
the third loss on such inputs run one at a time, after 5, 10 and 20 s. Six unrelated deaths during one input's attempts still give it an entry.

**Cost.** If the largest worker is removed for good, a job with inputs that need it ends 4 minutes after that. With 10 minutes,
2 of 1,500 simulator seeds missed their limit for progress. A share that moves
to a larger worker costs one construction of the stage.

**Tests.** `tests/coordinator/test_oversized_inputs.py`, and `tests/faults/test_larger_worker.py` on real processes.
