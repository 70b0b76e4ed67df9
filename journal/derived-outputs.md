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

Rows that a Z-order has scattered still cost a row group each. Reading pages by their index would remove that, and the cursors.

## `store_files`

It is an async `map` that waits for each put, so the commit protocol needs no change. A name from the input id and the row
index would let a retry or a replacement overwrite an object that a committed row names. A name from the content cannot, but
its object may be shared, so nothing deletes it. Local puts use `O_TMPFILE`, so that a killed executor leaves no partial file.

## `drop_similar_frames`

| The exact sum of differences, in µs | 224 × 224 | 720p |
|---|---|---|
| Widen to `int16`, subtract, `abs` | 402 | 6,287 |
| Maximum minus minimum, summed as `uint32` | 45 | 945 |
| **The same in blocks of 256 KiB, with columns summed as `uint16`** | 38 | 724 |
| Without any sum | 13 | 328 |

Blocks also end the comparison once the threshold is passed. Sampling pixels would meet the target at full size, but would keep
other frames than the definition does.

## `write_delta(schema=)`

Delta has no lists of a fixed length, so the declaration is metadata of the schema, and the writer converts each row to it.
Converting scalars one by one doubled a job of a million small rows (7.9 s to 15.6 s). Stacked into columns first, they cost
nothing measurable (7.8 s and 7.7 s).

## What the first version got wrong

Reviews by other models found these.

- A declaration was committed when the job opened the table, so a mistyped length made the table unwritable. It now comes with
  the first rows, after a check of a sample. The previous release ignored it, so such a table has format version 3.
- A RESTORE that brought back as many earlier rows went unnoticed. The listing now uses the rule of reconciliation.
- A source that was created again does not know which inputs it has lost, so the table's id is in the fingerprint. Deleting every
  input that the source lacks would destroy a table after one mistyped URI.
- Comparing URIs let a job overwrite its source through a symbolic link, and let a glob list the clips that the job had stored.
