# Deleting files and progress metadata safely

## VACUUM and uncommitted files

A full VACUUM deletes files that the log does not mention. A file between its upload and its commit
is such a file, and committing it afterwards loses rows that were reported as saved.

| Option | Result |
|---|---|
| Document a minimum retention | Safety depends on a clock: an outage can delay a commit without limit. |
| Check that each file exists before the commit | One request per file, and VACUUM can still run between the check and the put. |
| Write under `_data/`, which VACUUM skips (chosen) | No window at all. |

With deltalake 1.8.0, a full VACUUM at zero retention selected an untracked file under `data/` and
none under `_data/`. `deltalake`, Polars, DuckDB through Arrow and DuckDB 1.5.5's `delta_scan` read
the table.

The cost: VACUUM skips `_data/` even for files that have a `remove` action, in both of its modes. So
`vacuum_table` deletes those itself. A file with neither an `add` nor a `remove` action is either
uncommitted or removed long ago. It is deleted only if a final commit has closed its epoch, or the
records show that it was committed.

## Orphans

Deleting what the latest snapshot omits would destroy the files that OPTIMIZE removed, which readers
of earlier versions need, and a newer job's pending files. Using `remove` actions fails once they
expire. Instead a file is an orphan if its directory is of an epoch that the final commit closed and
no record names it. That stays true however long the collector is paused.

One case remained: the table is deleted and created again during the pause, so epochs restart at 1.
Record names therefore contain the table id, and the collector reads its own final record after it
has listed the files.

## Progress

| Option (measured before the implementation, 40 million inputs) | Recovery |
|---|---|
| A pointer to a bitmap snapshot and up to 300 records (chosen) | 0.16 s |
| One `txn` action per partition (400,000), read from the checkpoint | 1.6 s |
| The same through `transaction_version` | 0.1 s per partition |

Positions mean nothing under another manifest, and the output table has no row for an input that
yielded none. So ids must outlive their records. Workers send them compressed, and each snapshot
concatenates those of the pruned records into one archive without parsing them. A record id is
`epoch << 32` plus a counter, and pruning deletes only ids below its own head, so a fenced
coordinator cannot prune its successor's records.

## Verification memory

`verify_table` partitions ids by hash on disk. Its peak RSS still grew from 261 MiB at 1 million
inputs to 702 MiB at 10 million. The first guess, allocator caches of short-lived threads, explained
44 MiB of an earlier phase and none of the peak. The cause was that pyarrow memory-maps a stream that
it opens by path. Reading through a file object gives 250 and 251 MiB (2.5 s and 17 s).
