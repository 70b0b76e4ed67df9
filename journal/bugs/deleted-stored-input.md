# A job wrote a deleted input back into the stored sample

**Found by** a review of the code, and shown by an independent test of the cluster.

**Symptom.** An input was deleted while a job's coordinator was paused or read the digests of its sample. `_headrace/replay.json` then had its id, URI and values again, and later jobs kept them.

**Cause.** The object is outside the commit protocol, so nothing fenced its write.

**Fix.** The coordinator looks the sample up in the table's newest index before and after each write, until nothing has to be removed. A deletion cleans the object before and
after its commit. Whichever of the two finishes last thus sees the other.

**Cost.** Four lookups of up to 48 ids for each job, each of which opens the log.

**Limit.** If the coordinator dies between such a write and its second lookup, the entry stays until the next job with an output, or a repeated deletion.

**Test.** `test_late_write_restores_no_stored_row_of_a_deleted_input` in `tests/end_to_end/test_replay.py`.
