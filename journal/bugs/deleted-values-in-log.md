# A deleted input's values stayed in the log

**Found by** an independent test of the operator's tools, which searched every object of a table after `delete` and `vacuum --retention-hours 0`.

**Cause.** An add action has each column's minimum and maximum. Only log cleanup removed it, which follows every 300th commit.

**Fix.** `vacuum` writes a checkpoint at the version of the last deletion. Once that is older than the retention, it deletes all earlier entries and
checkpoints. Every file that ever had the input's rows was removed by that version, and a remove action has no statistics. To writers this looks like
log cleanup, which the commit protocol already handles. The deletion has reconciled the earlier entries, so no job needs them.

**Rejected.** Omitting the bounds would end file skipping, and leave those of existing tables. Editing old entries would change the times by which Delta
orders log cleanup and time travel. Deleting entries directly after their checkpoint could fail a reader of the latest version, so only a retention of zero does.

**Cost.** `vacuum` reads the log's entries, and writes one checkpoint after a deletion. Versions before it leave the history after the retention.

**Tests.** `tests/table/test_log_truncation.py`.

## Files that other programs derive from the log

After `DeltaTable.compact_logs`, a deleted value remained as a bound in `*.compacted.json`, and Spark's `.crc` files can list files too. Log cleanup
knows neither. Adding each name to the log's pattern would miss the next one, and any file whose deletion entry has expired. So `vacuum` deletes every
object of the log that is named after a version before the log's first. No reader can use such a file.
