# An interrupted deletion reached only the first of several tables

**Found** by an independent test of the operator's tools. After Ctrl-C, `headrace delete pipeline.py --address` said that the job continues, but the input stayed in
the second table.

**Cause.** The command submitted a table's job only after that of the previous table had ended. So that deletion also followed, and undid, jobs that were
submitted meanwhile.

**Fix.** `delete` and `compact` submit the jobs of all tables, and then wait. After Ctrl-C they name each table's job, or say that none was confirmed for it.

**Cost.** The jobs of the tables run at the same time.

**Test.** `test_interrupted_deletion_continues_in_every_table` in `tests/cli/test_several_tables.py`.
