# Equal totals hid changes by other programs

**Found by** independent tests of the operator's tools and of derived outputs.

| Symptom | Cause | Fix |
|---|---|---|
| `verify` passed after a job had recorded that RESTORE or DELETE lost outputs, or error entries | The job lowered the totals, and `verify` ignored damaged inputs | It reports them, and inputs whose last commit is an error entry that the error table lacks |
| `verify` passed after RESTORE undid a replacement with as many rows | It compared only counts | If all else agrees and the live files differ from the index, it runs the job's comparison, `compare_files`, without staging |
| RESTORE and OPTIMIZE during an appending job stayed unnoticed | The job's next commit set `headrace.replacementCount` again | A commit that finds the property lower than the summary reconciles first |
| DELETE and INSERT of as many rows counted as current | The files look like those of an UPDATE | Reconciliation reads the log since the last finished job. Inputs in a file that another program appended are damaged |
| A restored error table with as many entries was not repaired | `progress` compared the number of entries | The summary also has a digest of their ids |
| `verify` failed a correct table after a checkpoint without JSON statistics | Missing statistics counted as 0 entries | The entries are counted in the files |
| `read_results` copied the rows that RESTORE brought back, if their replacement had no rows | A committed count of 0 meant "unknown" | Only entries that no bundle produced have an unknown count |

The first version counted every appended file. A second independent test reverted an INSERT and ran OPTIMIZE, after which a derived job replaced valid outputs by entries.
Now the log is followed back from the live files, and an appended file counts only if one of them may descend from it. A DELETE on a file that has merged inserted and
committed rows still counts as damage, because the log does not say which rows it took.

A DELETE and an INSERT in one commit leave the same files as an UPDATE, whose values are promised to stay. The commit's `commitInfo` tells them apart: it is an
overwrite, or a MERGE that updated no row. Such a commit also copies the other rows of its files, so `overwrites.py` sums digests of each input's rows in the
removed and the added files, and only an input whose values differ is damaged (`tests/table/test_changed_values.py`). If a vacuum has deleted the removed files,
every input in the added ones is damaged; a review of the journal found that they counted as intact (`tests/table/test_verification_limits.py`).

After log cleanup no engine can decide it. A DELETE, an INSERT and an OPTIMIZE leave the same checkpoint and the same rows as an UPDATE to those values and an OPTIMIZE.
Stored digests of the rows would show a change in both, but the first must be repaired and the second must stay.

**Cost.** A job reads the `input_id` column of the error table when it opens the table. A table of an earlier release that has
error entries joins its manifest with the index once more. After another program's commits, reconciliation and `verify`
read the recent log entries, and `verify` reads the index again.

**Tests.** `tests/table/test_hidden_damage.py`.
