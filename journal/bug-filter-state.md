# A deduplicating filter dropped the rows of an input that started again

**Found by** two independent tests of stage state.

**Symptom.** Inputs that failed once were committed with 1 of 8 or 5 of 20 rows, without an entry.

**Cause.** An input that started again went to a new instance only if a search had found a collection that grew, and if a repeated
call had not shown it to be a cache. The search missed class attributes, the globals of methods and state that is no collection. The
cache test took a set for a cache if its one row was a first frame, which the filter always keeps.

**Fix.** The search and the test are gone. No instance of a blocking `filter` or `flat_map` gets a row twice. Two instances of a
script's class share one class object, so each also has its own class attributes: see [bug-class-attributes.md](bug-class-attributes.md).
A stage whose first call loads its model counts as large, since a temporary instance would load a second one.

**Rejected.** Accepting a repeated row if the old instance keeps it: a limit per key then counts it twice, and drops a later row. One
instance that is always replaced: every control would make a deduplicator forget its keys.

Resetting every module variable that the stage modifies was wrong. An independent test of the fix showed that it emptied a lazily loaded set but
not the flag that guards it, so one transient error left 31 of 200 rows. A guard can be any object, so resetting flags too would not suffice.
Resetting only containers that one function searches and fills lost as many rows to a cache with a separate guard. The reset is gone.

**Cost.** One construction for each repeated call, restarted input and control, and for a large stage one more after a control. For a model
in a `filter`, each is a load. State in an imported module is not protected, as before.

**Test.** `tests/executor/test_instances.py`.
