# A hang of a few seconds gave an entry

**Found by** an independent test of the cases that `failure-policy.md` admits.

**How it showed.** A blocking call with `timeout_s=1` hung for 8 s, and its input got a `TimeoutError` entry after two attempts.

**Cause.** Only a stage that used the network could have an outage. A mount hangs without a socket. A `StorageError` was exempt too.

**Fix.** The failures of any timeout or `StorageError` must span 15 s, or 10 minutes while the job has other work
(`Failure.may_be_temporary`). The time for which the first call hung counts. They still need two failures and not the six of a
network error, because each has already waited.

**Cost.** With a short `timeout_s`, a hanging input takes a third attempt, and its job ends up to 15 s plus one timeout later.
The workload `dirty`, which has hanging inputs, takes 30 to 35 s instead of 21 to 22 s in three runs. One promise check had a tail of 27 s,
in which its hanging inputs timed out again. Neither run isolated this change from the others since a55ee90.

**Test.** `test_failure_without_network_use_must_outlast_a_short_outage` in `tests/coordinator/test_rounds.py`.
