# A generator that reuses a file gives the next stage other contents

**Found by** an independent test of the clients. It is open.

**Symptom.** A `flat_map` wrote each of 50 frames to one file, and yielded its path. A fused `map` read all 50 correctly. One with `max_concurrency` read 1 or 2 correctly, and the job succeeded.

**Cause.** A row holds the path as text. The generator resumes while its earlier rows wait in a block or a queue.

**Rejected**, without an attempt:

- Copying the file changes the path in the row, which a stage may store, and the copy is not on the next stage's worker.
- Suspending the generator until later stages have finished its row allows no batch of one input's rows, and never ends before an ordered stage.
- Failing the input if a named file changes refuses a generator that yields offsets in a shard to which it appends, or that deletes its source afterwards.

**Test.** `test_next_stage_reads_a_reused_file_as_it_was_at_the_yield` in `tests/known_issues/test_program_files.py`.
