# A recreated scratch directory showed a job's code to all users

**Found by** an independent test of the worker's guards: a cleaner deleted an idle worker's directory, and the next job's modules were readable by anyone.

**Cause.** `mkdir(parents=True)` gives the parents the default mode. The new directory also had no lock, so another worker could delete it as abandoned, a large stage could not be spooled, and in `/tmp` another user could have taken its name.

**Fix.** Before each run and each spooled stage, the worker creates the directory if needed, checks its owner, and sets its mode and lock. A run's directory is private too.

**Test.** `tests/worker/test_scratch.py`.
