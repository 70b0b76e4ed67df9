# Without `--state`, a cancellation was confirmed although nothing stored it

**Found by** an independent test of `bugs/unsaved-job-end.md`.

**How it showed.** `cancel` succeeded during an outage of the table. After a restart of the coordinator, the submitter's `wait()` ran the job.

**Cause.** The write to an absent `--state` counted as a saved copy.

**Fix.** The job stops at once, but its status and replies say that the cancellation is unsaved, and the write is repeated after any
storage error. `cancel` returns once that succeeds, and raises after 20 s. The submitting handle does not wait, since no other can submit the job again.

**Rejected.** Keeping the job "waiting" until the write succeeds would make a job with a wrong endpoint impossible to end, and would
keep a waiting submitter from seeing the cancellation.

**Cost.** Without `--state`, `headrace cancel` takes 20 s more and exits with 1 while the table cannot be written.

**Test.** `tests/faults/test_job_requests.py`.
