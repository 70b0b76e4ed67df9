# No worker could join a job after `compact` and `vacuum`

**Found by** an independent test of the operator's tools.

**How it showed.** A watching job's files were compacted and deleted, and its worker was replaced. The new one was never admitted, and the job stayed at 20 of 60 inputs.

**Cause.** A check reads the stored rows from the files of the run's last bundles. They were gone, so each comparison counted as a loss and the check started again. Only a commit could change its sample.

**Fix.** If a comparison cannot read a file, the coordinator reads those inputs' rows through the table's index, which knows merged files, and compares again.
Counting the losses would have ended the stall too, but by admitting the worker unchecked.

**Cost.** One search of the index on the table's thread for each such sample.

**Test.** `test_workers_are_checked_after_the_recent_files_were_compacted_and_deleted` in `tests/faults/test_watched_samples.py`.
