# Deleted data survived `vacuum`

**Found by** independent tests of the operator's tools, and a review of the journal.

| Symptom | Cause | Fix |
|---|---|---|
| The error entry of a killed and repeated deletion stayed in a record | Only the deletion's own commit pruned records | `vacuum` prunes them. It also publishes a committed deletion to the error table, so none needs repeating |
| A message stayed in the log of `_errors` after OPTIMIZE | Only the output's log was truncated | So is that log, before any removal of a file: an input can be deleted long after its entry was replaced |
| Objects of `store_files` stayed after a restore | The restore lowered the generation, and higher ones were skipped as a new job's | `vacuum` raises the generation above those that it has listed, checks for a job again, and repeats |
| They also stayed after a watching job was cancelled | Only a final commit counted as the end of a job | `vacuum` fences a job whose cancellation is stored |
| `vacuum` and `verify` succeeded on a copy whose log predates a deletion | Only writers read later records | Both fail until a writer has repeated the deletion. `vacuum` cannot do that itself without fencing a job |

**Cost.** `vacuum` loads the table once more, and lists later records. Versions of the error table before a removal end with the retention.

**Tests.** `tests/table/test_erasure.py` and `tests/end_to_end/test_stored_file_deletion.py`.

## Still open

| What stays | Why |
|---|---|
| Deleted rows, for Delta readers of such a copy | Its log and files equal those of a backup from before the deletion, and they read nothing else |
| Objects stored under another table URI, or by 187154c | A moved table equals a copy whose original still names them, and the old names are shared by all tables. [Deleting them](stored-files-remain.md) left committed rows without their objects |
| Deleted ids, in the index and in shard indexes | Derived tables and copies repeat deletions from these ids. See below |

**Attempt to erase a deleted id.** A prototype took over the table after a vacuum, wrote all archives again with a placeholder for the id, committed them and pruned the old ones.
No object of the table had the id any more, and `verify` passed. But the id is the only record of the deletion:

| Reader | With the id | After its erasure |
|---|---|---|
| The listing of `read_results` | Withdraws the input, so a derived table deletes its rows | Withdraws only the placeholder, so the derived rows would stay for ever |
| The first job on a copy whose log predates the deletion | Deletes the rows | Keeps them, and `verify` reports them as another program's |

That would keep a deleted input's values to erase its id, and a table cannot know when its last derived table has run. A digest in place of the id would serve both readers,
but it changes the table format, and an id that a reader can test can also be [guessed](guessable-digests.md).
