# Selecting and deduplicating inputs

## Problem

A `filter` stage that keeps 1% of a million manifest rows took 13 s, where Polars takes 0.03 s, and it committed every input. Lowering its
threshold changed the fingerprint and reprocessed everything. One unused new column changed every input's version. A `filter` with a set of seen
hashes removed 0, 1 and 2 of 8 duplicates in three runs on two workers, and none across two jobs. The target: a filter or `unique_by` adds
under 30 s to the start of a job of 40 million rows, within 2 GB.

## How the filter travels

| Option | Result |
|---|---|
| A pickle | The coordinator must not load one |
| Substrait | Needs the schema, which the client may be unable to read. Not tried |
| SQL text | Needs a parser, and the interface takes an expression |
| **The Arrow IPC file that an expression's pickle contains** | Function names and literals only |

The decoder, `Expression._deserialize`, has a private name, but every stored pickle of an expression calls it. pyarrow cannot list an
expression's columns. They are in the file's schema metadata under repeated keys, which `Schema.metadata` collapses, so they are taken from the
schema's text. A name that this misses fails when the filter is bound; it cannot select other rows. `random` is refused, because a restart evaluates the filter again.

## How it is applied

A copy of the selected rows would read and write every column before the first lease. A mask per row group reads only the filter's columns and
costs one bit per row. Positions count selected rows, so nothing after `Manifest` knows of filters. The masks' digests are part of the manifest's
fingerprint, which decides only whether stored progress is reused.

The first version evaluated each block of 65,536 rows. `isin` with a million ids then built its hash table each time: 11.7 to 12.1 s for 2 million rows.
With 32 MiB per evaluation, that takes 0.8 to 1.0 s, and the peak of other filters rose from about 200 to 350 MiB.

CSV values stay text. Inferring types would compare `007` as a number in one week's file and as text in the next. The refusal names `cast`.
An empty cell is null, because otherwise all rows without an ETag would be duplicates of one another.

## Who wins a key

| Option | Result |
|---|---|
| A stage that claims keys from a service | Unsound: the winner can fail after the others were dropped |
| Deciding at the commit | Sound, but saves no model time and sends every key through the coordinator |
| Storing the losers with the manifest's progress, as repeated rows are | The next job with the same manifest reuses that progress, so it would never promote another input after a failure |
| **A function of the manifest and the committed outcomes, computed whenever a run opens** | Nothing is stored, and a restart cannot give a key a second output |

The price is that a failed winner is replaced only by the next job, and that each start pays for the pass. If all inputs of a key have failed,
`retry-errors` runs the lowest id alone: two successes would give the key two outputs.

One pass partitions 128 bits of hashes of the key, a rank, the position and the id. With 64 bits, 40 million keys would collide once in about 23,000
manifests, and lose an input. The winner of each group comes from rounds of comparisons between neighbors, which take linear time and never sort strings. A partition is reduced
in pieces of 32 MiB, so a key with millions of rows needs no more memory.

40 million rows, keys of 64 characters, four cores that other work also used (load average 29 to 51 on 32), six runs:

| Keys | Time | CPU time | Peak |
|---|---|---|---|
| 5% duplicates | 17.0 to 23.7 s | 32 to 37 s | 498 to 564 MiB |
| Zipf, 54% duplicates | 18.4 to 22.8 s | 36 to 42 s | 669 to 723 MiB |

So the target needs two cores.

## The dry run

It could have been a job that stops after its snapshot, but a job takes a ticket, fences the table's owner and stores file stamps before it has one. So the
client calls the same checks and the same join on a read-only snapshot. The read-only manifest of `verify` skips the stamps, which would hide a file
that was replaced with its size and time intact, so the dry run reads them and stores none.

## Cost at the start of a job

What a [selection](../docs/reference/inputs.md#selecting-inputs) adds to the start of a job of 40 million rows: `python -m benchmarks.selection --input-count 40000000`, three runs on four
cores that other jobs also used. The peak includes the coordinator's child process, and is 192 MiB without a selection.

| Selection | Time | CPU time | Peak |
|---|---|---|---|
| `filter` on a number, which keeps 1% | 1.5 (1.1–2.3) s | 1.9 s | 348 MiB |
| `filter` with a regular expression | 4.8 (4.7–5.2) s | 9.4 s | 359 MiB |
| `filter` with `isin` of a million ids | 11.6 (10.9–12.8) s | 17.4 s | 413 MiB |
| `unique_by` 64 characters, 5% duplicates | 21.2 (18.1–22.8) s | 36.6 s | 564 MiB |
| The same, with 54% duplicates of skewed keys | 21.3 (20.7–22.8) s | 41.6 s | 723 MiB |
