# A cancelled job or deletion went on committing

**Found by** independent tests that delayed single requests to the store.

**How it showed.** A cancelled `delete --address` opened the table seconds later, failed the next job, and deleted that job's
error entry. A cancelled job reported 0 commits and replaced outputs afterwards. Cancelling a job while it opened its table
failed the next one.

**Cause.** `stop` ended only the retries of failed requests. A slow request that succeeded led on to the commit, and the
coordinator ended the job after 3 s without asking what had been committed. A lock per table URI ordered the opens of
jobs, but not those of deletions, and not the prefetch of the log.

**Fix.** The write of a log entry is inside a `CommitGuard`, which refuses it once `stop` is set. `AbortRun` sets `stop`, waits
only for an entry that is being written, and takes the final counts from the table's records. A deletion whose entry was
written succeeds. If the store fails during that write, the job's message says that the commit may still take effect. The lock
is gone: a cancelled job is a predecessor of the next, and is refused once that has opened the table.

**Cost.** A cancellation waits for a log entry in flight, for at most the store's request timeout.

**Tests.** `test_stopped_job_commits_nothing` in `tests/table/test_job_order.py`, and
`test_cancelled_job_counts_the_commit_that_was_in_flight` in `tests/coordinator/test_job_order.py`.
