# Nested manifest columns gave wrong rows or aborted the coordinator

**Found by** an independent test of the clients, with random Arrow types.

| Column | Symptom |
|---|---|
| A list view of nanoseconds, with rows that are not adjacent | 108 of 200 inputs also got the values of others |
| A map whose values have a field of the type null | The coordinator aborted, and again after each restart |
| Nanoseconds beside a list with such a field | The job failed with `ArrowIndexError` |

**Cause.** Rows and versions were computed by casting the whole column. Arrow's cast reads the offsets of a list view as those of a list, and gives a nested null array the length of the outermost one.

**Fix.** Only leaves are cast. Lists, maps and structs are built again from their flattened children. Versions are unchanged. The test's generator then found no difference in 1,089 columns.

**Test.** `tests/sources/test_nested_columns.py`.
