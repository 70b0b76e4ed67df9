# The counts of a watching job did not add up

**Found by** a check of the promises.

**Symptom.** A table of several omitted a version that was superseded before its commit. After a takeover, `committed_count` exceeded `input_count`.

**Cause.** Only the job derived `skipped_count` from its other counts. A new run lists each id once, while the table counts every version that the job has committed.

**Fix.** Each table of a watching job derives `skipped_count` too, and `input_count` includes the job's earlier outcomes that the run's manifest lacks. It can still fall at a takeover, by skipped inputs and superseded versions.

**Tests.** `tests/faults/test_watching_counts.py`.
