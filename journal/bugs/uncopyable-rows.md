# A row with an `Enum` was never retried in place

**Found by** an independent test of the worker. A `map` failed in 1% of its calls, and every input of 2,000 rows got an entry if its rows had an `Enum` member or `()`.

**Cause.** A call is repeated with a copy of its row. A value that was the same object after the copy counted as uncopyable, like a generator, so each error
restarted the input. Every value that is pickled by name or interned is such an object: functions, classes, dtypes, time zones and compiled patterns.

**Fix.** The copy reports the values for which it has failed (`executor/failures/row_snapshot.py`). For the common ones among those, the snapshot has a state instead,
and the call is repeated only while that is unchanged: the offset of a read-only file, which is restored; the times and a checksum of a PyAV frame; and whether a lock is held.

**Cost.** A checksum per PyAV frame, within the allowance for copies.

**Limit.** A generator, a connection, or a file that the call has closed or may have written, cannot be restored. Repeating the call with it would give wrong rows:
a generator would lack the items that the failed call has taken. Such a value reaches only a fused stage, and its input starts again.
So does that of a `filter` or `flat_map` whose row cannot be pickled for its [second process](../stage-state.md). With PyAV frames and 5% of failed calls, inputs of 2,000 rows got entries.
Repeating such a call in the same process [has lost rows](recorded-then-failed.md).

**Tests.** `tests/executor/test_row_snapshot.py`, and `test_call_is_not_repeated_with_a_generator_that_it_has_consumed`.

## That fix gave wrong rows for closures

**Found by** an independent test of the fix. A `flat_map` yielded rows with `file.read`, or a lambda that calls it. A fused `map` read its record and then failed once. The repeated call read the next record, and 240 of 300 rows were wrong.

**Cause.** A value that does not pickle is copied by `copy.deepcopy`, which returns functions, built-in methods and classes themselves. They counted as copied. Inside a list or an object they always had.

**Fix.** Before that fallback, a snapshot visits the value's objects (`executor/state_checks/deep_copies.py`). A closure, a mutable default, a bound built-in method, a local class whose methods have such state, or an object without a reduction makes it uncopyable.

**Cost.** One more traversal of such values, within the allowance for copies. A transient error at a row with a closure restarts its input, even if the closure is harmless.

**Test.** `test_call_is_not_repeated_with_a_value_that_is_bound_to_a_file`

A later test found a file as the class attribute of a local class, which now prevents the repetition too. A call that reads through a descriptor or a global still gets the next record when it is repeated.
No copy can tell a descriptor from another integer. Restarting the input after every failed call would cure that, but a long input with frequent transient errors would then never end.

**Failed attempt for descriptors.** A snapshot recorded the offset of each integer in the row that was a read-only descriptor, and the call was repeated only if none had moved. The test of a regular file passed.
A pipe has no offset, so its repeated call still read the next record. And a call that seeks in a lookup file was no longer repeated if a label in its row equalled that file's descriptor. With a constant column,
each transient error would restart the input, depending on which descriptors the process has open. Seeking back instead would corrupt a buffered reader of that file. It was not kept.

**Globals.** One call does `record = FILE.read(8)`, and another `TRIES += 1` or `LOG.write(text)`. Both fail with a changed global, and only the first must not be repeated. What the call does with the value is not observable,
and [refusing the repetition after any change](filter-state.md) kept long inputs from finishing.
