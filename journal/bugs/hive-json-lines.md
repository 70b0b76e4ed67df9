# A Hive directory overwrote a column of a JSON Lines manifest

## Found

An independent test of the connectors stored `date` with a time in `date=2024-05-01/part.jsonl`, and stages got the
directory's value. It also saw `week=*/**` read Spark's `_SUCCESS`.

## Cause

Stored columns were looked up in the schema, which lacks the keys of JSON rows.

## Fix

Each row's own value wins, also as `version_column`. A row whose value differs from its directory's gets a new version,
so the next job repairs its output; other rows keep theirs. Globs skip Spark's metadata files and `_temporary`.

## Cost

One comparison per row and partition column.

## Tests

`tests/sources/test_manifest_layouts.py`
