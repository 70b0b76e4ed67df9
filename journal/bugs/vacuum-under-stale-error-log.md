# `vacuum` deleted live error files if the listing of the error table's log ended early

**Found by** an independent test whose proxy omitted the continuation token from the listings of that log alone.

**Symptom.** `vacuum --retention-hours 0` exited with 0, and `verify` then failed on two missing error files.

**Cause.** The epochs that can add no error file came from the output table's chain. Every file of those epochs that the stale log did not name counted as uncommitted.

**Fix.** The chain knows its last record that changed error entries. If the error log lacks it (`ErrorTable.is_behind`), only the epochs before that of the log's own last record are closed.

**Rejected.** Applying that limit always, or to a log without a record id, keeps deleted entries: in a copy whose error log is older, the files of the lost commits would stay until the next error.
So the limit ends once a writer has accepted the loss (`missed_record_id`). A log without a record id is not a truncated one, unless that transaction has expired.

**Cost.** No request. While the error table is behind, its recent uncommitted files wait for the next `vacuum`.

**Tests.** `test_error_files_are_kept_if_the_listing_of_their_log_ends_early` and `test_deleted_error_entry_is_erased_from_a_file_that_an_older_log_lacks` in `tests/table/test_vacuum.py`.
