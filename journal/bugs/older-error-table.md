# A copy whose error table was older kept the entry of a deleted input

**Found by** an independent test of live copies. `_errors/` was copied first, and the original then had two more writers. After the copy's first job, `verify` and `vacuum` succeeded,
and a deleted input's message was still in `_errors`. In other copies, `verify` failed after a successful job.

**Cause.** The error table is brought up to date from the records since the last snapshot, and was assumed to include all earlier ones. It so missed a deletion.
An input whose old entry it had failed to remove also got a second one, and their removal counted once.

**Fix.** If the ids of the entries differ from the committed digest, they are looked up in the index. Those whose last outcome is a deletion are deleted again by the next job or deletion,
and until then `vacuum` refuses the table. While the error table includes no record of the chain, a new entry replaces any other of its input.

**Cost.** A deletion and a `vacuum` read the id column of the error table, as does the first new entry after a snapshot.

**What stays open.** An input that changed and failed again within the gap keeps the previous version's entry, because entries have no version. A fix needs the id of the last record
that changed entries in the summary, and must stay detectable after the next publication. It was not attempted.

**Tests.** The three with `error_table_is_older` in `tests/table/test_verification_limits.py`.
