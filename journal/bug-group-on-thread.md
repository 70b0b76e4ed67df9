# `flat_map_groups` committed partial inputs if another thread read its rows

**Found by** an independent test of the clients.

**Symptom.** With `yield from pool.imap(f, rows)`, inputs were committed with 69 to 98 of 100 rows, or the job hung.

**Cause.** Reading the iterator ends one output segment and begins the next. A row that the main thread wrote between the two was dropped.

**Fix.** `executor/groups.py` holds a lock during each read, including its wait for the next segment, and the chain holds it while it passes on
a yielded row. A segment is therefore open whenever a row is written. If the input fails, another thread sees the end of the iterator, and the
output is discarded: an exception would end a pool's thread, and leave the function waiting. A forked reader gets an error.

**Cost.** One lock per row read and per row yielded.

**Test.** `test_group_that_another_thread_reads_keeps_all_rows` in `tests/end_to_end/test_stage_values.py`.
