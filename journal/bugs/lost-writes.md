# A restored backup or a live copy refused every job

**Found by** independent tests of the core and of the operator's tools. The copy with older records was a [known issue](copy-during-job.md).

| Symptom | Cause | Fix |
|---|---|---|
| After the store lost its last writes during a job, every job and deletion failed on a missing `.ids` object, while `verify` passed | The failing commit left its record. With its parent lost, that looked like a committed record whose parent was pruned | Recovery considers only chains whose records and archives all exist, which also opens the tables that have such a record. The failing commit deletes its record, so an emptied directory accepts a new table |
| A copy that followed the manual lacked both the old and the new records (10 of 23 slow copies) | A job pruned records between the listing and their copy | A job prunes only what no version in the log refers to. `vacuum`, which the manual excludes during a copy, prunes the rest |
| The same for the log of an idle table (by reading) | Cleanup deleted the version that was current until the checkpoint | It keeps every version that was current within the retention |
| A job succeeded although its commits were gone | The final check ignored a 404 and a fence | Its last steps find the final log entry with its nonce, the chain's objects and the generation's live files |
| A rollback during a record's write could leave a gap in the log (by reading) | The check ran beside that write, not after it | It follows the write. An entry that lands after a gap anyway is deleted by its writer |
| Records that are older than a log | The versions and pipelines of the later outcomes are unknown | See below |

`verify` now also runs the read-only steps of opening a table: constraints, tickets and later records.

## Commits without records

A writer continues from the newest complete chain, and trusts nothing that follows it. Reconciliation already marks each input as damaged whose number of rows differs. Equal numbers hid
replacements from the earlier prototype. The log's `replacementCount` tells whether a replacement is among the lost commits; if so, every input in a file that the index lacks is damaged.
Error entries in files after the last final commit get a version that matches no input. Nothing is deleted, so records that were only late cost a recomputation and no rows. Readers of the index
refuse the table until that writer has committed. A table without any complete chain stays refused.

## Rejected

- A check before the record's write. A store that restarts during that write passes it.
- Pruning by `vacuum` alone. A job that commits every second for a day would leave 86,400 records, which each takeover lists.
- Telling copied rows from new ones by the `ORIGIN` in a file's name. A merge has that of its first source only.

## Cost

A commit takes one more round trip and one more `stat`. Opening takes one more listing. `_headrace/` holds as many records as the log has entries: by default those of an hour plus up to 300.
A copy must take less than the log's retention for each of `_delta_log/` and `_headrace/`. A deleted error entry stays in old records until `vacuum`, as it does in the error table's files.

## Tests

`tests/table/test_lost_writes.py`. It rolls the store back before each write of a job, and combines the logs of each moment with the records of each other one.

## The error table's last commit

An independent test of the core rolled the store back at 70 random requests. Two jobs succeeded although the error table had lost its last commit, because the final check covered only the output's log.
It now checks the error table's log too, and publishes what that lacks. That costs one listing per job. Three other rollbacks came after the last check, which no check can exclude; the next job completed all 70 tables.
The file's last test shows it.
