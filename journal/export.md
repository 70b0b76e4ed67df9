# Exports to other formats

## Problem

Embeddings are searched in Lance and trained on as WebDataset shards, but Headrace wrote only Delta. Each workaround failed:

| Workaround | Result |
|---|---|
| The Lance example | Copied the whole table and dropped the vector index each time (200,000 rows: copy 0.7 s, index 30 s) |
| Iceberg's `add_files` over the table's files | Equal rows, but scans failed after the next `compact` and `vacuum` |
| `pyarrow.dataset` on the table | 0 rows, because the files are under `_data` |
| A stage that writes shards | 4 of 4 tar files were truncated while the job succeeded |

## Options

1. **A sink per format.** It would repeat fencing, replacement, compaction and verification, which are most of `table/`. Not built.
2. **A job over `read_results`.** It decodes and pickles every row, and knows no deletions. Not built.
3. **Mirror the live files of one Delta version.** A version holds whole inputs, so a copy of it inherits exactly-once and atomic outputs. Chosen.
   Iceberg copies its files too, so that `vacuum` need keep none for it.

### Where the state is

| Option | Finding |
|---|---|
| In each format's own commit | Parquet and tar have none. A user's `cleanup_old_versions` after building an index deletes Lance's. Two Lance `Append` commits from one version both succeed, even with `max_retries=0` |
| A lock, or an epoch that fences the older export | A lock needs a clock. A fenced export must fail or fence back |
| A numbered record in the target, written with put-if-absent | Chosen |

Anyone who loads the last record first makes the target show it. Only then may the next be proposed, so a target shows
one of two known states, and anything else is a foreign write. That needs no history, and so lets index commits pass.

A copy's name has the only generation that can add it. Once that record exists, every other file of that generation is garbage
without a grace period, which erasure after a deletion needs. A receipt per copy lets the next export reuse a killed one's work. It is also how
a cluster returns its results, so the job is an ordinary one that writes no rows.

A delayed publisher must change nothing:

| Format | Reason |
|---|---|
| Parquet, WebDataset | A staged file can be moved only once. In a bucket the move is a copy, so one that is in flight can still land late; its export, or the next, deletes it |
| Iceberg | `vN.metadata.json` is put-if-absent. The hint is not, so its writer looks for a later record afterwards |
| Lance | `Update` always touches a fragment, so it conflicts with its twin. `Overwrite` without retries is a compare-and-swap. The files can return to an earlier set, so the record is checked after the dataset is opened |

## Wrong guesses

- **Any schema change may copy everything.** One new key then dropped all Lance indexes. A single `Merge` commit cannot replace it: Lance refuses
  one that removes a fragment or gives a column a new id. So the column is added as nulls first.
- **Erasing versions erases a deleted input.** Its vector and id stayed in the IVF, B-tree and bitmap indexes. `optimize_indices` left them in the scalar ones, and
  with unindexed rows it kept the removed fragment in the vector index, unless `retrain=True`. Uncommitted index directories, which Lance's cleanup keeps, had them too.
- **A byte copy carries its checksums along.** It does, but Arrow and PyIceberg do not check them by default, so a flipped bit reached the consumer.
- **`headrace.replacementCount` can signal a deletion.** It also counts replacements, after which running readers should continue. The log is gone after an hour, so a deletion now sets a `txn`.
- **The job's marker shows that the workers share the target.** It only compares them with the coordinator. A client with another disk submitted jobs without end.

## Speed

`benchmarks/export.py`, 10 GB, 4 cores, as a share of a bare copy's speed. The machine's load average was between 15 and 75, so
a difference of 0.2 between rows can be noise. The last column is from small experiments that isolate the change.

| Step | Lance | Parquet | Iceberg | By itself |
|---|---|---|---|---|
| First version | 0.55 | 0.78 | | |
| Arrow opens local files itself; 1 MiB of Lance buffer per column; the kernel copies bytes | 1.04 | | | 1.3 GB: reading 1.60 to 0.85 s, writing 0.74 to 0.47 s |
| Checksums are verified | | 0.61 | 0.64 | 3 GB: 1.8 to 3.3–3.7 s |
| The sync runs during that check | | 0.70 | 1.04 | 3 GB: 3.3–3.7 to 2.1–2.4 s |
| A second thread decodes ahead (1520641) | 0.79 | | | One changed file: 0.58 s before, 0.70 s after. Removed |
| Thrift's C decoder reads the page headers | 1.08 | 0.98 | 1.08 | In a profile, the headers had taken three times as long as the CRC |

Tar headers are built with numpy for many members at once, because `tarfile` holds the GIL for each, and the local copies run in threads.
Processes would import a script's `__main__` again, and a local cluster takes about 2 s to start, where an unchanged export takes 0.05 s.

## The threads do not scale

On 16 idle cores, 10 GB took 8 s as on four: 0.46 of a bare copy for Iceberg (2.95 to 5.84 s) and 0.74 for Parquet (6.1 to 11.5 s). Lance did not finish within the run's limit. In memory, 5 GB took 2.5 s against 0.3 s, so the disk is not the cause.
Three quarters of the samples that hold the GIL are in the reads of `check_page_checksums`. The guess was their allocations, but one reused buffer changed nothing (2.1 to 2.5 s against 1.9 to 2.3 s for 4 GB).
The cause was the number of GIL releases: with many threads, each costs tens of microseconds of serial time.

| Checking 4.1 GB in memory, 19,000 pages, on a loaded machine | 4 threads | 16 threads |
|---|---|---|
| Two reads and one CRC per page | 0.92–1.03 s | 1.60–1.84 s |
| One read per 4 MiB, one CRC per page | 0.79–0.81 s | 1.29–1.36 s |
| One read and one CRC per 4 MiB (chosen) | 0.83–0.84 s | 0.61–0.65 s |
| The first row in 16 forked processes | | 0.27–0.48 s |

| Converting 3 GB to Lance in memory, 16 loaded cores | Time |
|---|---|
| 32 threads | 4.4–5.0 s |
| Without the casts that change nothing | 3.2–3.8 s |
| And 8 threads; 4 threads | 2.1–2.5 s; 3.0–3.1 s |
| And 32 threads, of which 8 convert at once (chosen) | 1.9 s |
| 16 spawned processes, whose imports double the CPU time | 3.9–4.4 s |

| 10 GB on disk, 16 idle cores, three alternating runs | Before | After |
|---|---|---|
| Iceberg, of a bare copy's speed | 0.66, 0.73, 0.82 | 0.87, 1.19, 0.90 |
| Parquet, whose bare copy is the first write after the table's, and slow | 1.23, 1.89, 1.36 | 1.19, 1.96, 3.01 |
| Lance, with bare copies of 5 to 19 s | 0.73, 0.47, 0.87 | 1.08, 1.05, 0.64 |
| Lance's first export, six runs | 11.7–15.7 s | 7.9–14.0 s |

One changed file takes 0.25 to 1.3 s, which is 2 to 10% of the first export on 16 cores, against a target of 5%. One core converts a file and then syncs it, so that share grows as the first export
gets faster. Splitting a file among threads was not tried.

## Measurements of 10 GB

`python -m benchmarks.export DIRECTORY`: 10 GB of embeddings in 70 files, on a local disk and 4 cores of a shared, busy Xeon.
Medians and ranges of three runs. A bare copy uses the format's own library in a process per core, syncs its files and checks no checksum.

| Format | Bare copy | First export | Relative speed | After one file has changed | Unchanged |
|---|---|---|---|---|---|
| Lance | 14.8 s (14.5–15.3) | 13.7 s (13.3–19.1) | 1.08 | 0.65 s | 0.05 s |
| Iceberg | 7.7 s (7.3–7.7) | 7.2 s (7.0–7.5) | 1.08 | 0.21 s | 0.05 s |
| Parquet | 7.3 s (7.1–7.9) | 7.5 s (7.1–7.5) | 0.98 | 0.25 s | 0.04 s |

The speed of a local export stops growing at about four cores. On 16 idle cores, Iceberg took 7.8 to 8.0 s and Parquet 8.3 to 8.4 s, which is 0.46 and 0.74 of a bare copy's speed,
and a changed file took 6% of that.

WebDataset was timed only on 0.3 GB in 7 files, while tests used the same cores: 2.2 s (2.0–2.2), and 14.5 s (14.3–15.6) with `TarWriter`.
One core copies a file, so more cores do not speed up a change to one file. Buckets and clusters have not been timed.
