# A new instance's success cleared a broken instance

[One construction per process](../stage-state.md) has replaced the mechanism and the tests of this entry.

**Found by** a rerun of an independent stress test, after `bugs/filter-state.md`'s fix had given each repeated input a new instance.

**How it showed.** An invalid input left a `flat_map` instance with an open session, so its later calls raised. In some runs, up to 43 of 67
valid inputs got an entry.

**Cause.** An error counts as harmless once a later call of its executor succeeds. That call now ran on another instance.

**Fix.** Each instance has its own history. A failure or crash counts only if both the process and the instance were healthy.
In a stage that may have only one instance, a control runs on the one that has failed, which is replaced afterwards.
Otherwise a block of invalid inputs would get one counted failure per round.

**Cost.** A cheap instance that is broken is not replaced. Each later input fails on it once, and then succeeds on a new one.

**Test.** `test_only_a_success_on_the_same_instance_shows_that_it_is_healthy` in `tests/executor/test_classification.py`.
