# The size of float16 embeddings

## Problem

Delta has no 16-bit float, so `float16` is stored as `float`: 310 MB for 154 MB of values. The target was 2.5 bytes per element, for
today's readers, without slowing other types.

## Options

Bare pyarrow 27, normal values in row groups of 768,000, the least CPU time of three runs. The second size is for random bits.

| Encoding | Bytes per element | Write, ns per element | |
|---|---|---|---|
| Plain | 4.01; 4.01 | 9.7 | |
| Plain, zstd 1 | 2.58; 2.83 | 16.6 | Misses the target |
| `BYTE_STREAM_SPLIT`, Snappy | 2.44; 2.77 | 18.3 | |
| `BYTE_STREAM_SPLIT`, zstd 1 | 1.80; 2.08 | 17.1 | Polars and DuckDB read it. Spark 4.1.2 raises "Unsupported encoding" |
| **Dictionary** | 1.98; 2.35 | 31.8 | `int8` and `int16` already use it |

The first guess was `BYTE_STREAM_SPLIT`, and it is the best on both counts. But the manual names Spark as a reader, so the dictionary is used, with zstd for the sake
of its dictionary page. That page is repeated in each row group: with 384 elements per row, a group of 30 rows takes 3.2 bytes per element, one of 100 takes 2.56, one of 300
takes 2.12 and one of 1,000 takes 1.98. `bfloat16` takes 1.48. Arrow's peak for a group of 2 MiB rises from 2.8 to 6.3 MiB, and to 8.6 MiB for random bits.
A write-bound job with two such columns on a worker of 320 MiB peaked at 249 MiB instead of 242, and took 11.5 s instead of 5.9 (single runs).

## Which columns

The values of a file's first row group decide: all have 13 zero bits at the end, and some have a fraction. A flag from the writer would have to
pass through every copy, and would not shrink existing files in a compaction. A wrong choice costs only time or size: Arrow falls back to plain values once the dictionary is full.

The first version had no test for fractions. It chose the dictionary for `float32` masks and pixels too, which then took 20 to 33 ns per element instead of 12.

## Own pages

Rows of 262,144 elements or more bypass Arrow's encoder. Their dictionary comes from a table of 2^19 flags, and their indexes are 16 bits wide, which zstd
compresses to 1.93 bytes per element. Spark 4.1.2 reads these pages.

Writing all dense half-precision columns that way was tried. `benchmarks/table_writer.py`, case `half_clips`, in ms per input of 320 embeddings, one to three runs on loaded cores:

| | 8 MiB buffer | 64 MiB buffer |
|---|---|---|
| Plain, as before | 3.0 to 3.2 | 2.3 to 2.6 |
| **Arrow's dictionary** | 7.7 to 8.1 | 6.9 |
| Own pages | 5.7 to 6.2 | 3.7 to 4.1 |

Own pages make every such file decode and encode its footer in Python, and do not cover nulls or dicts. At 25 µs per embedding the model remains the slow
stage, so Arrow's encoder stays. The case `clips`, with `float32`, took 2.7 to 2.9 ms before and 2.4 to 2.9 ms after.
