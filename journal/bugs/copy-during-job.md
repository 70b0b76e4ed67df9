# A copy made during a job named missing files

**Found by** an independent test of backups.

**Symptom.** A copy in the order of the keys has `_data/` before `_delta_log/`, so its log names files that it lacks. Readers failed. A job either
failed or reported that every input had an outcome.

**Cause.** Reconciliation compared the index with the log, and never with the stored objects.

**Fix.** When a job opens the table, it lists the newest epochs of both tables: those of the last job, and earlier ones up to 20,000 live files. It removes each live file that
the listing and `stat` both lack, and adds its nearest existing sources back, as RESTORE would. Reconciliation then marks the inputs as damaged.
It does so only if its manifest lists every input that would lose an outcome, and it has no `limit`. Otherwise it fails and names the file and an input.
A resumed job checks at its end, and removes nothing. An empty `_data/` is refused, and so is a source whose types have changed.

**Failed versions.**

| Version | Fault | Found by |
|---|---|---|
| Only remove files | If the missing file is a rewrite, the rows of earlier jobs go with it | A second independent test |
| Check only the last job's files | A copy that overlaps two jobs, or a job and a deletion, stayed unreadable | The same test |
| Only remove error files, and then add their whole sources back | The first lost the entries of earlier jobs, and the second restored replaced ones. Now only the missing entries of unlisted inputs are copied from the sources | A third independent test |
| Add the whole source of a deletion's copy back | The deleted input counted as an unlisted loss, so every job failed. Now the coordinator copies that source without the deleted inputs | An independent test of upgrades and backups |
| Any job or deletion removes them | A file that was missing only for a while, as during a restore, left the log. A job with only new inputs succeeded, and `vacuum` later deleted the file | A lead of that test |

**`vacuum` before the repair.** The same test suspected, and a new one confirmed, that `vacuum` deleted the source of a missing rewrite, and with it the
only copy of other jobs' rows or entries. It now deletes nothing while a live file of either table is missing in two successive snapshots. It already lists all
objects, so this costs one `stat` for each file that was committed after the listing.

**A log from before a deletion.** If `_headrace/` was copied after the deletion, reconciliation took the deleted rows for another program's and marked their
inputs as damaged. No manifest lists those, so the rows stayed. When the records are ahead of the log, the first job or deletion now deletes every input whose last
outcome in them is a deletion, in the commit that also holds the reconciliation. After a RESTORE the log still names the newest record, so that is left as it is.
The coordinator copies those files itself: a first version sent them to the workers before the run existed, and failed every such job.
Until that first writer, readers see the rows, as in any backup from before the deletion: they read only the log, which is the same in both.

**Records copied over older ones.** Two independent tests of that fix copied `_headrace/` over an earlier copy. The log's own record then still existed, so the later records were
not read and the rows stayed for good. The first writer now takes the deleted ids from the newest record that is proven to be committed, and otherwise continues from the log's record.
A record is proven by a child, or by a pruned parent. The last record of a deletion has neither in such a copy, and looks like that of a deletion that failed or was cancelled.
So a deletion writes an empty `.committed` object before it reports success. A deletion by an earlier release is repeated only if a later record follows it.

**Records of a later job.** A third independent test copied `_headrace/` after another job had added records and pruned none. The first job on the copy claimed that
job's epoch again, and failed with "another job has written". A writer now lists `_headrace/` before it claims an epoch, and skips those that have records.
The same test copied a `_last_checkpoint` that was newer than its listing of the log, and `deltalake` refused the copy. A writer now deletes such a hint.

**A newer sorted index.** An independent test of backups copied `_headrace/index/` after a later job, deletion and compaction. The copy reused that history's archive ids, so the newer part
stood for other archives: a deletion left its rows, and a job stored an input twice. A writer now also skips the epochs in the names of parts.

**A job and then a deletion.** The same test copied `_data/` before a job, and `_headrace/` after a following deletion. The deleted input counted as an unlisted loss of the missing file,
so every job failed. The inputs of deletions that are about to be repeated no longer count.

**Not repaired** at first ([later fix](lost-writes.md)). A copy whose `_headrace/` is older than its logs stayed refused, because the pipelines and versions of the newer rows are unknown. A prototype that continued from the newest
existing record repaired appended inputs. But it kept the rows of another input version and of another pipeline as current, and `verify` passed. Recomputing all inputs of the newer
files would also discard outputs whose records are only late or briefly unavailable.
Only `verify` finds a missing
file beyond the checked ones.

**Cost.** One listing of those epochs per table when a job starts, two of `_headrace/`, and a read of each hint. One more write per deletion. A job on a table that lacks other inputs' files now fails.

**Tests.** `tests/table/test_copies.py`.
