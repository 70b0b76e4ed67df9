# A deduplicating filter dropped the rows of an input that started again

[One construction per process](../stage-state.md) has replaced the mechanism and the tests of this entry.

**Found by** two independent tests of stage state.

**Symptom.** Inputs that failed once were committed with 1 of 8 or 5 of 20 rows, without an entry.

**Cause.** An input that started again went to a new instance only if a search had found a collection that grew, and if a repeated
call had not shown it to be a cache. The search missed class attributes, the globals of methods and state that is no collection. The
cache test took a set for a cache if its one row was a first frame, which the filter always keeps.

**Fix.** The search and the test are gone. No instance of a blocking `filter` or `flat_map` gets a row twice. Two instances of a
script's class share one class object, so each also has its own class attributes: see [bug-class-attributes.md](class-attributes.md).
A stage whose first call loads its model counts as large, since a temporary instance would load a second one.

**Rejected.** Accepting a repeated row if the old instance keeps it: a limit per key then counts it twice, and drops a later row. One
instance that is always replaced: every control would make a deduplicator forget its keys.

Resetting every module variable that the stage modifies was wrong. An independent test of the fix showed that it emptied a lazily loaded set but
not the flag that guards it, so one transient error left 31 of 200 rows. A guard can be any object, so resetting flags too would not suffice.
Resetting only containers that one function searches and fills lost as many rows to a cache with a separate guard. The reset is gone.

**State in a local module** needs a new process, which has both the data and its guard as imported. `executor/module_guard.py` describes the
variables that the stage can read by their identities, lengths and latest items. If they have changed since the first call, which may load a model, an
input that starts again makes the executor hand back its task and ask for a replacement. A call that is repeated in place fails its attempt if it gives no
row, and only its failed try has added to a container that has so far grown only with kept rows. A first version counted any change, and a second any
growth: an error counter, and in an independent test a cache, then kept long inputs from finishing at 1% of failed calls.
Importing the module a second time was rejected: the objects in rows would belong to other classes.

**State in an installed package** is described in the same way, for the variables that a function or class which the stage names modifies in its own module. Integers are left out: Pillow
sets one for a damaged image, which would replace the executor for each such input. Following calls further would find the caches of every library.

**Limit.** The description misses deeper modules of a package, state inside a library's object without a length, in a buffer above 1 MiB, and in all but the latest 32 items of a
container. For repeated calls, see [bug-recorded-then-failed.md](recorded-then-failed.md).

**Cost.** One construction for each repeated call, restarted input and control, and for a large stage one more after a control. For a model
in a `filter`, each is a load. With a module's counter in a decoder, a fused model that loads for 2 s and 2% of invalid inputs, one job took 18 s instead of 15.

**Test.** `tests/executor/test_instances.py` and `tests/end_to_end/test_stage_processes.py`.
