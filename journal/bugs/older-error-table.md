# A copy whose error table was older kept the entry of a deleted input

**Found by** an independent test of live copies. `_errors/` was copied first, and the original then had two more writers. After the copy's first job, `verify` and `vacuum` succeeded,
and a deleted input's message was still in `_errors`. In other copies, `verify` failed after a successful job.

**Cause.** The error table is brought up to date from the records since the last snapshot, and was assumed to include all earlier ones. It so missed a deletion.
An input whose old entry it had failed to remove also got a second one, and their removal counted once.

**Fix.** If the ids of the entries differ from the committed digest, they are looked up in the index. Those whose last outcome is a deletion are deleted again by the next job or deletion,
and until then `vacuum` refuses the table. While the error table includes no record of the chain, a new entry replaces any other of its input.

**Cost.** A deletion and a `vacuum` read the id column of the error table, as does the first new entry after a snapshot.

**An entry of a previous version.** An input that changed and failed again within the gap kept its old entry, because entries have no version and the ids were equal. The summary now has the last record
that changed entries. An error table that is behind the value of the last snapshot has missed a pruned record. The next writer then makes all entries stale, since it cannot know which were replaced, and a job
processes their inputs once more. A publication would hide the gap, also that of a writer that is killed before its first commit, so it stores the missed record in a transaction.
A snapshot of an earlier release lacks the field, so its gaps stay undetected, and no upgrade repeats an input.

**Tests.** The three with `error_table_is_older`, and `test_entries_are_replaced_once_although_later_ones_have_been_published`, in `tests/table/test_verification_limits.py`.
