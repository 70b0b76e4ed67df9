# Executors shared a cached scratch directory

**Found by** an independent test of the Python client. It is open.

**Symptom.** A script had called its `functools.cache` function that returns a `TemporaryDirectory`. All executors then wrote to one file, and 296 of 299 rows had another input's value.

**Cause.** Cached results are sent with the job, and a `TemporaryDirectory` can be pickled.

**Failed attempt.** A result that holds one counted as unsendable, so each executor called the function itself. An independent test showed that the files and settings
which the script had put there were then silently lost. Nothing shows whether a directory is meant to be shared.

**Test.** `test_scratch_directory_that_the_script_has_cached_is_not_shared` in `tests/executor/test_seeding.py`, an expected failure.
