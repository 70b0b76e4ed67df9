# A drain did not commit finished replacements

**Found by** an independent test of the upgrade procedure.

**How it showed.** After SIGTERM to the workers and a restart of the coordinator, finished replacements were computed again.

**Cause.** Replacements are held until their file is complete. Only the coordinator and the writing worker remember them, and their commit needs a worker to rewrite that file.

**Fix.** A worker that has had a held bundle asks before it exits. If another writer remains, it leaves at once. Otherwise the coordinator
commits all held outcomes, and the drained workers run the rewrite tasks, within the drain's 25 s.

**Rejected.** Committing at `AnnounceDrain`: no worker would remain for the rewrite, and that commit would block the drain's other bundles.

**Cost.** The last workers exit later, and each partly replaced file is rewritten once more. A rewrite that outlasts the drain is abandoned, as before.

**Not fixed.** A rewrite can take any time, and a drain must end in 25 s, so waiting cannot save it. The coordinator would have to save the held bundles. That was not built:
replay compares only committed rows, so the bundles of an old model could join those of a new one after an upgrade. Computing them again costs only time.

**Test.** `test_drain_of_the_last_worker_commits_the_held_replacements` in `tests/faults/test_rewrites.py`.
