# One file without a value refused a selection

**Found by** an independent test of the connectors. The same rows in one file were accepted.

| Symptom | Cause | Fix |
|---|---|---|
| `filter`, `columns` and `unique_by` refused a JSON Lines file that lacks an optional key in all rows, as Spark writes nulls | Names were resolved per file | A JSON file also has the keys of the other files |
| `isin`, `starts_with` and `&` failed for a key that is always null, and for a null partition | Arrow has no such kernels for its null type | The filter is evaluated with such a column as strings, integers, floats or booleans, whichever it accepts |

**Not built.** Taking the type from other files needs a pass over all of them first, and fails if none has a value.

**Cost.** The footer of each file of a manifest with a selection is read once more.

**Tests.** The last two in `tests/sources/test_selection.py`.

An independent test of the fix found that pandas stores such a column as float64, and that filters on times and lists were still refused. Any column of only nulls is now retyped, also to those. The columns without a type are tried alone first: retyping all at once lost the type of a struct beside them. A field of a missing struct stays refused.
