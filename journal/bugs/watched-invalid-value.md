# One value in a later manifest file failed a watching job

**Found by** an independent test of the clients.

**Symptom.** A new Parquet file had a timestamp beyond the year 9999, or text that is not UTF-8. The job failed, although an unreadable manifest is only a notice.

**Cause.** A poll read ids and versions. The values were first converted by the lease, whose errors fail the job.

**Fix.** A poll builds the records of the rows that it is about to append, and so does a run that starts after a takeover.

**Cost.** These rows are converted twice.

**Test.** `test_invalid_value_is_a_notice_until_it_is_corrected`.
