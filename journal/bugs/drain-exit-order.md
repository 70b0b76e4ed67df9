# The last of two draining workers that differed committed its rows

**Found by** an independent test of [the comparison during a drain](first-rows.md).

**How it showed.** The two workers of a first job differed, and both got SIGTERM. Their vote tied. 5 of 5 runs committed unchecked rows, 3 of them wrong ones.

**Cause.** Once the first had exited, the second counted as alone, and as the majority of the remaining voters.

**Fix.** A draining worker is alone only if it has never had a rival. If all workers of a stage drain, those that have left still count as voters, also for outputs without rows.
Both runs of the case then committed nothing, and three workers committed only correct rows.

**Cost.** A draining worker whose peers have left before the comparison waits for a new one until its `--drain-timeout`, and then loses its work.

**Limits.** A new coordinator does not know the workers that left before it started. That is the [known issue](../../docs/known-issues.md#wrong-rows) of lost voters.

**Test.** `test_exit_order_of_draining_workers_breaks_no_tie` in `tests/coordinator/test_first_commit.py`.
