# Integer ids of JSON Lines, names with an underscore, and S3 without ETags

**Found by** an independent test of the clients.

| What happens | State |
|---|---|
| Each seekable read from an S3 service without ETags raised `TypeError` | Fixed. `obstore` refuses `if_match=None`, so the option is omitted |
| `{"id": 7}` reaches the stages as `"7"`, unlike the same row in Parquet | Open. A table that stores that column has it as text, so with the integer an unchanged pipeline would have a type conflict, or other rows. Not built |
| A directory's file `_b.jsonl` is skipped, as Spark and pyarrow do | Open. Its name cannot tell it from a writer's `_manifest.json` or a file that the user has set aside. Reading those would refuse an unchanged directory for its formats, or add inputs |

**Tests.** `test_object_of_a_service_without_etags_is_read_in_ranges`, and `tests/known_issues/test_manifest_values.py`.
