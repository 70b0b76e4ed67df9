# Replacements waited behind the comparisons of dead workers

**Found by** a run of [3,000 real workers](../three-thousand-real-workers.md#leads-that-remain) whose checks each wrote another file, and of which a third was replaced every 30 s. The coordinator made about 30 comparisons per second, in order, while 67 arrived.

**Cause.** A comparison stayed in the queue after its worker had left.

**Fix.** The state machine sends `CancelComparison` for the trials of a candidate that leaves. The driver skips a comparison that has not started if all requests for those files are cancelled.
Skipping it for its first request alone would make every other worker with equal files compare them again. The run of 3,000 workers was not repeated.

**Tests.** `tests/coordinator/test_abandoned_comparisons.py`, and `test_comparison_is_skipped_only_if_all_its_requests_are_cancelled` in `tests/coordinator/test_many_checks.py`.
