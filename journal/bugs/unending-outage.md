# A stage that never works may not stop its job

**Found by** an independent test of the failure policy. No row is wrong, and no input gets an entry.

| Trigger | Result | Cause |
|---|---|---|
| A generator raises after a random number of rows | Still running after 1,353 s, as in a55ee90 | A failure at another row half opens the circuit, which then closes, so its deadline starts again |
| A stage emits rows for 30 to 105 s before each failure | The same; a55ee90 was not run | From reading the code: one probe follows another, and the job stops only between probes |

**Attempt.** Closing the circuit only without held inputs stopped the first job after 606 s in one run, but not a `map` that fails at each input's last row. It was not kept.

**Test.** `tests/known_issues/test_undecided_inputs.py`, for the first cause.

**Fixed later** by [one progress deadline](../progress-deadline.md), for both causes and for a worker's own restarts. The tests are now in `tests/coordinator/test_progress_deadline.py`.
