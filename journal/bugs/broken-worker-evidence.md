# One broken worker gave entries, or failed the job

**Found by** an independent test of the core, with healthy workers beside the broken one.

| How it showed | Cause | Fix |
|---|---|---|
| A worker whose executors get SIGKILL gave 1 to 5 valid inputs `ExecutorKilled` | Suspects ran alone on a worker without leases, which was the broken one, and both kills counted there | `KillHistory` prefers a worker that has not killed other inputs, and then one on which no kill of this input has counted. A worker is excluded once four inputs that it killed have been committed elsewhere |
| A machine that crashed and restarted in a loop gave a valid input `WorkerLost` | The restarted worker was always the idle one | A worker that has joined since the latest death isolates no input while an older one can |
| With `max_concurrency=1`, a broken worker failed the job | It kept the only share, so no probe ran elsewhere | After 5 s with an open circuit the share moves on, to at most four other workers, before the job may stop |
| A job whose only worker was broken failed, while a healthy one served another job | Probes knew only the job's own workers | Up to two workers are excluded for a while, so that the allocation gives the job others |
| A restart of 1 s of the only model worker failed a job that was waiting for it | The 30 s for an unserved stage ran while that worker served another job | They start when the last such worker leaves |

An attempt that names a host now returns to the coordinator if that host loses its share.

**Failed attempt.** At first the rule for new workers also applied to killed executors. The old worker then waited for the new one,
on which no kill had counted, and the new one for the old one.

**Cost.** A stage that is broken everywhere stops its job up to 20 s later under `max_concurrency`. Beside another job it takes up to two
exchanges of a worker, which drain that job's worker. An outage can move a share four times in 4 minutes, with one construction each.

**Tests.** `tests/coordinator/test_broken_workers.py`.
