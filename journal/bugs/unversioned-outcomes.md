# An input of a version 1 table that changes before a job lists it keeps its rows

**Found by** an independent test of upgrades. Release 477185e wrote two weekly manifests. Weeks after the upgrade, a manifest listed five changed clips of the first, and the job skipped them. It is open.

**Cause.** Format version 1 stored no input versions, so an outcome takes the version of the first manifest that lists it.

**Attempt.** With such outcomes stale, the clips were replaced, and so was every unchanged input: the test table committed 5 inputs instead of 1. An input whose object has been archived since would lose its rows to an error entry.
Applying that only after the first job has the same result for a table with weekly manifests, or one that a deletion has migrated. The table and the manifest row are all that a job has, and neither shows whether the row has changed.

**Remedy.** One job that lists all inputs before any changes records their versions. The changelog has that step.

**Test.** `test_input_that_changes_before_a_job_first_lists_it_is_stale` in `tests/table/test_migration.py`, expected to fail.

## Rows that another program deleted before the migration

The same test deleted one row of an input. `verify` reports the table, but no job replaces that input. Version 1 stored no row counts, so an input without its last row looks like any shorter output.
Only recomputing the whole table could find it. A gap in `row_index` could be found, and that is not built. See `test_input_that_lost_its_last_row_before_the_migration_is_stale`.
