# The items of a resumed job of 477185e are computed once more

**Found by** an independent test of the upgrade.

**Symptom.** A `from_items` job that release 477185e had started resumed after the upgrade. The next run of the same script counted its inputs as changed, and replaced
their rows. The run after that skipped them. A job that had finished before the upgrade is not affected.

**Cause.** That release submitted no item versions, so the resumed job stores one constant version for all items.

**Not fixed.** Only the client computes versions, since the coordinator does not unpickle user objects. Storing none would keep the output of an item that changes before the next run.
Recomputing costs time once, and the rows are right.

**Test.** `test_items_stay_current_after_a_job_of_release_477185e_has_resumed` in `tests/known_issues/test_table_issues.py` is an expected failure.
