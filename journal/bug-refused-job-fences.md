# Two jobs failed because of another job

**Found by** an independent test of several jobs.

**How it showed.** A job whose manifest had conflicting rows for one id was refused, but had already fenced another cluster's running
job. A job that waited for a resource failed when the only such worker, which served another job, restarted.

**Cause.** The audit of the ids ran after the table was opened. The timeout for a missing resource considered only the workers that
were connected at that instant.

**Fix.** Manifests of up to 100,000 inputs are audited first. A worker of another job counts for good once it was seen after that timeout.

**Not fixed.** A larger manifest is audited while the job runs, and replay needs workers that write under the job's epoch. Both
refusals still fence. Nothing is lost: the fenced job resumes when it is submitted again.

**Cost.** A small manifest is audited at every open, also when the table already has its progress.

**Tests.** `test_job_with_conflicting_ids_fences_no_other` in `tests/coordinator/test_server.py`, and
`test_waiting_job_survives_a_restart_of_the_worker_that_serves_another_job` in `tests/coordinator/test_several_jobs.py`.
