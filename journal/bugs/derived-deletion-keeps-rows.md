# A derived table kept the rows of deleted inputs

**Found by** an independent test of the table commands.

**Symptom.** After two weekly runs, `headrace compact` on a `read_results` table, and a deletion in its source, the
derived job reported the deletion and left all rows. When the inputs returned, the table had their rows twice.

**Cause.** `OwnedTable.irrelevant_parts` held the parts of the sorted index without an input of the manifest, and
`plan_rewrites` always skipped them. A derived job deletes exactly the inputs that its manifest lacks, so the search found no file,
and the commit recorded the deletion without a rewrite.

**Fix.** The skipped parts are an argument of `plan_rewrites`, and only `TableCommitter` has them, for inputs of its manifest.

**Repair.** The index still counts the leftover rows, because no copy subtracted them. `mark_leftover_rows` compares, for
each input that was ever deleted, its rows in live files with those of its last outcome. It marks those with more as damaged, and
indexes their files again, because a later output hides earlier files from searches. The derived job then deletes or replaces them.
`Summary.has_checked_deletions` makes this happen once. An earlier release drops the field, so the check repeats after it.

An independent test of the upgrade found that `headrace delete` skipped this check, and so reported success while the rows stayed. It now runs it too.

**Not done.** A check of each deletion against the index: it would use the same search as the rewrites, and a wrong count
would block a takedown. A scan of `input_id` in all files is not needed for the repair.

**Cost.** A derived job's deletion searches all parts, as `headrace delete` does. The first derived job or deletion on a table of an earlier release reads the index up to twice more.

**Tests.** `tests/table/test_deleted_rows.py`, the first three.
