# One fault of a worker failed the job

**Found by** independent tests of the failure policy and of faults under load.

**How it showed.** One SIGABRT to an idle writer excluded the only worker, and the job failed. A worker with wrong credentials failed
the job at once while the only working one was restarting.

**Cause.** The first fault of a built-in stage was final, since such a stage has retried its errors itself. That does not hold for a
crash. The coordinator looked only at the workers that were connected at that instant.

**Fix.** A crash needs three in a row, as in the user's stages. A job does not fail for a stage without workers while one that left
without a fault is expected back, which is for 4 minutes.

**Cost.** If all workers are broken and one has left recently, the job shows the fault in its status and fails up to 4 minutes later.

**Tests.** `test_one_crash_of_an_idle_writer_does_not_fail_the_job` in `tests/end_to_end/test_executor_crashes.py`, and
`test_fault_of_one_worker_fails_no_job_while_another_restarts` in `tests/coordinator/test_rounds.py`.

**A regression of this fix,** which a second independent test found: a worker was still expected after it had returned and reported the
same fault, so the job failed minutes late. A return now ends the wait.
