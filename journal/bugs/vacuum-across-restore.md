# A `vacuum` that spanned a restore deleted the restored table's records and live files

**Found by** an independent test that held each request of `vacuum` at a proxy, and restored an older backup meanwhile.

**Symptom.** `vacuum` exited with 0. With any retention, the restored table had no record left and refused every job. With a retention of 0, it also lacked live files.

**Cause.** A plan is safe for every descendant of its snapshot. A restored table keeps its id, but is an ancestor. `prune_objects` also applied the old head to a new listing.

**Fix.** `DeltaLog.check_not_restored` requires the snapshot's last entry with its nonce, or a checkpoint that covers it. `TableStore.delete` calls it before each batch and each retry,
because a deletion waits through an outage, which is when operators restore.

| Caller | Check |
|---|---|
| `vacuum`: files, records, log truncation, stored objects | `check_not_restored` |
| A job's pruning, and a deletion's cleanup of stored inputs | The listing must have the chain's head |
| Checkpoints, which could put a later version into the restored log | The last entry must exist after the checkpoint is computed |
| A job's orphans | Unchanged: it already reads the head after its listing |
| `compact` | Unchanged: it deletes nothing, and checks the log before its commit |
| Log cleanup | Unchanged: a new listing supplies the checkpoint that covers the deleted entries |

**Still open.** A request that was sent before the restore and arrives after it takes effect; the proxy test shows it with the request that deletes the records. No check by the sender can follow it.
A precondition would have to be on another object, the log, which no store offers. One on the object's own ETag passes on S3, since a restored object has the same content.
A job's deletions are checked once, not before each retry. A restore also passes the check once later jobs have written a checkpoint beyond the snapshot's version.

**Cost.** Two reads for each `vacuum`, and for each batch of deleted files or records. One `stat` for each checkpoint.

**Tests.** `tests/table/test_restores.py`, with an `xfail` test for the request in flight.
