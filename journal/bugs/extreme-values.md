# Values at the limits of their types

**Found by** independent tests of stored values, derived outputs and the table commands.

| Symptom | Cause | Fix |
|---|---|---|
| NaT was stored as null in a column with `nullable=False` | The check for None came before the conversion | Any value that converts to null, also an empty dict, is checked as None |
| `Decimal("0E+30")` stopped the job | The quantized value was validated, and the original was passed to Arrow | Arrow gets the quantized value |
| `9999-12-31 23:59:59-05:00` was stored, and failed its neighbors in `read_results` | It is in the year 10000 in UTC, which `to_pylist` refuses for the whole batch | The writer gives the input an entry. The reader returns a stored one as `numpy.datetime64` |
| `read_outputs` raised `ArrowInvalid` above 2 GiB in a column | `sort_by` concatenates a column's chunks | Above 128 MiB, the result is assembled from slices |

**Cost.** One more call for each stored decimal and `datetime`.

**Tests.** `tests/table/test_extreme_values.py`.
