# Large rows took the coordinator to 8 GB

**Found by** an independent test of the limits.

**How it showed.** Each input had one float array. The coordinator's peak, in MiB:

| Row | First job | Second job | First job now | Second job now |
|---|---|---|---|---|
| 33 MB | 1,197 | 2,506 | 354 | 410 |
| 115 MB | 2,029 | 8,189 | 537 | 683 |

**Cause.** The limit of 4 MiB for a compared output applied only between rows. The sample, the cache and each running comparison kept whole rows, and a comparison made several copies in double precision.

**Fix.** A value of over 2^20 elements or bytes is replaced by a summary as soon as it is decoded, and such rows are decoded one at a time.
Structure, integers, text and floats that are not finite are hashed, so they are still compared exactly. The other floats go into 65,536 sums with random signs, which keep norms and distances to about 1%.

| Option | Verdict |
|---|---|
| Keep the first 4 MiB of a value, or every n-th element | Not built. Both miss a change of a sparse mask |
| Bound the sample and the cache in bytes | Not built. Four places hold outputs, and a replay would compare fewer inputs |
| Summarize on the workers | Not built. The stored rows would have to go to a worker too |

**Limit.** The coordinator still decodes one whole row, which takes about four times its size. A row of 500 MB would therefore pass 2 GB.

**Test.** `tests/table/test_large_values.py`.

## Many long error entries

The same test found 2,234 MiB with 200,000 messages of 4 kB and a store outage of 150 s. A worker whose inputs fail uploads nothing, so nothing stopped it, and all entries went into one commit.
No input is now leased while 32 MiB of entries await a commit. With an outage of 100 s the peak is 1,794 MiB, of which 1,254 are the records of failures that await a retry. Those are bounded by their number, not their bytes.
`tests/coordinator/test_commit_backlog.py` tests it.
