# Replay refused an unchanged `read_results` pipeline

**Found by** an independent test of derived outputs.

**Symptom.** After an UPDATE of the source, or after a new input had added a key to a dict column, the derived job was refused.

**Cause.** Replay read committed inputs with the source's current values and schema, which differed from those of their first run.

**Fix.** An input in a file that an UPDATE has written is not sampled. The derived table records each schema of its source, with the
first epoch that read it. A replayed input is read with the schema of its stored output: later columns and fields are dropped, and widened types are
narrowed again. Its rows are then compared like any others.

**Wrong first fix.** Of outputs from before a schema change, only the floats were compared. An independent test showed that another classifier's
text labels then passed, which a55ee90 refused.

**A regression.** After a compaction, a value such as 1.5 could not be narrowed to the oldest schema's integers, which failed an unchanged job. Such a column now keeps its type.

**Cost.** One schema in `_headrace/replay.json` for each change. An output without rows or in a merged file has no known epoch; an independent
test showed that guessing one refused an unchanged pipeline. It runs with the oldest schema and then with the newest, and what differs between them is not compared. An UPDATE that a compaction has merged still needs one `"keep"`.

**Test.** `test_derived_pipeline_follows_its_source_but_refuses_new_weights` and `test_widened_source_column_hides_no_change_of_labels` in
`tests/end_to_end/test_replay.py`.
