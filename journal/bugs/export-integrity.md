# Exports lost a file, deleted those of another export, or could not be read

**Found by** an independent test of the operator's tools, and one of public bug reports and specifications.

| What happened | Cause | Fix |
|---|---|---|
| One failed copy ruined a Parquet or WebDataset export | S3 can report an error with the status 200, and Azure can answer `pending`. The staged file was deleted anyway | `move` deletes its source only once the destination has its size. A short destination beside its staged file is copied again |
| An export deleted the shards in `TARGET/dataset-shards/` | Garbage was matched by the prefix `data` | Only names directly in the format's directory count |
| Daft raised, or read only nulls, from an Iceberg export | The files had no field ids, which the specification requires | The next schema's ids follow from the published one, so they are known before the copy. They are written into each copy's footer, and the pages are still copied as bytes |
| An export succeeded on a truncated Lance file or Iceberg manifest | Nothing compared their sizes | Both are compared. A snapshot's summary has the sizes of its manifests |
| After a restore, a deletion left older versions with the deleted rows | The deletion id was a record number, which the restored table repeated | It is random |
| A rebuilt text index lost `max_token_length=None` and its stop words | Lance's `details` omits the words, and None was dropped | Both come from the index's statistics |
| After a rebuild, no Lance version had `headrace.version` | Lance's commit has no properties, and the export's own was erased | An empty commit follows. It touches every fragment, so a delayed one cannot label a later version |

**Cost.** One more request for each moved file. The first Iceberg export after the upgrade copies every file.

**Test.** `tests/export/test_integrity.py`.
