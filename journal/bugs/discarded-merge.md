# A discarded merge kept the rows of deleted inputs

**Found by** an independent test of takedowns.

**Symptom.** A job replaced an input while `compact` merged its file. `compact` succeeded. After a later `delete` and `vacuum --retention-hours 0`,
a file in `_data/00000000/` still had the deleted rows, for three days.

**Cause.** Compaction does not commit a merge whose source has left the log, and left that file to `vacuum`, which cannot tell it from one of a running compaction.

**Fix.** Compaction deletes such files after each commit, and also when a changed column type fails it, which a second independent test found. It costs one request for them.
Those of a compaction that is interrupted, fails otherwise or is paused for a day still remain.

**A regression.** The first version cleaned up after any error. An independent test showed that Ctrl-C just after a commit then deleted the committed file, because the log's state was half updated. Only a `TableError` does so now.

**Test.** `test_discarded_merge_leaves_no_file_with_deleted_rows` in `tests/table/test_compaction.py`.

## Replaced by the retention of `vacuum`

The three days stood in for fencing, which `headrace.vacuumCutoff` already gives: a compaction cannot commit a file that is older than that mark.
So `vacuum` now applies its own retention to uncommitted merges, and the compaction deletes nothing. That removed both ages and the cleanup that had
the regression. With a retention of 0, a running compaction loses the work since its last commit, at most a minute's.
