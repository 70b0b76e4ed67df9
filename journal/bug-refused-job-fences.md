# Two jobs failed because of another job

**Found by** an independent test of several jobs.

**How it showed.** A job whose manifest had conflicting rows for one id was refused, but had already fenced another cluster's running
job. A job that waited for a resource failed when the only such worker, which served another job, restarted.

**Cause.** The audit of the ids ran after the table was opened. The timeout for a missing resource considered only the workers that
were connected at that instant.

**Fix.** Manifests of up to 100,000 inputs are audited first, and so are larger ones if the table has another job's unfinished epoch
and another manifest. A worker of another job counts for good once it was seen after that timeout.

**Not fixed.** Replay needs workers that write under the job's epoch, so its refusal
still fences. Nothing is lost: the fenced job resumes when it is submitted again. No code was tried. A replay before the
fence would race with the owner's rewrites and orphan collection, and would have to run again afterwards, also for every resumption of an interrupted job.

**Cost.** A small manifest is audited at every open, also when the table already has its progress. With a large one, a new job
reads the table's records once more.

**Tests.** `test_job_with_conflicting_ids_fences_no_other` and `test_refusal_of_a_large_manifest_fences_no_other_job` in `tests/coordinator/test_server.py`, and
`test_waiting_job_survives_a_restart_of_the_worker_that_serves_another_job` in `tests/coordinator/test_several_jobs.py`.
