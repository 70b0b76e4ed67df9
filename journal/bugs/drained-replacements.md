# A drain did not commit finished replacements

**Found by** an independent test of the upgrade procedure.

**How it showed.** After SIGTERM to the workers and a restart of the coordinator, finished replacements were computed again.

**Cause.** Replacements are held until their file is complete. Only the coordinator and the writing worker remember them, and their commit needs a worker to rewrite that file.

**Fix.** A worker that has had a held bundle asks before it exits. If another writer remains, it leaves at once. Otherwise the coordinator
commits all held outcomes, and the drained workers run the rewrite tasks, within the drain's 25 s.

**Rejected.** Committing at `AnnounceDrain`: no worker would remain for the rewrite, and that commit would block the drain's other bundles.

**Cost.** The last workers exit later, and each partly replaced file is rewritten once more. A rewrite that outlasts the drain is abandoned, as before.

**Not fixed.** A rewrite can take any time, and a drain must end in 25 s, so waiting cannot save it.

An attempt saved the held bundles in the job's record whenever the run had no writer, and reported them to the next run with the same id.
All 50 held outputs then survived the drain and the restart, and the job succeeded. It was undone, because computing them again costs only time:

- If the table lacked their files, as a copy that is older than `--state` does, the job failed at its commit instead of computing them again.
- The record grows with the number of held inputs, without a bound, and each loss of the last writer can write it again.

A fix needs a check of each file when the table opens, and a separate object for the bundles. The restored bundles are held again, so the
expected failure in `tests/known_issues/test_job_lifecycle.py`, which demands their commit, would also need a commit at once.

**Test.** `test_drain_of_the_last_worker_commits_the_held_replacements` in `tests/faults/test_rewrites.py`.
