# The outcome index: versions, replacement and other writers

## Problem

Format version 1 stored the ids of committed inputs and the stage names. Reproductions showed that:

- a replaced file kept its old rows, and a changed `fps` or model argument mixed two models in a table;
- a checkpoint without `txn` actions restarted the epoch at 1, and orphan collection then deleted a
  live file;
- an OPTIMIZE that overwrote a commit lost its inputs, and the job succeeded;
- `vacuum` deleted a live file whose deletion vector made one version both add and remove it;
- after a DELETE, `verify` failed for ever and no job repaired the table.

Replacement needs to know which files hold an input. The last four need to know whether the files
still hold what was committed. One index answers both.

## Where the state lives

The options in this entry were compared by reasoning, except where it gives a figure.

| Option | Why not |
|---|---|
| Version and pipeline columns in every row | Changes the users' schema, and an input without rows has no row. A rerun would read every file. |
| File statistics or `add.tags` | OPTIMIZE drops tags, and ids are not clustered enough for minimum and maximum to locate a file. |
| A table property that points to the last record | Every commit would change the metadata, which conflicts with every concurrent OPTIMIZE. |
| `domainMetadata` | Needs writer version 7, which shuts out older writers. |
| Entries in the commit records (chosen) | |

The first design of an entry had one row per input with its outcome and its file. It fell apart twice:
a rewrite moves inputs whose versions it does not know, and an input can span files. Separating the two
facts, *outcome of an id* (last one wins) and *rows per id of a file* (immutable), removed both
problems. A bundle's entry carries both and stores its ids once.

A rewritten file first got an entry with all its remaining ids. That is 70 ids for a file of embeddings,
but compaction can put ten million inputs with small rows in one file, and every commit that touched it
would have added ten million ids to the index. The entry of a copy now names its source and the rows
that it lost. For the same reason a file is indexed in batches: with one dictionary per file, opening a
compacted table of 1.4 million inputs peaked at 653 MiB.

The worker does not report versions. The coordinator keeps the version of each leased position until
its commit, so no message and no executor changed. The writer only adds its row counts.

## Other writers: count rows, do not read the log

Interpreting other programs' log entries fails as soon as log cleanup has deleted them, and an
overwritten entry leaves no trace at all. Instead the summary holds an XOR digest of the files that
should be live. If a fresh snapshot has another digest, each input's rows in the missing files are
subtracted from its rows in the unknown files. OPTIMIZE gives zero. Anything else marks the input as
damaged, and the next job replaces it like a changed input. Migration is the same function with no
known files.

Counts cannot tell an old output from its replacement. Two cases need that: RESTORE brings back a file
that Headrace removed, and an overwritten replacement leaves a file with neither an `add` nor a
`remove` action. The second test applies only to replacements since the last final commit. Without
that limit, a compaction whose `remove` actions have expired would reprocess the whole table.

A DELETE could also have been accepted as the user's wish. We repair it, because a partial deletion
leaves an input that breaks P2, and because deleting an error entry already meant "process it again".

## A lost pointer

With `delta.setTransactionRetentionDuration`, Spark drops every `txn` without `lastUpdated` at the next
checkpoint. Headrace now sets it, and recovers a pointer that expires anyway from the listing of
`_headrace/`.

Wrong guess: the newest record can simply be adopted, since reconciliation repairs an uncommitted one
like a lost commit. It does, but only in the next job. Meanwhile the adopted record had removed an
error entry without adding the rows that replace it. Seeded histories of jobs, deletions, crashes and
maintenance (`tests/table/test_random_histories.py`) failed in 22 of 196 seeds: 19 for this reason, and
3 because an epoch whose only objects were archives was used again. The newest record is now adopted
only if the snapshot has one of its file actions, and all 200 seeds pass. A record without file actions
is adopted in any case, which is a late but whole commit.

Two coordinators can still get one epoch if the log loses a claim that wrote no record. Records are
therefore written with put-if-absent, so that the second one stops instead of overwriting.

The same histories found that `deltalake` writes string views in OPTIMIZE and DELETE, for which Arrow
has no `filter` kernel. A rewrite uses slices.

## Finding an input's files

A dictionary of 40 million ids does not fit in the coordinator. `FileIndex` is a sorted array in a
scratch file, with 32 bits of the id's hash and a file number in 8 bytes per input. A collision costs
one read of a file's `input_id` column, which a rewrite needs anyway. The array is built at a job's
first replacement, so a job that only appends never reads the index.

## Two tables, one commit

An input that moves between output and error changes both Delta tables, and Delta has no transaction
across two logs. The record is the single commit point, and Headrace's own readers apply it to both.
Other readers can see the error table one write late, as they could before for a retried input.

## Figures

From `benchmarks/table_rerun.py --cpus 4` at `b717702`: 10 million inputs with one small row each, on
cores and a local disk shared with other work.

| Job | Time | Coordinator's peak |
|---|---|---|
| Same manifest file (3 runs) | 0.4 to 0.7 s | 145 MiB |
| Same rows in another order (3 runs) | 14.9 to 16.5 s | 382 MiB |
| 10,000 adjacent inputs changed: 1 of 196 files replaced | 18.6 s | 462 MiB |
| 10,000 random inputs changed: 194 of 198 files replaced | 31.8 s | 611 MiB |

The last row took 41.7 s and 850 MiB at `70c7c11`, when a copy's entry listed all its ids.

With `benchmarks/table_scale.py --commit-count 600`, alternating three times with `477185e` on a busy
disk, a commit's median was 21 to 34 ms against 22 to 27 ms. The final commit took 37 to 42 ms against
19 to 29 ms, because it replays the log.

Reprocessing 8,000 inputs with 1.6 GB of embeddings wrote 2.7 GB and took 6.0 s instead of the first
job's 5.2 s (one run): an old file is copied whenever a commit replaces only some of its inputs.

The index is never compacted. A full reprocessing adds as many entries as the first job did, and the
join with a new manifest reads them all.

## Not tested

Spark's Delta connector is distributed through Maven, which could not be reached. Its behavior is
simulated from the protocol's text: checkpoints without `txn`, an unconditional write of a log entry,
deletion vectors, NOT NULL and invariants.
