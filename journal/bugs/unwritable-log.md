# An unwritable worker log gave valid inputs entries

**Found by** an independent test of the worker, whose stdout was on a full disk or a closed pipe.

**Cause.** Lines above 100 per second go to the worker's own stream, and the error of that write was raised in the stage's `print`.
A subprocess inherited the worker's stdout, so it failed in the same way.

**Fix.** The error is ignored. A subprocess writes to a pipe that the executor copies to the log, as its stderr already did. A descriptor
that the stage has redirected is left alone, because the stage may read that file as soon as the subprocess ends.

**Cost.** One more thread in an executor that starts subprocesses. Lines are lost while the log is unwritable.

**Limit.** `os.system` and native code still write to the log themselves.

**Test.** `tests/end_to_end/test_unwritable_log.py`.
