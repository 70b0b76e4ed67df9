# Jobs waited for ever for each other's larger workers

**Found by** an independent test of the core.

**How it showed.** Two jobs of equal priority each had one oversized input left, which needed a worker of the other. All workers were idle.
A job also waited for a slightly larger worker that stayed with a job which lacked a resource.

**Cause.** An oversized input waits for a larger worker of another job, but the allocation knew nothing of that wait. It kept each worker
with its holder, and it treats budgets within a factor of 1.4 alike.

**Fix.** Of the jobs whose remaining inputs are all oversized, the first by priority and submission has precedence, also while its inputs run.
The others demand no worker while they wait. While the first one waits, it also gets the workers that the allocation leaves unused.

The first version gave precedence also to a job that lacked a resource, or whose larger worker a long job needed. An independent test showed
that it then starved the others. A job now has precedence only if the resulting allocation covers its stages and gives it a larger worker.
The same test then showed the deadlock again with a third, queued job, which got the larger worker in each trial but none in the end. If no job has precedence, the first trial now applies.

**Open.** A later, long job can then take a free larger worker for which two earlier jobs wait. Preferring the plain allocation in that case was undone:
an independent test showed that workers then moved in a cycle, and no job ended.

**Cost.** While one such job runs its inputs, the others wait, even if they need another worker.

**Tests.** `test_jobs_that_wait_for_the_larger_worker_of_each_other_get_it_in_turn`,
`test_oversized_job_that_cannot_run_delays_no_other` and `test_job_gets_a_slightly_larger_worker_that_another_job_cannot_use` in `tests/coordinator/test_several_jobs.py`.
