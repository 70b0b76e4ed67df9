# Two jobs failed because of another job

**Found by** an independent test of several jobs.

**How it showed.** A job whose manifest had conflicting rows for one id was refused, but had already fenced another cluster's running
job. A job that waited for a resource failed when the only such worker, which served another job, restarted.

**Cause.** The audit of the ids ran after the table was opened. The timeout for a missing resource considered only the workers that
were connected at that instant.

**Fix.** Manifests of up to 100,000 inputs are audited first, and so are larger ones if the table exists and has another manifest. At first that also needed
an unfinished epoch, and an independent test of the core found that another cluster's queued job then failed. A worker of another job counts for good once it was seen after that timeout.

**Not fixed.** Replay needs workers that write under the job's epoch, so its refusal still fences. Nothing is lost: the fenced job resumes when it is
submitted again. Two prototypes ran on real processes, and neither was kept:

| Prototype | The other job is idle | It is committing; refusal after 2 s | Refusal after 120 s |
|---|---|---|---|
| The refused job commits an epoch for the previous owner | Resumes | Fails at its next commit, before that epoch | Fails |
| The fenced job also waits 20 s for such an epoch | Not run | Resumes; with another manifest it reports 67 of its outputs as skipped | Fails |

Replay lasts as long as the models take to load and run, and a fenced job cannot tell it from a newer job that has no workers. So no wait suffices, and each one delays the failure of
every job that is rightly fenced. A replay before the fence would race with the owner's rewrites and orphan collection, and would have to run again afterwards.

A large manifest for a new table is still audited while its inputs run, since otherwise all workers of every large first job would wait. Its refusal fails
a job that another cluster has queued for that table.

**Cost.** A small manifest is audited at every open, also when the table already has its progress. With a large one, a new job
reads the table's records once more.

**Tests.** `test_job_with_conflicting_ids_fences_no_other`, `test_refusal_of_a_large_manifest_fails_no_queued_job` and `test_refusal_of_a_large_manifest_fences_no_other_job` in `tests/coordinator/test_server.py`, and
`test_waiting_job_survives_a_restart_of_the_worker_that_serves_another_job` in `tests/coordinator/test_several_jobs.py`.
