# A writer could not close while a part awaited its upload

**Found by** a test of stored parts, whose teardown hung in 2 of about 350 runs.

**Cause.** The uploader's thread waited for the parts of a whole attempt with `concurrent.futures.wait`. Closing the writer cancels the uploads that have not started, and that function
sees a cancellation only once a pool's thread takes the future, which never happens after a shutdown.

**Fix.** It waits for each future's own result, which a cancellation ends. It costs nothing.

**Test.** `test_wait_for_uploads_ends_if_one_is_cancelled_before_it_starts` in `tests/table/test_stored_parts.py`.
