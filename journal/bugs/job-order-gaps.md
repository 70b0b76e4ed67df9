# Gaps and regressions of the order of jobs

**Found by** independent tests of the change in `bugs/job-order.md`, of the core, of upgrades and of backups.

| How it showed | Cause | Fix |
|---|---|---|
| A job that was cancelled just after a takeover went on committing, and reported 0 commits | The new coordinator had not opened the table, so nothing fenced the old one | `fence_job` commits an epoch if the job owns the table. The counts are read afterwards |
| After a restart without `--state`, the jobs of waiting clients failed each other | They arrived in any order, and the first to arrive opened the table | Such a job is queued before those that name it as a predecessor, and waits 3 s for its own |
| A job failed because an earlier one of another cluster opened the table after its submission | Only ids of the same cluster were predecessors | Markers hold the time of the submission. It decides only if no writer came between the two submissions |
| A job undid a deletion from a restored backup | The deletion reused an epoch below the job's position | An unknown owner is a later writer at any epoch |
| A queued job of an earlier release undid a deletion | 477185e recorded no submission time, and a deletion of 52cf5c4 left no marker | Every writer with a newer marker is later than a job of 477185e. The newest record stands in for a missing marker |
| A restored job "succeeded" without its rows | The backup had the job's result, but an older log or `_data` | A success counts only if the log has reached its version and no recent file is missing |
| By reading: the same, once other commits had taken the restored log to that version | Only versions were compared | The result holds the nonce of that log entry |
| A succeeded job that was submitted again failed, if a compaction had preceded its result | The compaction's entry has another nonce | Only entries with an epoch are compared |
| After a restart without `--state`, a new job failed the jobs of waiting clients | It opened the table up to 0.5 s before they arrived | A new job waits for the coordinator's first 1.5 s, and is queued behind earlier submissions that arrive meanwhile. A client that returns later still loses. At first it did not, and an independent test found that an ended job whose resource was gone then blocked its table |
| A cancelled deletion had deleted its inputs, and did not say so | The cancellation ended the retries on the error table | Its message says so |
| `wait()` ran a job that was cancelled during an outage of its table, 100 jobs later | The result was written to the table only once | Each coordinator repeats that write while `--state` has the job |

**Rejected.** An object per submission in the table would order two clusters without clocks, but leaves a directory behind for
every refused job. The coordinators' clocks alone would let a fast clock undo a later job, so the markers' modification times,
which are on the store's clock, bound the error to about 2 s.

**Not fixed.** `tests/known_issues/test_job_lifecycle.py` has an expected failure for each of these. All need a restart without the saved jobs.

- A new job that has opened the table fails the job of a client that returns later.
- The order that a resubmission restores is not saved, so a second restart before the earlier job starts lets the new one fail it.
- A succeeded job that `wait()` submits again blocks its table while it gets no worker and another job runs, because its result is read only when it opens.

**Cost.** The cancellation of a recovered job reads the table and may add one log entry. During an outage it takes 3 s longer, or 20 s if
the store hangs. A coordinator makes one request per cancelled job when it starts. A job fails on a restored backup whose last
writer it does not know.

**Tests.** `tests/table/test_job_order.py`, `tests/coordinator/test_job_order.py`, and
`test_cancellation_of_a_recovered_job_fences_and_is_stored_again` in `tests/coordinator/test_server.py`.
