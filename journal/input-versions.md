# Input versions

## Problem

A table knew only an input's id, so a replaced file or an edited manifest row kept its old output.
Each outcome now stores a 64-bit version. It is compared for every row at every start, so it must be
fast, and it is stored, so it must never change. A version that changes needlessly costs a full
recomputation. One that fails to change leaves a wrong result.

## The digest of a row

| Option | Result |
|---|---|
| Hash the pickled row | Rejected unmeasured: pickles depend on column order and object identity. |
| The row hash of Polars or DuckDB | Rejected unmeasured: neither promises equal values across releases. |
| The earlier string hash, one numpy pass per 8 bytes of the longest value | Fine for ids, but a transcript of 200 kB needs 25,000 passes. |
| **Mix each word with its index, and sum per value** | A fixed number of passes for any length. |

Sums also give independence of column order, and let a JSON row, whose keys vary, have the digest of
the same row in Parquet. Ten million rows (id, URI and a float) took 5.2 s on a shared core, of which
decoding took 1.7 s, URI resolution 1.3 s and the digest 2.1 s. No two collided.

A null contributes nothing, so adding a column to a Delta table does not change its old rows. The
URI counts in resolved form: `a.mp4` in next week's directory is another file.

## Files and shards

A local file's version is its size and modification time. The inode and change time, which guard a
manifest against overwrites, would recompute everything after `chmod` or a restore from backup.

A tar header has a size and a time, but writers often set a constant time, and a new label has the
size of the old one. So a sample takes the version of its whole shard.

## Delta tables as manifests

`deltalake` scans the pinned version into the scratch file that text manifests use, which needs no
code of ours for partition values, added columns, column mapping or deletion vectors. With ten million
rows the first commit then came after 5.9 to 6.5 s, most of it spent writing the copy; LZ4 instead of
Snappy and a reading thread did not shorten that. So a large table whose files all have exactly its
schema is read in place: 3.0 to 3.3 s, and 9.0 to 10.4 s for 40 million rows.

The client pins the version, because the job's definition is the one thing that a restarted
coordinator is sure to have. The table's id is pinned too: a table that is created again repeats
its version numbers.
