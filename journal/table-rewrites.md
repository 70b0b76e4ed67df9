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
waits until such copies add at most a fifth to the bytes that it replaces. That keeps the total under
the target of 1.3 times.

On 32 workers of 2 cores and 50 GB, in single runs, where a bare copy extrapolates to about 81 s:

| Operation | Time | Written |
|---|---|---|
| 20% changed; the same after compaction | 108 s; 89 s | 1.05 times before compaction |
| All inputs again, with 76 s of model time | 101 s | 1.19 times |
| Compaction; deleting 10,000 inputs; widening | 84 s; 76 s; 91 s | |

108 s and 101 s miss the target of 10% above the limit. On one machine, 8 workers are 4.7 to 5.9 times
as fast as one at widening, 3.1 to 3.6 at compaction and 4.0 at deletion, where the target is 6. We
suspect start-up, the barrier at each commit, split bundles and the read of ids per row group, but
isolated none of them.

## Finding an input

The sorted index is derived from the archives of index entries, like a checkpoint. A new format would
have needed a migration, and a step in the commit protocol. With 1.04 billion inputs in the table, 40
million new ones had their first commit after 42 s, in at most 625 MiB (3 runs). `read_outputs` took
1.8 s there, and 1.7 s on 576,000 files.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Held outcomes can run again after a coordinator restart | With a restart every 12 s, a table of one 80 MB file never got a commit; `52cf5c4` committed about 70 inputs each time | Workers report held bundles again |
| pyarrow can write all pages | It needs 20 bytes per number of a whole row, which small budgets lack | Hand-written pages remain for very large rows |
| Rows of 2 million numbers are small enough for it | The writer retained 48 MB after such rows, beside a model that needed them | The limit is 262,144 numbers |
| A row that can be written can be copied | Decoding 25 million numbers did not fit in a worker of 512 MiB | Their pages are copied without decoding |
| A row group's uncompressed size bounds its decoded size | After OPTIMIZE, 20 KB of dictionary-encoded pages held 60 million numbers | Batches are sized by value counts and dictionary entries |
| A job with 100 rows needs its own file | Small jobs were never merged | The limit is 256 KiB |
| Page checksums protect the index | The footer has none. One flipped bit in it made pyarrow abort the process when the statistics were read | Key bounds have their own checksum. None of 6,030 flipped bits in an `.inputs` file gave a wrong result |

## Still open

- A job's files mix the weeks of the inputs that it replaces. In a table of three weeks, a filter on one
  opened 47% of the bytes after 20% had changed, and all of them after a full reprocess and compaction.
  Writers would have to know each input's old file, and keep one open file per origin.
- After another program's OPTIMIZE, the next job's start reads the whole index.
- Widening the column that holds very large rows still decodes them.
