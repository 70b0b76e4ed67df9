# A manifest that grows while the job runs

## Problem

The coordinator read every tar header before the first input ran, and again in each later job. With small members that is a download of all shards: about 100 µs of its CPU per sample, so 400 million samples would wait about 8 hours.
`load_sample` then read the bytes a second time, synchronously, with a readahead that restarted at 64 KiB. At 20 ms of latency, 16 shards took 45,663 requests where a `DataLoader` made 16, and the job ran at 0.20 of that loader.

Continuous jobs need the same ability to add inputs to an open run.

## Options

| Option | Result |
|---|---|
| Keep the index at the coordinator, and request each task's samples together on four threads | A spike: 4,879 requests, and 2,661 rows/s with a faster decoder against the loader's 4,689. The start still grows with the data, and each byte is sent twice. A task is a few milliseconds of work, so its requests are small |
| A shard is one input | Not built. A sample would lose its own outcome and error entry, the ids of existing tables would change, and one shard could not use two workers |
| Lease a whole shard, download it to scratch, then append its samples | Not built. The disk and the time to the first row grow with the shard, and other workers must read their part again |
| **Lease ranges of a shard in a chain** | Chosen. A task reads `budget / 128` bytes, 2 to 32 MiB, and returns its samples and the task for the next range, which goes to the emptiest worker. A shard of any size streams through any number of workers |

| Question | Choice | Rejected |
|---|---|---|
| Who scans | Threads of the writer, as for rewrites. They are under the gate, and the store's client is loaded there | The supervisor, whose event loop would share the GIL with the header parser. A process of its own, which costs a small budget an interpreter. The price is that a worker without the write stage cannot scan |
| Where the bytes wait | Immutable files in scratch, evicted oldest first. A miss costs a request, so no result depends on the cache | The arena: a window of seconds would take memory from the queues, and tie the bytes to attempts |
| A damaged shard | Its outcomes are accepted and acknowledged, but withheld from commits until its last task | Leaving the bundles unanswered: a worker's limit on attempts would then stop the scans that release them |
| Positions after a takeover | A random fingerprint, and so a new run. Finished shards come back through their stored indexes, and the progress by id | Committing the order of the ranges before each lease would let workers keep their attempts and models. It puts a commit in front of every lease and stores a second log. Not built |
| Later jobs | The table stores each shard's keys and offsets before its first commit. Unchanged shards form an ordinary fixed manifest, so replay, grouped replacements, repairs and type changes work as for any source | A flag "all samples done" per shard, which a deletion, `retry-errors` or a new revision would falsify |
| Outcomes of appended ids | The 64-bit keys of the table's index are loaded once, into sorted runs on disk. Only a hit is joined | A join for each result reads the key column of the whole index each time. Skipping it when the counts of outcomes add up trusts totals that other programs can falsify |
| Repeated ids | The same sorted runs, over the manifest's ids. A hit is compared by value, with the audit's rules | |

A slow model would leave a shard uncommitted for hours. After 60 s its remaining headers are therefore read without their data, and those samples are transferred twice.
Outcomes that replace rows are released together every 60 s, because each such commit rewrites a file.

Two cases keep the coordinator's pass. The ids of an earlier release, and those of an ambiguous HTTP URL, depend on all samples and on the other shards. Both store their indexes, so the pass happens once.

## Measurements

`python -m benchmarks.shards`: MinIO behind 20 ms, samples of 30 kB on average, about 800 MB, and a stage that computes a checksum. The cluster, the store and the proxy shared 4 cores of a busy machine.
Each cell has the range of three alternating runs, before and after.

| Job | First row, s | Wall time, s | Bytes sent per byte | Requests |
|---|---|---|---|---|
| 1,000 shards, one worker | 15.1–15.4 → **0.41–0.44** | 46.5–48.2 → 18.1–21.1 | 2.21–2.23 → **1.002** | 20,470–20,831 → 1,016 |
| The same, unchanged | | 14.9–15.1 → 1.9–2.3 | 0.89 → 0 | 5,858–5,891 → 0 GET |
| The same, reprocessed | 15.2–15.6 → 2.2–2.5 | 46.4–46.7 → 24.4–25.9 | 2.19–2.20 → 1.10–1.11 | 20,272–20,341 → 2,234–2,282 |
| 8 shards, two workers, 1 ms per sample | 1.7–2.0 → 0.6–0.8 | 20.8–24.2 → 9.2–9.6 | 2.29–2.31 → 1.01–1.02 | 12,574–13,422 → 202–205 |
| The same, reprocessed | 1.6–2.0 → 0.5–0.6 | 23.3–25.9 → 10.9–12.3 | 2.28–2.30 → 1.38–1.48 | 13,691–13,891 → 342–421 |
| One shard, four workers of 512 MiB, 1 ms per sample | 6.2–6.7 → 0.5–0.6 | 19.5–20.7 → 10.8–11.5 | 2.13–2.21 → 1.04–1.07 | 2,678–4,849 → 209–221 |
| The same, reprocessed | 6.2–6.4 → 0.6–0.7 | 26.0–27.6 → 12.4–12.8 | 2.24–2.25 → 1.75–1.84 | 10,687–10,839 → 490–516 |

The first commit of the single shard became later, 10.2–10.9 s against 7.7–8.2, because it awaits the last range.

With the old JPEG decoder, one job on 12 shards made 654 rows/s from MinIO at 20 ms and 658 from a local disk. [With the new one](jpeg-decoding.md), 853–885 and 824–878.

One run of f698d3f0 with 1,000 shards of 1.27 GB, on 6 cores of a busy Xeon, had its first row after 0.35 s and read 1.001 times the bytes. Reprocessing had 2.4 s and 1.108 times.

## What was wrong, and what remains

- A scan first took three HEAD requests beside its GET, and 1,000 small shards took 28 s. A bucket's reader already knows the ETag that it is pinned to; using that gave 18 to 21 s. Four tasks per worker are the limit there.
- A job that reprocesses indexed shards has no scans. Its executors read ahead in blocks of 4 MiB, of which up to three are wasted at the end of each run of a lease. That is the 1.4 to 1.8 above.
- That readahead opens the object for each block. It is off for HTTP, where a server that ignores ranges would send the shard again each time.
- A takeover loads the models again, because a worker keeps its executors only from a provisional run.
- A continuous job must let a changed row of a finished id replace it. `ManifestAppender` refuses that as a conflict, which is right for a finite source.
