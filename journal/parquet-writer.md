# The Parquet writer

## Problem

Segments of many inputs arrive interleaved and out of order. Files must hold whole inputs, an input
can be far larger than memory, and every writable byte is charged to the worker's budget. The
targets were 10 µs per one-row input and 600 MB/s for embeddings. Both were missed for embeddings.

## Design

- Unfinished inputs get half of the buffer. Beyond that, the largest appends its segments to a spill
  file as one sorted run, and the runs are merged on reading. The heap holds one entry per run.
- Spills hold pickled records, not Arrow data: the column types are not final until the input is
  whole, and an Arrow cast would need `pyarrow.compute`.
- Whole inputs are converted together, one eighth of the buffer per row group.
- One thread uploads and rewrites, in order. The caller blocks at 32 tasks or 384 MB of backlog.

## Encoder settings

An earlier experiment wrote 268 MB of random float32 in lists of 512 (median of 7):

| Settings | MB/s | Size / raw | Additional RSS |
|---|---|---|---|
| pyarrow defaults | 186 | 1.04 | 79 MB |
| Uncompressed, no dictionary, 16 MiB row groups | 733 | 1.01 | 59 MB |
| The same, 2 MiB row groups | 606 | 1.01 | 21 MB |
| Snappy; zstd 1 | 625; 269 | 1.00; 0.93 | 61 MB |
| Fixed-size binary, which readers must decode | 2,286 | 1.00 | 13 MB |

So floats are uncompressed lists. All figures below are from 16 cores shared with other work (load
average about 16). Bare pyarrow, 2 MiB row groups, MB per CPU second, 11 alternating runs:

| Settings | Median | Range |
|---|---|---|
| Default batch and page sizes | 337 | 184 to 433 |
| **`write_batch_size=16384`, 256 KiB pages** | 428 | 309 to 480 |
| The same, with 1 MiB or 8 MiB row groups | 391; 381 | 281 to 523 |
| With fixed-size lists; non-null elements; version 2 pages | 414; 390; 395 | 220 to 554 |
| With a sink that discards the bytes | 557 | 473 to 698 |

Fixed-size lists and non-null elements were expected to help and did not. On these cores the library
itself is below 600 MB/s.

## Results

`python benchmarks/table_writer.py BUFFER_MIB`: median and range of three runs, and the growth of
writable memory.

| Case | 8 MiB buffer | 64 MiB buffer |
|---|---|---|
| One row of three scalars, µs | 9.8 (9.4 to 11.8), 21 MiB | 13.1 (12.6 to 13.9), 27 MiB |
| One dict row with an embedding, µs | 18.1 (17.3 to 18.5), 19 MiB | 18.5 (17.3 to 19.3), 37 MiB |
| The same as `Columns`, µs | 19.9 (16.6 to 20.7), 20 MiB | 19.9 (18.1 to 23.0), 36 MiB |
| Inputs of 320 embeddings, MB/s | 280 (226 to 298), 6 MiB | 337 (304 to 458), 33 MiB |
| One spilled input of 524 MB, MB/s | 184 (154 to 199), 7 MiB | 231 (184 to 232), 39 MiB |
| `close_bundle` to event with fsync, ms | 8.6 (8.1 to 9.6) | 7.9 (7.6 to 11.1) |
| The same for a new table's first file, ms | 23 (13 to 25) | 19 (14 to 25) |

In a sampled profile, pyarrow's `write_table` takes 78% of the time for inputs of 320 embeddings and
30% for one-row `Columns`. The rest of the latter is spread over freeing records (9%), concatenating
them (8%), measuring them and other per-input Python. A large gain needs another Parquet encoder.

One-row inputs exceed a small buffer: the ids of an open bundle, up to 50,000, are not counted in it.
Over 2 million such inputs the process stayed at 88 MiB, from 75 MiB at the start. With MinIO
unreachable for 120 s it stayed at 89 MiB and 6 threads, with 512 MB on scratch disk. The uploads
afterwards raised it to 112 MiB, and all 512,000 rows were reported.

## One very large row

Peak growth of the address space, in MiB, for one row with 40 million random `uint8` (single runs):

| Settings | One dimension | 3650 × 3650 × 3 |
|---|---|---|
| After conversion to Arrow only | 119 | 271 |
| **Dictionary, Snappy** | 961 | 1,206 |
| No compression; version 2 pages | 961 | 1,206 |
| No dictionary | 937 | 1,117 |
| `DELTA_BINARY_PACKED`, with files about 15% larger | 666 | 886 |

pyarrow has no call that writes part of a row. Growth of resident memory in MiB, single runs:

| Encoder | One dimension | 3650 × 3650 × 3 |
|---|---|---|
| pyarrow 27, defaults; delta encoding | 836; 637 | 919; 727 |
| pyarrow 27, version 1 pages | 887 | 979 |
| pyarrow 21 | 431 | 585 |
| arrow-rs through arro3, defaults; delta encoding | 1,124; 864 | 1,184; 924 |
| Polars | 435 | 667 |

No library fits beside a worker's other processes in 768 MiB. A wrong guess: that version 1 pages, in which
a row may span pages, would make pyarrow flush within a row. It does not.

So `dense_pages.py` writes the pages of large numeric arrays itself. Arrow still writes the file, with
nulls in that column; the real pages follow the row group, and closing the file points the footer at
them, through the Apache Thrift library. Writing whole files ourselves would have needed every type
and the statistics. The pages come after the row group and not before it, because Spark assigns a row
group to the split that holds its midpoint, which must lie within the file.

Only rows of 262,144 numbers or more take this path. With it disabled, the row of 40 million `uint8` gets a
`MemoryBudgetExceeded` entry on a worker of 768 MiB, where it is written with it. So it stays.

## Whole jobs

`benchmarks/write_jobs.py`, three alternating runs of the release and of the writer with dense pages:

| Job | Release | With dense pages |
|---|---|---|
| Embeddings on a shared machine, MB/s | 239 to 263 | 330 to 352 |
| Embeddings on a dedicated machine, MB/s | 366 (202 to 395) | 413 (406 to 430) |
| 3,000 rows of 3,000 columns from `map`, s | 26 to 30 | 12 to 13 |
| The same from `map_batches`, s | 17.5 | 7 to 7.8 |

The target of 500 MB/s is missed. The writer uses one whole core, a quarter of it in the kernel, and 77% of 1,024 samples
are in pyarrow's `write_table`. Conversion and decoding of the rows take 8%, and the upload thread's `fsync` 6%.

## Imports

- With Arrow's default allocator, the first array reserved 1 GiB of writable memory. Executors use
  the system allocator.
- The first `pa.array` call imports pandas if it is installed: start-up took 0.75 s and 103 MB. With
  that import blocked it takes 0.18 s and 74 MB.
- The `mask` argument for nested arrays imports `pyarrow.compute`, so they are built from buffers.
- `pyarrow.parquet` costs 40 ms and 4 MB of writable memory more than `pyarrow._parquet`, because it
  loads every file system. That did not justify depending on a private module.

## A mistake

The first version found a column's dtype by reverse lookup in a many-to-one table, and so rounded
float32 through float16. It showed up as 30% of a profile. The type tests now use a value that needs
every bit of float32.
