# `flat_map_groups` committed partial inputs if another thread read its rows

**Found by** an independent test of the clients.

**Symptom.** With `yield from pool.imap(f, rows)`, inputs were committed with 69 to 98 of 100 rows, or the job hung.

**Cause.** Reading the iterator ends one output segment and begins the next. A row that the main thread wrote between the two was dropped.

**Fix.** `executor/groups.py` holds a lock during each read, including its wait for the next segment, and the chain holds it while it passes on
a yielded row. A segment is therefore open whenever a row is written. If the input fails, another thread sees the end of the iterator, and the
output is discarded: an exception would end a pool's thread, and leave the function waiting. A forked reader gets an error.

**Earlier stages on that thread.** A read runs the fused stages before the group, so an SQLite connection of theirs raised, and valid inputs got entries.
A group whose code names threads is now not fused if an earlier stage names something that is bound to its thread.

| Other attempt | Result |
|---|---|
| Keep the stages fused, and divert the rows before such a group to its own pool | A job with two groups hung: the worker plans no split at that index |
| Match common names too, such as `signal` and `Pool` | An independent test found a job without threads that failed on rows which cannot be pickled |
| Never fuse a group that names threads | Rejected: rows that cannot be pickled, such as PyAV's frames, reach only a fused stage |

**Limit.** A stage whose library hides such an object still runs on the reading thread. The rows before a group that is not fused must be picklable.

**Cost.** One lock per row read and per row yielded.

**Test.** `test_group_that_another_thread_reads_keeps_all_rows` in `tests/end_to_end/test_stage_values.py`, and `test_group_threads.py`.
