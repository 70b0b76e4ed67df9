# After a restart, one job's unavailable table blocked all other jobs

**Found by** an independent test of store outages.

**Cause.** A worker that reported a run waited until every open job had opened its table, without a timeout.

**Fix.** After 30 s, by when it has finished its inputs, such a worker is released if a job on another table exists.

**Cost.** Its uncommitted inputs run again if a table takes longer than that to reopen while another job waits.

**Test.** `test_worker_leaves_a_job_whose_table_does_not_open_after_a_restart` in `tests/coordinator/test_several_jobs.py`.
