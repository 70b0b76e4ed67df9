# A corrupt column name turned a column into nulls

**Found by** an independent test of `verify`.

**Symptom.** After one bit of a column's name had changed in a file's footer, readers returned nulls, `verify` passed, and `compact` stored the nulls.

**Cause.** Parquet has checksums only for pages, and a file may lack columns of the table.

**Fix.** A footer has each name in its schema and in each row group. Opening a file of Headrace compares the schema with the first row group, so `verify` reports the file
and rewrites refuse it. That takes no further read. Other programs still return nulls, and other changes to a footer that still decode are not detected.

**Test.** `test_corrupt_column_name_is_reported_and_never_rewritten` in `tests/table/test_hidden_damage.py`.
