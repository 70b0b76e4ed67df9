# A differing worker counted as alone after a restart of the whole deployment

**Found by** an independent test of the votes of a first job.

**How it showed.** Two workers had matched on their first rows, and a third that differed had not voted. All three got SIGTERM, and the coordinator restarted. The job succeeded with 6,881 to 7,924 wrong rows of 12,000.

**Cause.** The workers' admissions outlast a coordinator, but the election does not. The new coordinator knew only unmatched workers as rivals, and a draining worker that has matched runs no ballot.

**Fix.** The workers that register as matched, and those of the job's saved history that have not returned, count as rivals and as voters. While all matched workers drain, no election starts, since their commits will decide.

**Cost.** A first job's only worker that drains under a new coordinator loses its work if the job has had another worker.

**Test.** `test_new_coordinator_takes_no_worker_for_alone_beside_draining_ones_that_have_matched` in `tests/coordinator/test_first_commit.py`.
