# Replay refused an unchanged `read_results` pipeline

**Found by** an independent test of derived outputs.

**Symptom.** After an UPDATE of the source, or after a new input had added a key to a dict column, the derived job was refused.

**Cause.** Replay read committed inputs with the source's current values and schema, which differed from those of their first run.

**Fix.** An input in a file that an UPDATE has written is not sampled. The derived table records the epoch from which its source had the current
columns, and of earlier outputs only the floats are compared. Skipping those outputs entirely would let new weights pass.

A new top-level column does not count: an independent test showed that it let another classifier's labels pass.

**Cost.** After such a schema change, a model whose output is only text or integers is compared on newer outputs alone. An UPDATE that a
compaction has merged still needs one `"keep"`.

**Test.** `test_derived_pipeline_follows_its_source_but_refuses_new_weights` in `tests/end_to_end/test_replay.py`.
