# Range reads: fewer round trips in sequence

**Problem.** At 50 ms, a file in a bucket gave 47 to 62 MB/s, because one request of 4 MiB was in flight at a time. `verify`, `compact` and `read_results` paid
a round trip per small file or row group. `fetch(mode="file")` opened one object per executor, so each silent server held a process.

All figures are from MinIO behind a delaying proxy, on three cores of a heavily shared machine. "Before" is ab58ba4.

## The reader

`python -m benchmarks.reads`, at 50 ms: the seconds outside the consumer's own work, in three alternating runs. The roofline is two round trips per object, plus the
proxy's 0.2 s per 100 MB.

| Case | Roofline | Bucket, before | Now | HTTP, before | Now |
|---|---|---|---|---|---|
| 3 × 100 MB, one `read()` each | 0.8 | 4.7–5.0 | 1.6 | 0.7–0.8 | 0.7–0.8 |
| The same in reads of 32 kB | 0.8 | 6.2–6.5 | 3.1–3.2 | 0.5–0.6 | 0.9 |
| 4 × 5 MB in reads of 32 kB, for a consumer of 10 MB/s | 0.4 | 2.6–2.7 | 1.3 | 0.5 | 0.9 |

A large read has four requests in flight. A run from the start of an object quadruples per request, and then has two in flight within the same 8 MiB. Other runs
keep their bound of 1.5 times their bytes. HTTP lost two round trips per file that is read in small steps: its first ranges are now bounded, so that a probe or a
seek no longer makes the server send megabytes (1.47 times the bytes before, and 1.01 now, in the last row).

**Tried and removed: streaming from buckets,** as from HTTP. It took 0.8, 1.1 and 1.1 s in the three rows (one run, never committed). But on MinIO an open
response holds a lock on its key: a PUT to a manifest that a paused reader had open timed out after 30 s. So the bucket's second row is bound by 8 MiB per round trip.

Reading by an MP4 index did not change: 0.2 s of waiting per 100 MB. One run of `benchmarks.archive` on two cores had 1.014 times the bytes in requests of
4.0 MB, and cores that were 0.1 to 0.6% idle between its first and last tenth.

## Opening files in the fetch executor

`fetch(mode="file")` requests `bytes=0-0` through the asynchronous fetcher, and passes the size and the validators on. Its fingerprint is still that of the map.
With 100 silent URLs among 2,000, `timeout_s=10` and 1 GiB, a job took 47 s instead of 126 s (one run each).

A timeout in the blocking reader was rejected. At `timeout_s` it would hold an executor as long as before, and a shorter one would fail slow valid servers.
So a server that sends headers and then stalls still stalls the stage that reads the file.

## Tables

`python -m benchmarks.table_commands`, at 30 ms, in seconds, one run each. "Before" already has the new reader.

| Table | Operation | Local | Bucket, before | Now | Change |
|---|---|---|---|---|---|
| 200 small files | `compact` | 0.2 | 13.9 | 1.5 | The next 16 files are opened ahead |
| | `verify` | 0.4 | 2.4 | 1.2 | The same |
| | a `read_results` job | 2.9 | 7.7 | 10.0 | None: two round trips per file and executor |
| 400 MB of embeddings | a `read_results` job | 3.6 | 22.7 | 8.9 | Executors share blocks through the worker's cache: 422 MB instead of 1,673. The ids of all row groups are requested at once |
| | `verify` | 0.6 | 6.6 | 2.1 | The ids of all row groups are requested at once |
| | `compact` | 1.3 | 4.8 | 4.6 | None |
| Both | `take(5)` | 0.04–0.4 | 0.6 | 0.6–0.7 | None |

About 2 s of each job was the compilation of libraries, whose bytecode was missing. That first looked like a cost of `read_results`.

One run of f698d3f0, on 6 cores of a busy Xeon, in seconds locally and then in the bucket:

| Table | `take(5)` | `verify` | A `read_results` job | `compact` |
|---|---|---|---|---|
| 200 small files | 0.15; 0.56 | 0.53; 1.09 | 1.75; 3.92 | 0.24; 1.39 |
| 400 MB of embeddings | 0.04; 0.67 | 0.41; 1.94 | 1.83; 5.20 | 1.28; 4.55 |

## Small objects

The fetcher is bound by its CPU time of 0.4 to 0.6 ms per object, as before. By py-spy, about half is aiohttp, and no function of ours exceeds 6%. Reading the
environment once per bucket was within the noise. uvloop saved 4 to 15% in two runs, and was not adopted.
