# A Lance export always failed, and two faults of exports at an upgrade

**Found by** independent tests of the clients and of upgrades.

| What happened | Cause | Fix |
|---|---|---|
| Lance panicked for a struct in a struct, beside a vector that most rows lack | Such batches are sliced, and Lance's writer mishandles the offset of a nested struct | Columns with a struct are copied first |
| A WebDataset export that ab58ba4 had left unfinished kept shards with undecodable members | Their receipts were reused | The version of the file format is in a receipt's key |
| The migration of a table to format version 4 erased the older versions of its exports | The marker of deletions has another form in that version, so it seemed to have changed | The old marker still counts while the table has had no deletion and its count of replacements is the same |

**Cost.** One copy of each batch's struct columns. An export that an earlier release left unfinished copies its files again. If the first jobs after the migration replace rows, the older versions
are still erased, since the earlier release may have deleted those rows.

**Tests.** The last three in `tests/export/test_readers.py`.
