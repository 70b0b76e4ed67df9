# Many killed executors: a job without an end, or entries for valid inputs

**Found by** a review of `bugs/broken-worker-evidence.md`'s fix, and under `max_concurrency` by an independent test of the core.

**How it showed.** With 100 of 1,000 inputs that send SIGKILL to their executor on three workers, at most one had an entry after 40 s.
When all executors were killed for a minute, valid inputs got `ExecutorKilled`. With `max_concurrency=1` on a worker that kills
its executors, 200 of 200 did, beside two healthy workers.

**Cause.** Kills had no controls. Beyond 32 isolated inputs they were not counted, so those inputs ran again without an end, and each of
their kills excused an isolated one. Where no other worker happened to report a kill, every isolated kill counted.

**Fix.** Isolation now only rules out the other inputs on a worker. The input then goes to the failure policy, which needs six kills,
each before a control that passes, and which opens the circuit and moves shares. Once 32 such inputs are isolated, all kills go there.
The first job above ends within 8 s.

At first a job of fewer than 32 inputs without any output was exempt, and a broken worker gave all its inputs entries. That path is
deleted: such a job stops and names `max_error_rate=1`, as it does for exceptions.

**Cost.** An input that kills its executor does so at least 10 times instead of 5. Its `attempt_count` omits the first four.

**Tests.** `test_kills_of_all_executors_are_an_outage` and `test_many_inputs_that_kill_their_executors_get_entries` in
`tests/coordinator/test_rounds.py`, and `tests/coordinator/test_broken_workers.py`.
