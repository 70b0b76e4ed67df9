# A remove action spelled a path differently from its add action

**Found by** a review of the commit path.

**Symptom.** Another program committed `a+b.parquet`. After a deletion or a replacement, `deltalake` and Polars returned that file and
its copy. `verify` passed.

**Cause.** The log was read into decoded paths, and `build_remove_action` encoded them again by its own rules: `a%2Bb.parquet`.
Readers compare the strings. `DeltaLog` compared the decoded paths, so `verify` agreed with the writer.

**Fix.** Replacements, deletions, compaction and the error table copy `AddFile.path`. `DeltaLog` ignores a remove action with another
spelling, as readers do. So in a table that already has such an action, `verify` reports the repeated rows, and the next
job finds the file's inputs damaged and replaces those that it lists.

**Cost.** None.

**Tests.** `tests/table/test_deleted_rows.py`, the last two.
