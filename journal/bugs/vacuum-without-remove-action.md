# `vacuum` misjudged the files that the log does not name

**Found by** independent tests of the table commands and of the operator's tools, and a review of the journal.

A checkpoint drops a remove action after `delta.deletedFileRetentionDuration`. The file then looks like an uncommitted one.

| Symptom | Cause | Fix |
|---|---|---|
| A retention of 720 hours deleted a file seconds after its last use | Its modification time stood for its removal time | With a retention above the table's, `vacuum` records in `_headrace/last-use.json` when it first saw the file unused |
| A retention of 0 left deleted rows in a file of OPTIMIZE for ever, and in one of `compact` for three days | `DeltaTable.vacuum` knows only files with a remove action, and a merged file counted as uncommitted | A file that the index names has been committed. Any other `part-*.parquet` in the table's root goes after seven days, if it is newer than the table and has its key columns. Without those two conditions, a second test saw `vacuum` delete a user's manifest |
| A retention of 0 left deleted rows in the uncommitted files of a failed job | Only a job's final commit closed epochs | A deletion's commit is final, because the jobs that it has fenced never resume |
| A compaction that paused for days before its commit could commit a deleted file | Two clocks decided | `vacuum` first commits `headrace.vacuumCutoff`, a time of the store, which the compaction's compare-and-swap sees |
| `vacuum` failed if a job pruned a record meanwhile | It read one snapshot | It takes another |

**Rejected.** `DeltaTable.vacuum(full=True)` with a retention of 0 deletes the files of a running OPTIMIZE. Refusing a retention above the table's
would break scripts that pass one.

**Cost.** `vacuum` lists the whole table once instead of three listings, and reads the paths of the index if the log does not name some file. With a
retention above the table's, a file whose remove action no `vacuum` has seen stays for that retention from the first `vacuum` that sees it.

**Tests.** `tests/table/test_vacuum.py`.
