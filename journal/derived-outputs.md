# Chained jobs, stored files, skipped frames and declared schemas

## Problem

A second job could not read the first one's table, thumbnails had nowhere to go, a model saw every frame of a static shot,
and vectors of two lengths could share a column. The times below are from five cores of a shared machine.

## `read_results`

The coordinator lists one reference per input, and an ordinary `flat_map` reads the rows.

| Question | Options | Chosen |
|---|---|---|
| Where an input's rows are | Reading `input_id` of every file in the coordinator takes one request per row group: millions for a week's table. The sorted index has no ids and no earlier versions | The index entries. They are only appended to, so a count of them pins a snapshot. The worker finds the rows within a file |
| When an input has changed | The path of its live file changes with each compaction. The source's input version misses a reprocessing | The names of the files with which it was committed |
| What happens to a deleted input | An output without rows needs no new code, but counts a failed input as committed | The job deletes its outcome before the final commit, on the workers |
| How rows leave the stage | A dict per row costs several times the 1.8 µs that decoding 384 floats does | Columns, as from `map_batches` |

pyarrow can decode a row group only from its start, so everything depends on reading in stored order. Index entries list ids
by position, and files hold them in the order of completion. Each entry now also has their ranks.

| Version | 5,000 inputs of 120 rows | 300,000 inputs of one row |
|---|---|---|
| One cursor | 4,057 inputs in 12 s | 546 inputs in 12 s |
| Five cursors | 3.8 s | 257,000 inputs in 12 s |
| A single row as a dict, and Arrow's own file for local paths | | 10.3 s |
| Sorted hashes instead of a dict per row group | | 8.1 s |

The first version looked fine in a serial loop. But leases alternate between four stripes of the manifest, so almost every
input decoded a row group, and the low rate kept the leases small. Reading local files through Python held the stage at 0.68
of a bare scan; with Arrow's file it reached 0.86.

A one-row input is now looked up by id in the batches that are already decoded. That took the stage from 4.5 s (4.1 to 5.7) to
1.3 s (1.2 to 1.6) for 300,000 inputs, beside a scan of 0.7 s. The rest is one generator and one dict per input.

A worker gives adjacent inputs to different executors, each of which decodes their row group. Two runs each, on busy cores:

| Option | Reads of each byte: one row; 120 rows per input | Job, s |
|---|---|---|
| **Row groups of 8 MiB** | 4.3, 5.1; 2.0, 3.0 | 7.6, 7.7; 4.5, 10.3 |
| One executor | 1.4, 1.4; 1.0, 1.0 | 12.5, 14.3; 7.7, 7.9 |
| Row groups of 1 MiB | 2.6, 2.7; 1.2, 1.3 | 11.8, 12.3; 7.4, 8.2 |

One executor halves the stage's CPU time, but becomes the bottleneck. Smaller row groups saved no CPU time. Neither was kept.

After a Z-order, every row cost a row group: a table of 37 MB was unfinished after 100 s. One pass per input would still be
quadratic, and pyarrow cannot read single pages. So a file that an executor has decoded ten times is copied to SQLite on local
disk. That table then takes 2.4 s, and one of ten times the size 20 s.

## `store_files`

It is an async `map` that waits for each put, so the commit protocol needs no change. A name from the input id and the row
index would let a retry or a replacement overwrite an object that a committed row names. A name from the content cannot, but
its object may be shared, so nothing deletes it. Local puts use `O_TMPFILE`, so that a killed executor leaves no partial file.

Two causes explained its distance from a bare uploader.

- A conditional put opened a new connection, because MinIO closes one after a conflict. From 64 threads, 3,000 plain puts took
  4.5 and 5.2 s, conditional ones 6.2 and 6.4 s, and the job 6.1 and 6.7 s. Connections are now reused, except within a second of
  a conflict. The machine was too noisy to show the gain by itself: the job's ratio was 0.57 to 1.05 before, and 0.69 to 0.92 after.
- With files of 4 MB on a local disk, the job used about 10 CPU-seconds against 5.3: 6 to hash and write, 2.3 in the stage that
  makes the bytes and copies them to shared memory, and 0.8 in the supervisor. Its 256 calls also touch 1 GB of new heap. On a
  tmpfs, 256, 64 and 16 calls took 2.9 to 3.2, 2.8 to 3.1 and 2.0 to 2.7 s, against 1.0 to 1.3 s. Small files need the calls.

## `drop_similar_frames`

| The exact sum of differences, in µs | 224 × 224 | 720p |
|---|---|---|
| Widen to `int16`, subtract, `abs` | 402 | 6,287 |
| Maximum minus minimum, summed as `uint32` | 45 | 945 |
| **The same in blocks of 256 KiB, with columns summed as `uint16`** | 38 | 724 |
| Without any sum | 13 | 328 |

Blocks also end the comparison once the threshold is passed. Sampling pixels would meet the target at full size, but would keep
other frames than the definition does.

numpy needs several passes. With 720p frames in the cache, they took 796 µs, other ways of summing 540 to 860, OpenCV's L1 norm 85
and FFmpeg's filter `msad` 98. The decoder has already loaded FFmpeg, so large frames use that. It rounds the mean, and a result
within 2e-6 of the threshold is computed again with numpy. On static shots, the cost fell from 25–29% of decoding to 11–15%.
With motion it stayed near 6%. The target of 5% is out of reach on static shots: merely reading both frames from memory takes
280 µs, or 6 to 7%.

## `write_delta(schema=)`

Delta has no lists of a fixed length, so the declaration is metadata of the schema, and the writer converts each row to it.
Converting scalars one by one doubled a job of a million small rows (7.9 s to 15.6 s). Stacked into columns first, they cost
nothing measurable (7.8 s and 7.7 s).

## What the first version got wrong

Reviews by other models found these.

- A declaration was committed when the job opened the table, so a mistyped length made the table unwritable. It now comes with
  the first rows. The previous release ignored it, so such a table has format version 3.
- Checking a sample of the stored rows missed rare lengths, and `on_change="reprocess"` left the old length in unlisted inputs.
  Rewrite tasks now check every row, and a declared length never changes.
- A RESTORE that brought back as many earlier rows went unnoticed. The listing now uses the rule of reconciliation.
- A source that was created again does not know which inputs it has lost, so the table's id is in the fingerprint. Deleting every
  input that the source lacks would destroy a table after one mistyped URI. So only `on_change="reprocess"` does, and any other
  job is refused while the table has inputs that the source never had.
- Comparing URIs let a job overwrite its source through a symbolic link, and let a glob list the clips that the job had stored.

## Measurements

`python -m benchmarks.derived_outputs`, on 5 to 8 cores of a busy shared machine. Times are in seconds.

| `read_results`, 384 floats per row | pyarrow scan, one core | The stage, one core | A job with a trivial model |
|---|---|---|---|
| 200 inputs of 120 rows | 0.09 (0.08–0.27) | 0.05 (0.05–0.07) | 2.2 (1.8–2.7) |
| 20,000 inputs of 120 rows | 4.2 (4.1–5.2) | 3.7 (3.6–3.9) | 9.4 (9.4–9.6) |
| One input of 500,000 rows | 0.90 (0.83–0.97) | 0.77 (0.76–0.88) | 3.3 (3.2–3.8) |
| 300,000 inputs of one row | 0.65 (0.65–0.75) | 1.3 (1.2–1.6) | 11.9 (10.5–14.0) |

The stage reaches the target, 80% of the scan's speed, except with one row per input (0.49), where a Python
call per input doubles the cost. Whole jobs **miss** it by far. They also move the rows to a model and write a
table, and a worker's executors decode each row group 2 to 3 times in all, or 4 to 10 times with one row per input.

| `store_files` | 64 threads | The job, with its start and commit | Ratio; target 0.8 |
|---|---|---|---|
| 200 files of 20 kB, local | 0.38 (0.23–0.38) | 0.84 (0.83–0.85) | 0.45, **missed** |
| 5,000 files of 20 kB, local | 6.4 (4.4–7.0) | 3.2 (3.2–4.5) | 2.0 |
| 400 files of 4 MB, local | 2.1 (2.0–2.3) | 4.0 (4.0–4.2) | 0.53, **missed** |
| 5,000 files of 20 kB, MinIO at 20 ms | 6.4 (2.5–13.6) | 7.2 (4.0–8.8) | 0.69 to 0.92 in three series |
| 400 files of 4 MB, MinIO at 20 ms | 8.5 (6.2–8.7) | 9.1 (7.8–9.4) | 0.93 |

MinIO and its proxy ran on the same cores as the job. A faster store lowers these ratios: a job needs about 0.5 s
to start and commit, and copies each file into and out of shared memory.

At f698d3f0, on 6 cores of a busy Xeon, the three local cases had 0.12 s against 0.50 (0.24), 2.56 against 2.49 (1.03), and 1.51 against 2.58 (0.58), as medians of three.
The two misses have no profile, and no remedy was tried.

| `drop_similar_frames`, generated 720p H.264 | Static shots | Constant motion | Target |
|---|---|---|---|
| Its cost relative to decoding to 224 × 224 | 2.9–3.6% | 3.0–3.5% | 5% |
| The same without `size=` | 11–15% | 5–7%, and 12–14% in one run of four | 5%, **missed**; reading two frames from memory takes 6–7% |
| 20 clips through ResNet-18, without it | 22.5 (18.1–24.2) | 21.8 (20.0–26.2) | |
| With it | 5.8 (5.0–7.0) | 23.5 (19.3–32.3) | half; no loss, which this noise cannot show |
| 2 clips, without it; with it | 5.4; 3.5 | 5.6; 5.5 | |

A million rows of three scalars take 7.7 s (6.9–8.1) with `write_delta(schema=)`, and 7.8 s (7.4–8.3) without.
