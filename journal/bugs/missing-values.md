# One missing or extreme value failed a job, or gave valid inputs entries

**Found by** independent tests of the connectors and of public reports. A property test that divides random rows among files and formats found the last two.

| Symptom | Cause | Fix |
|---|---|---|
| A JSON row without the key of `checksum_column` failed the job | The stage took it for a misspelled name | It is an ordinary error. The row gets an entry if others succeed, and the failure policy stops the job if none does |
| 9999-12-31 23:59:59 UTC in a Berlin column, or DuckDB's `infinity`, failed the job | `datetime` cannot hold it | It is a `numpy.datetime64`, as in `read_results`. So it is in an Arrow table of `from_items` |
| Missing text of a pandas frame made the column `double`, and the rows with text got entries | `to_dict` keeps NaN and NaT | They become None outside of float columns, after the id and the version have been computed |
| A `filter` on a field was refused if one file had no such object, or only objects without that field | The types of missing values were guessed from a list without structs | The types of the other files are tried first, and the filter's own paths give the struct if no file has one |
| A Parquet or CSV file that lacked a column refused the job, while the same rows as JSON Lines did not | Only JSON keys were resolved over all files | All names are. JSON integers are also floats if another file has those, as they are within one file |
| `filter=field("licensed")` was refused if pandas had written one file without a value | The result had the type float64 | A result without values selects no row |

**Kept.** A row or file without the id, the URI or `version_column` is refused, because a null version would hide every change. pandas stores integers with a missing value as floats, and 7.0 has another
version than 7. Stored versions must not change, so such a file still makes its inputs run again.

**Cost.** A misspelled `checksum_column` is reported after the policy's sample of up to 100 fetches, not after one. A column that is misspelled in only one file is null there. The rows of a pandas frame change
while their versions do not, so a stage that has stored "nan" as text differs from its table. A new version would avoid that, but would process these inputs again, and duplicate those whose id is their digest.

**Tests.** `tests/sources/test_row_division.py`, `test_time_beyond_the_range_of_datetime_fails_no_row` and `test_json_row_without_the_key_gets_an_error_entry`.
