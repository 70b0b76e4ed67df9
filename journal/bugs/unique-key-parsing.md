# `unique_by` dropped inputs whose key was the text of NaN, and kept copies that pandas had written

**Found by** an independent test of [the previous fix](unique-key-text.md).

| Symptom | Cause | Fix |
|---|---|---|
| Beside a file with float keys, all `NaN` rows of a CSV file were one key, and all but one vanished | That text was not parsed | It is null, like NaN |
| `1.1` and `1.10` were one key because of a float that `filter` excludes | Key types were read before the filter | They are read from the selected rows |
| The same for the strings of a JSON Lines file that also has a float | The file typed its own strings | A file with such a string gives the key no type |
| `0.10000000000000001`, `-0.0` and the `0.1` of a float32 differed from their Parquet values | Only text with an exponent was parsed | All fractions are parsed, unless a file has decimals |
| `2026-01-01` differed from that midnight | The pattern needed a time | It is midnight, unless a file has dates |

**Not built.** Rounding all text to float32 would make `1700000000.1` and `1700000000.2` one key. Only the shortest text of a float32 stands for it.

**Cost.** A JSON Lines manifest is decoded once more for each column of `unique_by`.

**Tests.** The last three in `tests/sources/test_unique_keys.py`.
