# Void columns of format version 1

**Found by** an independent test of upgrades.

**Symptom.** Release 477185e declared a column that had held only None, or only empty lists, as `void`. After `compact` or `delete`,
`deltalake` and Polars could not read such a table. Replay, `read_outputs` and `read_results` raised `ValueError`.

**Cause.** Later releases store an unknown type as `string`. Copies got that type although no commit had changed the schema. And `conform_rows`
dropped a column of Arrow's null type before it cast to a schema that has it.

**Fix.** A copy has the null type wherever the table's schema says `void`, and then stores its Arrow schema, without which Polars reads integers.
`conform_rows` treats such a column as absent. A nested `void` field that gets its first type rewrites the files, which repairs earlier copies.

**Cost.** That rewrite, once, as in later format versions.

**Test.** `tests/table/test_void_columns.py`.
