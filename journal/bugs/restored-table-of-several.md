# A job succeeded although one of its tables was a backup

**Found by** an independent test of the operator's tools. It restored `--state` and one of two tables from before the job's end.

**Cause.** The result in one table ended the job, and tables without a result were never examined.

**Fix.** Such a table must have the job's final commit, or a later job. Otherwise the results are deleted, and the job resumes.

**Cost.** A read of the log and records of each table that lacks the result.

**Test.** `test_success_in_one_table_counts_only_if_the_other_has_the_final_commit` in `tests/table/test_job_order.py`.
