# Round trips and uploads on a slow store

## Problem

`store-latency` (100 ms to S3) had an efficiency of 0.83 and `slow-write` (40 MB/s to S3) of 0.88. The
target of 0.90 leaves about 2 s of lost time in each.

The runs below used 8 cores of a machine whose other cores ran other benchmarks. Unless stated, the
memory sampler and the proxy shared the workers' cores. Versions ran alternately, with a fresh seed per
round, and figures are in the order of the rounds. No run had a violation.

## Latency

A log of the coordinator's and writers' requests showed these sequential round trips:

| Step | Before | After |
|---|---|---|
| Manifest | 4, of which 3 were the same HEAD | 2 |
| List both logs, probe put-if-absent | 2 | Beside the manifest |
| Claim the epoch, confirm it | 2 | 2 |
| Commit the manifest's progress | 3 | Beside the first inputs |
| Fork executors, import `aiohttp` | 0.4 s | Beside the manifest and table |
| First fetch, last upload | 2 | 2 |
| Wait for the commit in flight | 0 to 3 | 0 to 3 |
| Commit the last bundles | 3 | 3 |
| Final commit | 3 | Part of the previous step |
| List orphan files | 1 | 1 |

Each row adds one change to the row above. Startup ends at the first model call, and finish begins at
the last.

| Change | Startup s | Finish s | Gain in the median, s |
|---|---|---|---|
| None (`1042e6f`) | 1.98, 1.89, 2.47 | 1.01, 1.16, 0.90 | |
| Manifest in two requests | 1.81, 1.72, 1.93 | 1.04, 0.90, 1.03 | 0.17 |
| Table prepared beside the manifest | 1.52, 1.49, 1.86 | 0.89, 0.89, 0.98 | 0.29 |
| Progress committed after leasing | 1.17, 1.17, 1.47 | 0.88, 1.08, 0.92 | 0.35 |
| Last outcomes in the final commit | 1.15, 1.25, 1.34 | 0.67, 0.67, 0.76 | 0.25 |
| Delay before each commit, since removed | 1.22, 1.30, 1.35 | 0.88, 0.76, 0.57 | None |
| Provisional run | 0.83, 0.94, 0.92 | 0.67, 0.96, 0.74 | 0.38 |

The result, at `2a07e5d`, which also has unrelated changes to the worker:

| Sampler and proxy | Efficiency before | Efficiency after | Lost s before | Lost s after |
|---|---|---|---|---|
| On the workers' cores | 0.838, 0.853, 0.842 | 0.896, 0.890, 0.890 | 3.7, 3.6, 3.7 | 2.2, 2.6, 2.4 |
| On one spare core | 0.846, 0.854, 0.871 | 0.900, 0.914, 0.924 | 3.4, 3.6, 3.4 | 2.1, 2.0, 1.9 |

These seeds had lower bounds of 19 to 23 s. One under 18 s would miss the target. Apart from round
trips, 0.1 s goes to packaging modules in the client, and on shared cores 0.55 s to model calls that
take longer than their CPU time.

### Why the changes are safe

- The epoch is claimed after both the probe and the manifest, so a job with a wrong manifest URI fences
  no other job. A log state older than 1 s is loaded again: after a slow manifest, the claim could
  otherwise append to a table that was deleted meanwhile.
- The progress commit is queued on the committer's thread before any bundle can arrive.
- A crash between the final commit and the publication of its errors is repaired like that of any
  commit, when the table is next opened. The job succeeds only after the publication.
- A provisional run has no inputs, and its writer gets the epoch and schema before its first task. The
  cost is that stage constructors also run for a job whose manifest or table is then refused.

### What failed or was rejected

- **Delaying each commit by the duration of the previous one** (`146a51f`). In one trace the workers'
  last bundles were 30 ms apart and took two commits. But a delayed commit of an earlier bundle then
  blocked the final one instead.
- **The first provisional run broke all links between workers**, because the `Hello` message was built
  once, with the provisional id. The simulator and the fault tests both caught it.
- **Leasing before the epoch is claimed** was not built. Workers need the job marker first, so it would
  save one round trip, and only on a new table.
- **Listing orphans before the final commit** was not built. It would miss the files of speculative
  copies that finish during that commit.

## Bandwidth

The link was idle for the first 1.9 s: 0.8 s of startup, then the minimum age of a bundle. A writer's
bundle now closes at 4 MiB plus the bytes that it has already closed, which adds at most six files per
writer. The first upload then starts at 1.3 s.

We assumed that this was the whole loss, but repeated runs had efficiencies as low as 0.63, with up to
16% of the frames computed twice. A worker that had drained its upload backlog got speculative copies of
inputs in the other worker's backlog. The copies share the link, and one that wins makes the other
writer rewrite a whole file. The old code did this too (0.765 in one run). Now no input is copied while
all inputs of its worker are whole and that worker has uploaded a bundle in the last 10 s. A worker that
loses the store at that moment delays the job by up to those 10 s.

| Version | Efficiency | Recomputed frames, % |
|---|---|---|
| `1042e6f` | 0.896, 0.884, 0.905, 0.889 | 0, 0, 0.6, 1.4 |
| Early first bundles and the latency changes | 0.697, 0.924, 0.926, 0.755 | 10.5, 0.4, 0.3, 10.8 |
| Also no copies of inputs that await upload | 0.928, 0.929, 0.933, 0.932 | 0, 0, 0, 0 |

Early bundles alone changed 0.680, 0.873 and 0.898 to 0.625, 0.658 and 0.919. Only the last round had
few copies in both versions, and there they gained 0.5 s.
