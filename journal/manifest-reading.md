# Reading and auditing manifests

## Problem

Progress is a bitmap of manifest positions, so the coordinator needs random access by position, a
fingerprint that changes with the manifest, and exact duplicate checks and joins by id. At 40
million rows, the first input should be served within 3 s and the process stay under 700 MB.

All figures are from shared cores (load average 4 to 17), with files in the page cache. Repeats
varied by up to 3x. The large manifest has random 24-character ids and is 1.04 GB with zstd.

## One reader

Text, listings, shard indexes and items are converted to Parquet in an unnamed scratch file. Random
access and the audit are then written once, and a killed coordinator leaves no files. The price is
that conversion precedes the first input: 10.8 s for 3 million CSV rows.

pyarrow cannot seek within a row group. Position 36 million took 0.07 to 0.36 s with row groups of
a million rows, and 5.7 and 6.9 s in one row group of 40 million, which misses the target. Four
cursors and a 64 MiB cache keep a retry from rewinding the sequential reader.

## Fingerprint

| Option | Result |
|---|---|
| Size, mtime and Parquet footer | Wrong. `test_large_manifest_reports_an_overwrite` changes an id and keeps all three. |
| Copy and SHA-256 | 48 to 58 ms for 15 MB, which extrapolates to over 3 s per GB. Chosen up to 64 MiB, since the job also survives an overwrite. |
| Size with inode and ctime, or ETag, checked after each block | Opens 40 million rows in 3 ms. Chosen above 64 MiB. |

A fingerprint that changes needlessly costs one join by id. One that fails to change loses inputs.
Two writes within one timestamp tick have the same ctime, so opening a fresh file waits for the tick.

## Exact audit

The ids alone are 1.1 GB, which rules out a set in memory. 64-bit hashes alone would collide in
one of 23,000 manifests of 40 million rows, and one of 37 at a billion (computed).

So the first pass partitions only hash and position, 12 bytes a row, through scratch space. Rows
whose hash repeats get a second pass that compares the values. A test with a constant hash function
shows that results do not depend on the hash.

| Case | Time | Peak resident |
|---|---|---|
| 40 million unique rows | 14 to 15 s | 403 MB |
| 80 million rows, each twice | 149 s | 295 MB |
| Join of 36 million ids with 40 million rows | 47 to 55 s, 8 s of it producing the ids | 464 MB |

The join spills the ids themselves, because nearly all of them match and must be compared anyway.
Its profile has no dominant item: Arrow's kernels, `take` and Parquet decoding share the time.

Rows with one id and one URI but different other columns are refused. They are typically two time
ranges of one clip under the default id, and dropping the second would lose output silently.

## CSV parser

On 3 million rows, single-threaded, pyarrow's reader took 2.3 s and a bare loop over `csv.reader`
2.9 s. Our whole conversion on the latter takes 10.8 s. pyarrow was rejected because it reads
`1,"a\n2,b\n3,c\n` as one row without an error, which loses two inputs. `csv` in strict mode refuses it.

Of 122 generated variants of a CSV, a JSON Lines file and a URI list (separators, titles, line
endings and so on), 109 gave the same ids and URIs, 10 were refused with a cause, and a header
without rows gave no inputs. The other two were zero-byte files that passed as empty jobs; they
are refused now.

## Tar shards

| Indexer, two members per sample | Samples/s |
|---|---|
| `tarfile.getmembers` | 15,000 |
| Own header parser | 50,000 to 91,000 |
| The same in 8 subprocesses | 230,000 to 290,000 (71,000 in one process on the same 16 shards) |

The guess that one process would exceed 100,000 was wrong. Remote shards use 16 threads instead;
their speed was not measured. Because the input count must be known at the start, all shards are
indexed before any input runs. Indexing on workers, or storing the index, would remove that limit.

## Ids of items

A list index is the obvious id, but an edited list would then inherit the outcomes of the old one
at the same indices. Ids are derived from content instead.

## Quotation marks in TSV

Spreadsheets and pandas quote TSV values; most scripts do not. Read with quoting, a caption that starts with `"` swallowed
the rows up to the next one that ends with it, and strict mode saw nothing wrong. Deciding line by line would read one
file in two ways. So the file is read with quoting first. If that fails, or a value holds a line break and a whole row's
tabs, it is read again without. If that fails too, it is refused.

## Time to open a source

Single runs on two exclusive cores. The changes were made together, but each row depends on only those named.

| Step | Before | After | Change |
|---|---|---|---|
| Audit of 10 million Parquet rows | 3.9 s | 2.8 s | A thread decodes the next block; ids of one length hash as a matrix |
| Their versions | 3.0 s | 1.4 s | The same, and no regex if all URIs have one scheme |
| A million JSON Lines | 7.8 s | 4.2 s | The line is kept, not encoded again. Its versions then take 3.0 s instead of 1.7 |
| A glob over 300,000 files | 4.5 s | 2.9 s | One pattern per directory. `scandir` and `stat` alone take 1.6 s |
| 200,000 flat items | 3.4 s | 2.4 s | `pickle` and a hash of the text |

## Resuming a listing

A listing that failed was resumed after its last key, and keys that did not sort after it were dropped. Azure's
hierarchical namespace sorts "/" first, so after `day1/` it lost all of `day1-extra/`: 100 of 1,600 inputs, without a message.

| Option | Verdict |
|---|---|
| Compare keys in Azure's order there | A flat Azure account has the other order, and S3's directory buckets have none. |
| List again, and skip a set of the paths already seen | Memory grows with the bucket. |
| Retry the page with its continuation token; if that fails, list again and skip to the last path (chosen) | Needs only a repeatable order. An outage repeats the pages before it. |

`obstore` ends every prefix with "/", so `clips/2027-*` listed all of `clips/`. On S3 the first page is now a presigned
request with the literal prefix. Each such request needs a new client and its credentials, so further pages come from
`obstore`, until the first key without the prefix.

## Partition columns

Only the directories below the literal start of a pattern are columns. With all of them, a weekly manifest in `week=2/` would
give every input a new version each week. Values are integers only if the conversion loses nothing: `007` stays text.

## Partitioned Delta tables, and ids in `take`

A partitioned table was copied through `deltalake`'s scan before its first row was read. Its files are now read in place,
with the partition values of their add actions. On 40 million rows, alternating on shared cores, `take(5)` went from 12.7,
14.2 and 15.9 s to 0.5 s, and the first commit from 18.8, 19.9 and 21.4 s to 9.3, 10.0 and 9.3 s.

The two paths were assumed to give equal rows. A test showed that the add actions turn an empty string into null and the scan
does not, so a table would have changed its inputs' versions by growing past 64 MiB. A table with a null partition value is still copied.

`take` runs the job's own audit of ids, on a prefix that doubles. A second check written for `take` could disagree with the
job's, and the whole audit takes seconds on a large manifest.

## Times to the first row and commit

`benchmarks/sources.py`, with one worker of 2 CPUs and 2 GiB, on five cores that other jobs also used.

| Manifest | Inputs | `take(5)` | First commit |
|---|---|---|---|
| Parquet | 1,000 | 0.02 (0.02–0.07) s | 0.6 (0.6–0.7) s |
| `read_delta` | 1,000 | 0.04 (0.03–0.05) s | 0.8 (0.7–0.8) s |
| Parquet | 40 million | 0.10 (0.06–0.14) s | 9.0 (8.9–9.0) s |
| `read_delta` | 40 million | 0.13 (0.12–0.22) s | 11.8 (8.9–14.9) s |
| `read_delta`, 40 partitions | 40 million | 0.48 (0.46–0.50) s, with imports | 9.3 (9.3–10.0) s |
| The same, if it [must be copied](../docs/reference/inputs.md#delta-tables) | 40 million | 14.2 (12.7–15.9) s | 19.9 (18.8–21.4) s |
