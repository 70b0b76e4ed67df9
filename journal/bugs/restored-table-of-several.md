# A job succeeded although one of its tables was a backup

**Found by** an independent test of the operator's tools. It restored `--state` and one of two tables from before the job's end.

**Cause.** The result in one table ended the job, and tables without a result were never examined.

**Fix.** Such a table must have the job's final commit, or a later job. Otherwise the results are deleted, and the job resumes.

**Cost.** A read of the log and records of each table that lacks the result.

**Test.** `test_success_in_one_table_counts_only_if_the_other_has_the_final_commit` in `tests/table/test_job_order.py`.

## Every table must hold the result

An independent test of the operator's tools found the same bug on real processes. The first fix accepted a table without the result if it had the job's final commit, or if a later job had opened it.
Neither proves that it has the rows: a backup can have that commit without its data files, and a later job can open a restored table.

Now a success counts only if every table holds it and is complete. Otherwise the results are deleted, and the job resumes. A complete table gets an end record instead, so later jobs do not wait for
a job that may never open it again. A cancellation in one table still ends the job.

**Cost.** If a coordinator dies between the writes of the results, and `--state` lacks the end too, the job opens its tables once more. It fails if a later job has committed to one of them, as a job
of one table without a result does.

**Test.** `test_success_counts_only_if_every_table_has_it` in `tests/table/test_job_order.py`. The first fix's test is now `test_success_in_one_table_does_not_count_for_another`.
