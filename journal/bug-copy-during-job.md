# A copy made during a job named missing files

**Found by** an independent test of backups.

**Symptom.** A copy in the order of the keys has `_data/` before `_delta_log/`, so its log names files that it lacks. Readers failed. A job either
failed or reported that every input had an outcome.

**Cause.** Reconciliation compared the index with the log, and never with the stored objects.

**Fix.** When a job or a deletion opens the table, it lists the directories of the last job's epochs in both tables. It removes each live file that the listing
and `stat` both lack, in a commit that looks like another program's DELETE, so reconciliation marks the inputs as damaged. A resumed job does so at its end.
An empty `_data/` is refused instead, because an absent mount would otherwise empty the table.

The first version only removed files. A second independent test showed that this drops the rows of earlier jobs if the missing file is a rewrite of theirs. The commit now adds
the nearest existing source back, as RESTORE would, and the table is refused if there is none or if its types have changed.

**Not repaired.** Files of earlier jobs or of a compaction: dropping those unasked loses rows that the job's manifest may not list, and finding them lists the whole table.
A copy whose `_headrace/` is older than its logs stays refused, because the pipelines and versions of the newer rows are unknown. Both messages now name a remedy.

**Cost.** One listing of the previous job's files per table when a job starts.

**Tests.** `tests/table/test_copies.py`.
