# Four small faults of the table commands

**Found by** independent tests of the table commands and of derived outputs, as leads. Each test below failed before its fix.

| Symptom | Cause | Fix |
|---|---|---|
| `"keep"` with the previous pipeline, after an interrupted `"reprocess"`, computed that pipeline's outputs again | `"keep"` never invalidated the stored bitmap of stale inputs | It is invalidated whenever the set of current revisions changes |
| `compact TABLE/_errors` committed merges and then called the table incomplete | The error table has the same format property as an output table | Every command refuses it by name |
| `verify` printed the password of an id | Its examples were not redacted | They are |
| `headrace run` did not say that a derived job had deleted inputs | Messages were printed only while a job ran | The summary has the final message |

**Not changed.** `verify` reads only the key columns. Decoding all others would read the whole table, and pages have no checksums that would show a changed value.

**Cost.** One more comparison of the manifest with the index in the first case.

**Tests.** `tests/cli/test_table_commands.py`, and the last in `tests/table/test_replacement.py`.
