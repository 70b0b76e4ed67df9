# A job failed for its first shards, an expired token or a missing file

**Found by** independent tests of the core and of the connectors. A manifest of the same samples had none of these failures.

| Symptom | Cause | Fix |
|---|---|---|
| With invalid samples in the first 3 of 10 shards, every submission failed with "has not succeeded for any input" | The policy drew its sample from the manifest, which stops growing once the workers are suspended | The fault awaits a `SourceSample`: three inputs from each of 32 ranges, of evenly spaced shards. It also awaits accepted outcomes whose shards are unfinished, and those are finished at once |
| With a minority type in the first shards, the job failed and advised deleting the right rows | The early check of types took the first 1,000 conflicts for a majority | It also needs a majority of that sample. Otherwise the types are checked at the end |
| Four seconds of `ExpiredToken` failed a job that was indexing | One failure of each worker was final | The task is probed with a backoff, for the timeouts that a stage gets. Meanwhile no shard is opened, since each would fail too |
| A missing data file of a changed shard refused every job | Only indexed shards counted as inputs that the job would process again | If a file is missing, the coordinator reads the headers of the other shards |
| An HTTP shard with an ETag and a chunked or compressed body was "invalid at byte 0" | The scan stopped at the size in the version, which is 0 or that of the compressed body | It takes the size of the open file. Versions are unchanged |

**Not built.** Indexing all shards before a stage fault needs no sample, but a typo would be reported after reading a whole archive. Omitting the early check of types while the
manifest grows would run such a job twice. An explicit `max_error_rate` is still judged after 1,000 outcomes: a sample of 96 inputs cannot show a small rate, and the entries are held in memory meanwhile.

**Cost.** A broken stage is reported after 32 more ranges, and the shards of the sample may be read twice. Valid samples in under 1/32 of the shards, or beyond the first 32 ranges of an only shard, can
still be missed, as those under 1/100 of a manifest can. A local shard that is deleted before its scan looks like a lost mount, and fails the job after 10 minutes.

**Tests.** The last five in `tests/coordinator/test_growing_manifest.py`, the last three in `tests/sources/test_shard_scans.py`, and
`test_missing_file_of_a_shard_without_an_index_is_recomputed`.
