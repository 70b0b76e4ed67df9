# A job stopped with "failed for every input for 600 s" although its stage worked

**Found by** an independent test of the core.

**How it showed.** A service failed for 2 s, and the job then had no worker for 10 minutes. Or 32 invalid inputs failed before a
first output that took over 10 minutes. Both jobs failed.

**Cause.** `StageRounds.find_fault` compared its deadline with the clock alone. Only a bundle or a passed control moved the deadline.

**Fix.** The deadline pauses while a stage has no worker and no check has run for 20 s. An overdue job also waits for the attempts
that were running at the deadline, if the stage has emitted rows in the last 10 minutes: for inputs that have not failed while there
is no output, and for controls afterwards. Later attempts do not count, because a stage may emit rows before each failure.

**Cost.** A job whose stage emits rows and then fails stops later, by the duration of those attempts.

**Still open.** A first output that emits no row for 10 minutes, such as one long call of `map`, does not delay the stop. Without
rows it looks like a stage that hangs for every input, which would otherwise hold the job for `timeout_s` per leased input.

**Tests.** `tests/coordinator/test_outage_timeout.py`. `tests/known_issues/test_slow_first_output.py` is expected to fail.

**Fixed later** by [one progress deadline](../progress-deadline.md), which awaits an attempt without rows for the longest `timeout_s`. That test is now in `tests/coordinator/test_outage_timeout.py`.
