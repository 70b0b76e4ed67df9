# A filter dropped a row that its own failed call had recorded

[One construction per process](../stage-state.md) has replaced the mechanism and the tests of this entry.

**Found by** independent tests of [stage state](filter-state.md).

**Symptom.** A filter added a key to a module's set, or assigned its previous key or frame there, and then called a service. With 1% of failed calls,
40 to 55 of 4,500 rows were missing, without an entry.

**Cause.** The call was repeated in the same process, and took its row for a duplicate. The only remedy was to restart the input, which keeps a long input from
finishing. So it applied only to containers that had never grown for a dropped row.

**Fix.** `executor/deferral.py` requeues that one row, and another executor decides it. An executor that could get the row back is replaced after its task.
The guard therefore suspects any variable that the failed call has changed, with three exceptions: a count or log, which the repeated call changes too; a count of
errors, which no successful call changes; and a cache, with which an earlier kept row is kept again. After four deferrals of one row, as in an outage, the attempt fails.

**Rejected.** Undoing the failed call's changes needs a copy of each container before each call. Deferring before an ordered stage can deadlock: the
producer waits for credit, while the ordered stage waits for the deferred row. The input starts again there, but only for a container that has grown. Restarting it for an assignment too
kept a filter that only notes its current row from finishing, in an independent test. A filter that assigns its previous key or frame before an ordered stage can thus still lose the row.

**Failed attempts for a limit per key**, which keeps 70 of 75 rows, as in a55ee90. Each was built, run once on two cores, and undone.

| After a failed call has changed a module's variable | Limit per key | Filters with only a count of calls |
|---|---|---|
| The input starts again | 75 rows, also before an ordered stage | With 1% of failed calls in inputs of 3,000 rows, the job failed. Before an ordered stage, it had not ended after 60 s |
| The row is deferred, without a repeated call | 75 rows, but still 70 before an ordered stage | A model with `resources` took 67 s instead of 19, and a job with 2% of invalid inputs 42 s instead of 4. An outage of 2 s got 1,225 calls instead of 179 |

**Cost.** Up to one executor start for each such error. The guard holds a copy of one row of up to 16 MiB, and passes it to the stage once more.

**Limit.** A count per key in a module includes the failed call, since it changes exactly as a count of calls does. A `flat_map` that records several keys in one call
and then fails loses those rows if its repetition gives others.

**Test.** `test_filter_that_drops_new_rows_and_fails_after_recording_one_loses_no_row` and the two tests after it in `tests/end_to_end/test_stage_processes.py`.
`tests/known_issues/test_module_state.py` shows the limit.
