# A job that `max_concurrency` limited kept idle workers from other jobs

**Found by** reading, in `several-jobs.md`.

**How it showed.** A job with `max_concurrency=1` and a higher priority held every worker, and other jobs got none.

**Cause.** A job's demand was its number of pending inputs.

**Fix.** If a stage is at its limit for 15 s, the demand becomes the workers for those calls, plus twice what the other stages use.
An async stage counts as limited if rows queue for it. Workers with a share move last. If the stage then falls below 90% of both its limit and
its earlier rate, the demand doubles. It is lowered again only 10 minutes after that, and only once the job has all its workers back.

An independent test slowed the service for 40 s. After its recovery the job kept one worker, because its rate was above the earlier one.
The demand now also doubles if the stage is no longer at its limit, or if an async stage becomes 25% faster.

**Measured.** Four local workers of two cores, stages that sleep, one run each. Rates are rows per 10 s.

| Limited stage | Workers kept | Rate afterwards | Its limit allows |
|---|---|---|---|
| 1 blocking call | 1 | 94 to 102 | 100 |
| 3 blocking calls | 2 | 284 to 304 | 300 |
| 8 async calls | 1 | 152 to 164 | 160 |
| 200 async calls behind a slower stage | 4 | unchanged | |

**Cost.** If the estimate is too low, as for an async stage that computes, the job is slower for 15 s per doubling. An outage of the stage
gives the job its workers back for 10 minutes.

**Test.** `test_job_that_max_concurrency_limits_leaves_idle_workers_to_others` in `tests/coordinator/test_several_jobs.py`.
