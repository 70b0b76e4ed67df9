# A generator that reuses a file gives the next stage other contents

**Found by** an independent test of the clients.

**Symptom.** A `flat_map` wrote each of 50 frames to one file, and yielded its path. A fused `map` read all 50 correctly. One with `max_concurrency` read 1 or 2 correctly, and the job succeeded.

**Cause.** A row holds the path as text. The generator resumes while its earlier rows wait in a block or a queue.

**Failed attempt.** The executor kept a sampled checksum of each new file whose absolute path a `flat_map` passed to a queue. It failed the input if
a later row named that file, its earlier bytes had changed, and the executor did not have it open. Each program ran once on a local cluster, with 20 rows
and a last stage with `max_concurrency=1`:

| Program | Correct rows without the check | With it |
|---|---|---|
| Overwrites one file per input | 1 | None committed |
| The same, with a fused `filter` after it | 1 | 1 |
| The same, as an async generator | 1 | 2 |
| Overwrites one file for 20 inputs | 2 | 2 |
| Writes one file per row, or appends to a shard | 20 | 20 |
| Adds to a ZIP file or a SQLite database | 20 | None committed |
| Overwrites one file that no later stage reads | 20 | None committed |

It stopped one of four faulty programs and three of five correct ones, and was undone. The producer cannot know whether a later stage reads the changed bytes.
Checking after fused stages too would also stop a program that reads the file there and keeps the column.

**Rejected**, without an attempt:

- Copying the file changes the path in the row, which a stage may store, and the copy is not on the next stage's worker.
- Suspending the generator until later stages have finished its row allows no batch of one input's rows, and never ends before an ordered stage.

**Fix for Python code.** The attempt lacked two facts: whether the file was truncated, and whether anything reads it later. An audit hook has both (`executor/state_checks/reused_files.py`).
If a row leaves for a queue with the path of a truncated file, whose sampled checksum differs from that at an earlier row, the executor leaves a marker in the run's directory. A retry of the same input does not count.
A later stage that opens a marked file fails the job. That stops all four faulty programs above, and accepts one file per row, appending, updates in place as by SQLite, and a file that nothing reads.

The engine also made a fused program wrong: in a retry it ran a generator ahead, to be able to repeat its call. It no longer holds a row that names a file which the stage has just written.

**Cost.** One more audit hook in executors with a user's code, one `access` per open for reading, and up to 32 KiB read per written file that a row names.

**Fix for subprocesses and native code.** `ffmpeg -y` and `cv2.imwrite` raise no audit event, but the gate suspends their opens. The supervisor adds each truncated path to a set of 31 slots in the
executor's status cell, which the executor consults for the text values of its rows. It also checks each gated read against the markers (`worker/observation/reused_file_monitor.py`), and `fetch` checks each local path.
Deciding by content instead cannot work: two JPEG frames share a longer prefix than two states of a SQLite database. The cost is one `access` per gated open, and a CRC per text value once an executor has truncated any file.

**Further forms,** which an independent test of the worker found: 36 to 39 of 40 rows were wrong. The check now also runs after a `map_batches` call, reads the first item of a list, the first 8 values of a dict and a `file:///` URI,
and adds 16 KiB from the middle of the file to the checksum, since frames with black bars have equal ends. An executor that has truncated no file pays nothing. In one that has, a queued row of four values
takes 1.6 instead of 1.0 µs, or 3.5 µs with a list and a dict, and a batch 0.6 µs per text value.

These forms stay open, without an attempt:

| Form | Reason |
|---|---|
| The row names only the directory | Any overwritten file below it would count, such as a progress file beside one output per row |
| `seek(0)` and `truncate()` on an open file | No audit event or gated call occurs, and the content alone looks like an update in place |
| A subprocess writes many files per row | They evict each other from the 31 slots, and any fixed size has such a limit |
| A change outside the samples, or a path deeper in a value | The check would read each whole file again, or walk each value of each row |

Fusion is no protection: the planner may divert the rows of a fused stage at any time, so such a program stops in some runs and not in others. Keeping each row that names a written file in its executor
would serialize the correct programs that write one file per row.

**Limit.** Without the gate, a truncation and an update in place by a subprocess leave the same inode, size and times, so only Python's opens count. A rename onto the path is accepted, since careful programs fill a cache that way. The marker is on one worker.
Rows that were committed before the job stopped may be wrong.

**Tests.** `test_reused_files.py` in `tests/executor` and `tests/end_to_end`, and `tests/known_issues/test_program_files.py` for the limit.
