# Rewriting a table's files on the workers

## Problem

Only a table's first week scaled. With 20% of the inputs of a 4 GB table changed, 64 workers finished in
45 s and then waited 66 s while the coordinator copied files at 30 to 35 MB/s. It copied a file once per
commit that touched it, so the same change to a compacted table of 410 MB wrote 10 to 12 times its size.
A job's start and `read_outputs` (24 to 29 s) read every index entry ever written.

All tables here are generated, most by `benchmarks/table_rewrites.py` and `benchmarks/table_age.py`.

## Replacing rows

| Option | Result |
|---|---|
| The coordinator copies per commit (`52cf5c4`) | 10 to 12 times the table is written |
| Deletion vectors | 837 bytes instead of a copy of a 206 MB file, but the Arrow dataset of `deltalake` refuses such a table |
| Workers copy; inputs run in the order of their files, and a file's outcomes are committed together (chosen, `9cda8aa`) | 1.03 to 1.05 times, in 3 runs |

A bundle can hold inputs of several old files. Committing a part of it means copying it, so a commit
waits until such copies add at most a tenth (at first a fifth) to the bytes that it replaces. That keeps the total under
the target of 1.3 times.

On 32 workers of 2 cores and 50 GB, in single runs, where a bare copy extrapolates to about 81 s:

| Operation | Time | Written |
|---|---|---|
| 20% changed; the same after compaction | 108 s; 89 s | 1.05 times before compaction |
| All inputs again, with 76 s of model time | 101 s | 1.19 times |
| Compaction; deleting 10,000 inputs; widening | 84 s; 76 s; 91 s | |

## Where the time went

108 s and 101 s missed the target of 10% above the limit. We logged the start and end of each commit and
of each phase of each task, on 8 workers and 12.5 GB, where a bare copy takes 61 s and the models 76 s.

- No file was copied in the first 5 to 8 s. After compaction, the first commit then used 7 of 24 task
  slots for 12 s.
- Splitting bundles added 6% to the bytes of a change, and 14% to those of a reprocessing.
- In a reprocessing, 54% of the tasks' time went to reading ids, one request per row group, only to find
  that a file loses every row.

| Cumulative changes, single runs | 20% changed | After compaction | All again |
|---|---|---|---|
| `6b8fe3f` | 79.8 s | 72.0 s | 91.5 s |
| The index's row counts and the footer prove that a file is fully replaced (281 to 8 task-seconds); splits limited to 5% | 80.0 s | 71.2 s | 86.7 s |
| Copies start with the first held outcome; splits limited to 10%, and none near the end (`a2ae944`) | 68.6 s | | 82.4 s |

Fewer splits alone gained nothing for a change: copying then began only when the models had finished.
And bundles shrink near a job's end, so a split became affordable just before it became useless, and
cost a second commit of 3 to 8 s. A copy depends only on which inputs are stale, so it can be made
before their outcomes exist.

**At 50 GB the gain did not show.** A change took 188 s, and 185 s with `6b8fe3f` twenty minutes later,
beside a bare copy of 167 s. That store, on 16 machines of 2 cores, was half as fast as the one above.
The old code's first commit had 122 tasks for 96 slots, so it kept the store busy too. What remains in
both is 9 to 17 s before the first copy, and 6 to 7 s in which the commit checks that each of 1,900
files exists and writes its record. [Measurements at scale](#measurements-at-scale) has the timeline.

On one machine and 2 GB, the tasks' CPU time is about the same on 8 workers as on one for deletion
(8.1 and 8.4 s), and higher for widening (10.7 and 6.9 s). The rest of the lost speedup is the command's
start and the last tasks: nine files keep eight workers busy for half of the time. With 8 GB the median
speedups are 4.6 to 5.8. Smaller tasks would need smaller files, which cost every reader.

## Opening the table and the final commit

We repeated both on one shared machine, with 245,000 inputs of one small row in 1,900 files, 20% of them
changed, and MinIO behind the latency proxy. We expected a round trip of 4 ms to reproduce the cluster's
times. It did not: a job called its first stage after 1.9 to 2.0 s, and ended 1.5 to 2.3 s after its last
file. At 40 ms the times are close to the cluster's. That suggests slow replies from its store, whose
latency we did not measure. The committer's calls, 3 runs each, with simulated latency:

| Step | 4 ms | 40 ms |
|---|---|---|
| Load the log and claim the epoch | 0.3 to 0.7 s | 1.5 to 2.4 s |
| Compare the manifest, and commit the result | 0.4 s | 0.7 to 1.6 s |
| Locate a replay sample of 64 inputs | 0.4 to 0.6 s | 1.4 to 3.0 s |
| Group the replacements by file | 0.3 to 0.5 s | 1.1 to 1.6 s |
| Commit, without planning and copying | 1.1 and 1.5 s (2 runs) | 7.0 to 11.3 s |
| Check the table and delete orphan files | 0.2 s (2 runs) | 0.8 to 1.1 s |

Opening has no dominant step, so it is unchanged. Over 85% of the commit at 4 ms is one HEAD request per
file. The options for 1,900 files, alternating, 3 runs each:

| Existence check | 4 ms | 40 ms | Assessment |
|---|---|---|---|
| 16 concurrent requests | 0.8 to 1.4 s | 5.6 to 6.1 s | |
| 64 concurrent requests (chosen, `1a3a6fd`) | 0.4 to 0.6 s | 1.4 to 1.7 s | The requests need 0.6 to 0.8 s of CPU time, which limits further gains |
| One listing of the epoch's directory | 0.1 s | 0.2 s | Its time grows with the job's files, not the commit's, so long jobs would need both methods |
| None | | | A lost copy would replace a live file. Not built |

At 40 ms, six consecutive commits alternated between 16 and 64 requests. The first had about 2,300 files,
and each added 380 to the table. They took 7.0, 9.4 and 11.3 s with 16, and 3.7, 3.8 and 4.3 s with 64.
This was not repeated on a cluster.

## Keeping weeks apart

A job's files mixed the weeks of the inputs that it replaced. In a table of three weeks, a filter on one
opened 47% of the bytes after 20% had changed, and all of them after a reprocessing and compaction.

| Option | Assessment |
|---|---|
| A writer keeps one open file per week | Every segment would carry its input's origin, and memory would grow with the weeks. Not built |
| Order files by the columns that are constant in their statistics | A date is not constant within a week. Not built |
| Run inputs in the order of the epoch that first wrote them, and split the bundles at the boundaries (chosen) | It reuses the split. A file tag keeps that epoch through later copies, merges and replacements |

Each bundle that spans a boundary is written twice. A reprocessing whose weeks are each shorter than a
bundle's age therefore writes twice its rows.

## Two ways to copy a bundle

A writer removes conflicting inputs from its own bundle, although a commit can do that with a rewrite
task. We kept both. Speculation causes conflicts at the end of a job, and a task would make the commit
wait for a lease, possibly on the slow worker, and would load `pyarrow.compute` into the writer.

## Finding an input

The sorted index is derived from the archives of index entries, like a checkpoint. A new format would
have needed a migration, and a step in the commit protocol. With 1.04 billion inputs in the table, 40
million new ones had their first commit after 42 s, in at most 625 MiB (3 runs). `read_outputs` took
1.8 s there, and 1.7 s on 576,000 files.

To check later changes for a regression, we ran 40 million new inputs on a smaller table of 150 million,
alternately, on a shared machine:

| Commit | First commit | Coordinator's peak memory | `read_outputs` |
|---|---|---|---|
| `b96cbed` | 22.5, 19.4, 13.4 s | 400, 400, 435 MiB | 0.93, 1.45, 0.77 s |
| `fa77ae3` | 21.3, 25.3, 13.9 s | 369, 369, 431 MiB | 1.32, 1.26, 1.06 s |

The ranges overlap, although the median of `read_outputs` is 0.3 s higher. On a table of 50 million it
took 0.86 to 0.92 s before, and 0.75 to 1.27 s after.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Held outcomes can run again after a coordinator restart | With a restart every 12 s, a table of one 80 MB file never got a commit; `52cf5c4` committed about 70 inputs each time | Workers report held bundles again |
| pyarrow can write all pages | It needs 20 bytes per number of a whole row, which small budgets lack | Hand-written pages remain for very large rows |
| Rows of 2 million numbers are small enough for it | The writer retained 48 MB after such rows, beside a model that needed them | The limit is 262,144 numbers |
| A row that can be written can be copied | Decoding 25 million numbers did not fit in a worker of 512 MiB | Their pages are copied without decoding |
| A row group's uncompressed size bounds its decoded size | After OPTIMIZE, 20 KB of dictionary-encoded pages held 60 million numbers | Batches are sized by value counts and dictionary entries |
| The index's row counts are exact | An input that was deleted, or replaced by no rows, keeps the count of its old file | A count is used only if the input's last outcome has rows |
| A job with 100 rows needs its own file | Small jobs were never merged | The limit is 256 KiB |
| Page checksums protect the index | The footer has none. One flipped bit in it made pyarrow abort the process when the statistics were read | Key bounds have their own checksum. None of 6,030 flipped bits in an `.inputs` file gave a wrong result |

## Still open

- After another program's OPTIMIZE, the next job's start reads the whole index.
- Widening the column that holds very large rows, or declaring a schema for them, decodes them.

## Measurements at scale

All tables in this section are generated.

`python -m benchmarks.table_rewrites ROOT_URI --address HOST:PORT`, where an input has 100 rows of 512
floats. Real, one run each, on machines of 2 cores, with one MinIO machine per two workers. Each job's
manifest is in a new random order. A worker's memory peaked at 572 MB.

| Operation | 8 workers, 12.5 GB | 32 workers, 50 GB | Target |
|---|---|---|---|
| A bare copy of the table (`--copy-shard`) | 61 s | 167 s | |
| A scattered 20% of inputs changed | **Missed:** 69 s | **Missed:** 188 s | The bare copy + 10% |
| The same after compaction | | **Missed:** 195 s | The same |
| Compaction | 64 s | 158 s | |
| The job that creates the table; the models need 76 s | 79 s | 122 s, limited by the store | |
| All inputs processed again | 82 s | **Missed:** 145 s | The models or the store + 10% |

These jobs wrote 1.00 to 1.04 times the affected files; the target is 1.3. While it moves rows, a job is
about as fast as its reference. The misses are the time before and after that:

| 50 GB | Opening the table and searching its index | Moving rows | Final commit |
|---|---|---|---|
| 20% changed | 9 s | 169 s | 10 s |
| The same after compaction | 8 s | 180 s, the last 30 s with under a third of the tasks running | 7 s |
| All inputs processed again | 8 s | 129 s | 8 s |

These runs precede `1a3a6fd`. With it, a commit of thousands of files takes a median of 3.8 s instead of
9.4 s on one machine, at a simulated round trip of 40 ms ([journal](table-rewrites.md)).

Two more operations were measured as of `c45513e`, on a store that was twice as fast. Real, one run each:

| Operation | 32 workers, 50 GB |
|---|---|
| A bare copy of the table, extrapolated | About 81 s |
| Deleting 10,000 scattered inputs | 76 s |
| Widening a column | 91 s |

The same benchmark and `python -m benchmarks.table_age`, on one AMD EPYC virtual machine:

| Setting | Target | Result |
|---|---|---|
| 20% of a compacted table of 410 MB changed, 3 runs | 1.3 times the affected files are written | 1.03 to 1.05 times |
| 8 workers of one core against 1, on 8 GB in memory, 3 runs | 6 times as fast | **Missed:** deletion 5.8 (3.2 to 6.4), compaction 5.4 (4.2 to 5.5), widening 4.6 (4.4 to 6.1) |
| 40 million new inputs on a table of 1.04 billion with small rows, 3 runs | First commit in 60 s; coordinator under 2 GB | 42 s; at most 625 MiB. Commit latency is that of a new table |
| `read_outputs` of one input in that table | 10 s | 1.8 s |
| The same in 576,000 files | 2 s | 1.7 s |
| 40 million new inputs on a table of 150 million, at `fa77ae3`, 3 runs | As above | First commit in 14 to 25 s; at most 431 MiB; `read_outputs` in 1.1 to 1.3 s |

The tables of 1.04 billion inputs and of 576,000 files were measured before `b96cbed`.

Eight workers need 5 to 10 s for 8 GB. Of that, 0.4 to 1.1 s is the same for a table of any size, and cores
idle while the last files, of 1 s each, are copied.
