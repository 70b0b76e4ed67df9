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

- **Only a delayed publisher can do harm.** The job of a killed `export --address` ran later, and wrote the rows of a deleted input into the target as an unreferenced file. A copy now checks the
  generation before it writes its receipt, and deletes itself if that has a record. Otherwise it exists before the record, so the publisher's listing has it. A waiting client makes the same check: its job
  had stalled, because the other export had deleted the job's table.

## Memory

With rows of 64 MiB, a local export to Lance or WebDataset peaked at 1.6 GiB with 6 threads, and at 1.9 and 3.3 GiB with 32.

| Option | Result |
|---|---|
| Always copy on a `LocalCluster`, whose budget is enforced | 9.2–9.8 s against 3.5–4.1 s for 2 GB. It remains a choice |
| Admit files by five times their largest row group, within the default budget of a local run | Chosen. It is an estimate |

To check that estimate, 32 threads on two cores exported 12 inputs under a budget of 1,024 MiB. The figures are the peak growth of anonymous memory in MiB, from one run each.

| Rows | Lance | WebDataset | Parquet |
|---|---|---|---|
| 64 MiB of bytes | 808 | 715 | 223 |
| 32 MiB of random floats | 784 | 867 | 103 |
| 32 MiB of zeros | 777, now 513 | 987, now 659 | 103 |
| An image of 12 MiB as `int8` | **1,228**, now 980 | 982, now 621 | 103 |
| 1,000 columns of 128 floats | **1,167** | Did not finish in the time limit | 549 |

The estimate had used a row group's encoded size, and now counts at least 8 bytes per value. Adding 64 KiB per column gave 1,130 MiB for the last row, and was removed.
The probable cause there is that each waiting thread holds its file's footer, since a plain copy takes 549 MiB too. That was not isolated.

## One Lance version for a new column

Lance 15 accepts a `Merge` that marks each removed fragment as wholly deleted by a deletion file that does not exist, drops those fragments and keeps the indexes. Nothing documents that, and a release that kept
them would leave an unreadable version. `Overwrite` renumbers the fragments, which invalidates the indexes.

| Further option | Result |
|---|---|
| One `Merge` with a real deletion file | It still cannot give a column of nulls its first type, with either the same or a new field id. Its new fragments need ids, and pylance does not expose the highest one that was ever used |
| Detached commits, and one `Restore` of the last | One version with the right rows and indexes. But `Restore` conflicts with nothing: its twin committed too, with `max_retries=0`. A delayed export could bring back deleted rows |
| `Overwrite` with the old files under new field ids | Chosen for a dataset without indexes. It copies no file |

So only a dataset with an index still gets the version with a column of nulls.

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
gets faster. Decoding is 55% of a conversion to Lance. Three threads that decode whole row groups cut one file from 0.59–0.77 s to 0.34–0.42 s on three cores, so an export now uses them if cores would be idle.

| 10 GB, 16 idle cores, three alternating runs | Of a bare copy's speed | One file of about 60, beyond an unchanged export |
|---|---|---|
| Lance, before | 1.76, 0.85, 0.99 | 7.5%, 8.2%, 10.7% |
| Lance, with those threads | 1.50, 1.74, 0.91 | 3.9%, 4.9%, 2.8% |
| Iceberg, which copies bytes | 0.91, 0.93, 0.91 | 7.9%, 8.8%, 7.8% |
| Parquet, likewise | 1.01, 1.07, 1.42 | 9.1%, 3.3%, 4.6% |

One of 60 files is 1.7%, so the benchmark now writes at least 100. With 5 GB in 400 files on two cores of a busy machine, three runs that each change four files and 1.00% of the bytes gave:

| | Of a bare copy's speed | The change, beyond an unchanged export |
|---|---|---|
| Lance | 1.17, 1.06, 1.12 | 3.7%, 2.4%, 2.2% |
| Iceberg | 0.75, 0.80, 0.74 | 2.8%, 2.2%, 2.0% |
| Parquet | 0.74, 0.75, 0.75 | 2.1%, 2.0%, 1.9% |

A bare copy checks no checksum, which probably costs the quarter on two cores. This was not repeated with 10 GB on 16 cores, where the first export is faster and the share higher.
For one large file, the kernel's copy takes 0.07 s, and then the check 0.13 s beside a sync of 0.10 s. Overlapping all three could save a third, and was not built.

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
