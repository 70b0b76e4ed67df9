# Reading and compacting a day's table

## Problem

A day leaves 576,000 files and 24 TB. `benchmarks/table_day.py` builds a table with that many files and
40 million inputs of one small row each, and another with real files of 43 MB. The figures for 576,000
files are single runs on 4 cores of a busy machine with a local disk, so only large ratios mean
anything. On an object store, each opened file costs two requests instead of 0.1 ms.

| 576,000 files | Before (`8d56605`) | Sorted ids (`3379997`) | Random ids (`ff51703`) |
|---|---|---|---|
| Polars finds one input | 54 s | 4.4 s | 67 s |
| `read_outputs` finds one input | | 24 s | 29 s |
| Polars scans all rows | 58 s | 37 s | 46 s |
| Compaction | 75 s, 7.4 GB | 55 s, 0.9 GB | 79 s, 0.9 GB |
| The next job opens the table | 75 s, 1.5 GB | 12 s, 0.6 GB | 18 s, 0.6 GB |
| Polars finds one input after compaction | 6.7 s | 1.2 s | 2.1 s |

The scan did not change; its spread shows the noise. The worst gap was the lookup, which cost as much
as a scan. Memory is that of the main process.

## Lookup

The log now has each file's smallest and largest `input_id`. The coordinator takes them from the ids
that a bundle reports. They are not truncated, because URIs share their first 32 characters. They help
only if the manifest is sorted by id and a worker's leases are adjacent, which is why a worker keeps to
one stripe of the manifest.

For other ids, clustering would mean sorting 24 TB. The outcome index already says which file holds an
input, so `read_outputs` reads it: a few dozen objects, whatever the store's latency, but 40 million
ids. Its profile is flat. A search for the id in each decompressed entry, before parsing it, took 6.5
microseconds instead of 9.2 and was removed. Reusing the decompression context took decompression from
19 to 5 microseconds per entry.

## Compaction

| 8 cores, files of 43 MB | Storage | MB/s | Peak memory |
|---|---|---|---|
| OPTIMIZE by `deltalake`, 2 GB | Shared disk | 190 | 6.2 GB |
| The same (3 runs) | Memory | 404, 849, 816 | 5.5 to 7.3 GB |
| Our own, threads (3 runs, alternating with the above) | Memory | 574, 555, 593 | 1.0 GB |
| Our own, processes, 8 GB, on an idle machine (3 runs, `c502fb6`) | Memory | 1,399, 2,450, 2,418 | 144 MB in the parent; children not measured |

The first row misled us into expecting an easy gain: it measured the disk. One thread of our own merges
about 270 MB/s, and eight threads only doubled that, with 60% of their CPU time in the kernel. The same
work in eight warm processes took 0.85 s instead of 4.4 s.

At these rates 24 TB takes 3 to 5 hours of 8 cores, so the limit is the machine's network: 5.3 hours at
10 Gbit/s in each direction (computed). Compaction therefore does not run on the workers. It would be a
pipeline of its own, with a second table for its results, to save hours once a week.
[Table rewrites](table-rewrites.md) later reversed this, and replaced the lookup's scan of the index.

OPTIMIZE had two more faults at this size. It commits once, so a failure after hours loses everything,
and the next job must read the ids in every file that it wrote. Ours commits every minute, and tags each
merged file with its sources, from which the index follows without a read.

Merged files go to `_data/00000000/`, which neither VACUUM nor a job's orphan collection touches.
`vacuum` cannot know whether a compaction is still running, so it leaves an uncommitted merged file for
three days, and compaction discards one after a day. This is the only rule of the table that uses a
clock.

## The first commit of 40 million inputs

Nothing is committed until the manifest has been checked for repeated ids. That took 6.5 s alone, but
three to five times as long beside the threads that lease inputs: each of its many short numpy calls
waits for the GIL. It now runs in a child process. `benchmarks/first_commit.py --workers 24`, on 32 idle
cores with a local manifest, three runs each:

| Commit | First commit | Coordinator's peak |
|---|---|---|
| `477185e` | 16.4 to 19.4 s | 501 to 507 MiB |
| `be2a7cc`, with input versions in a dictionary (noisier host; `477185e` took 19 to 30 s) | 21 to 34 s | 1,120 to 1,136 MiB |
| `c502fb6`, with the child process and the versions in pages of an array | 7.5 to 8.0 s | 681 to 716 MiB |

The child's memory is not included. The earlier figure of 67 s had 50 workers and a manifest on MinIO,
and was not repeated.
