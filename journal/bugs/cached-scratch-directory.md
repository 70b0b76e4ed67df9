# Executors shared a cached scratch directory

**Found by** an independent test of the Python client.

**Symptom.** A script had called its `functools.cache` function that returns a `TemporaryDirectory`. All executors then wrote to one file, and 296 of 299 rows had another input's value.

**Cause.** Cached results are sent with the job, and a `TemporaryDirectory` can be pickled.

**Failed attempt.** A result that holds one counted as unsendable, so each executor called the function itself. An independent test showed that the files and settings
which the script had put there were then silently lost. Nothing shows whether a directory is meant to be shared.

**Fix.** Sharing the directory and creating it again are each wrong for some script, so a cached result that holds an object of `tempfile` is refused. The message offers both meanings: cache its `.name`, or create it
in the constructor. The runner-up was to state in the manual that it is shared, which leaves the wrong rows silent.

**Test.** `test_cached_temporary_file_is_refused` in `tests/executor/test_seeding.py`.
