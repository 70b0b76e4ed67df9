# The records of a stage that several tables share

A review compared each table of a combined job with its pipeline alone, in histories where the tables' records of a shared stage differ.
The coordinator and the workers had merged those records into one value per file. The first three rows were reproduced on real processes,
and the fourth on the state machine.

| History | Result | Cause | Fix |
|---|---|---|---|
| A finished table is combined with a new one, under new weights. The coordinator restarts, and `read_files` lists one more file | The finished table got a row from the new weights, and recorded them | What the job had committed to any table counted as accepted, without a comparison with the others | A value that contradicts another record passes the usual comparison at its first report |
| A file of labels is volatile for one table, and changes between two manifests | That table refused the job, because it replayed the earlier manifest's inputs | Only a file that was volatile for all tables was reported with its stamp | The worker reports such a file as both kinds, with its absolute path |
| An input changes with its sidecar, and only one table replaces it | The other table refused the sidecar, depending on the order of the tables | The first table's replay opened a file that differed from the merged record, which marks it as shared | A file has changed only if no table has recorded its content |
| One worker has an old copy of a file that is volatile for one table | It outvoted the majority for the other table | The record of the volatile file was the reference for the vote | Only a table that compares all of an observation can be its reference |

Comparing the job's own values when the run opens would be simpler. But a table stores no path of a call's file, so the coordinator could
not tell then whether that file is volatile for the other table.

**Tests.** `tests/coordinator/test_branch_checks.py` and `tests/end_to_end/test_combined_tables.py`.
