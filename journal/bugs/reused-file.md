# A generator that reuses a file gives the next stage other contents

**Found by** an independent test of the clients. It is now an assumption of the guarantees.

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

**Decision.** A row is a value, and a file that it names must not change. Refusing the second write when the file is opened would also refuse a retry that writes its file again.
