# Workloads that nothing was tuned to

## Problem

Every workload that we wrote was tuned to soon afterwards. Four written late (`large-batches`,
`decode-worker`, `long-last`, `tight-memory`) each exposed a scheduling defect (1c6357f). Their figures
from before that commit were not kept.

`python -m benchmarks random` therefore draws a workload from each seed. We ran seeds 1000 to 1068 once
each, and traced idle cores, queues and free memory in the worst. None had a violation.

## Causes

| Cause | Seeds, efficiency | Evidence | Action |
|---|---|---|---|
| Memory was kept for fetch while the decoder had none | 1008: 0.73, 0.75 | Clips of 55 MB in 768 MiB; one decoder and 6.8 idle cores | A starving decoder ignores that reserve (422433f): 0.89 |
| A worker decoded beside its models while a peer had idle cores | 1059: 0.68 | One of the peer's 6 cores was idle | Offers say whether the sender has spare cores (9888efc): 0.70, with 0.3 idle cores |
| Too many processes for the budget | 1035: 0.46; 1050: 0.71; 1062: 0.73 | 12 to 14 executors in 768 MiB beyond the weights. Each is charged the 22 MiB that it shares with the fork server, because copy-on-write passes no gate | The summary now recommends memory (55a3215) |
| All cores are busy with cheap, large frames | 1020: 0.69 | Stand-in computation 68%, `memmove` 11%, Python 7%, kernel 4% | None. `throughput.md` lists the rejected ways to avoid the copy between fused stages |
| All cores are busy with tiny clips on S3 | 1001: 0.70 | Stand-in computation 74%, Python 9%, MinIO on the same cores 5% | None |
| The bottleneck changes along the manifest | 1051: 0.81 | Cores idle in the first half, and models in the second | None: overlapping the halves would need their costs in advance |

## Batches above the mmap threshold

`large-batches` has a model with 8 ms per call and 0.5 ms per row. Above 32 MiB, each batch was mapped,
faulted in and unmapped. Three runs each, side by side on the same seeds:

| Option | Efficiency | Rows per call | Peak MiB |
|---|---|---|---|
| Stay under 30 MiB unless the saved calls outweigh the paging (1c6357f) | 0.886 **0.888** 0.888 | 188 | 1,070 |
| **Reuse a batch's buffer once the stage holds no view of it** (304799d) | 0.910 **0.915** 0.916 | 518 | 1,834 |

`costly-calls` did not change (0.869 and 0.870).

## What did not help

| Change | Result |
|---|---|
| One more decoder than free cores while the model starves, together with full-size blocks | Seed 1065 rose from 0.78 to 0.82, but 1037 fell from 0.79 to 0.66; 1050 and 1062 were unchanged. Reverted |
| No growth of fetch concurrency while memory is short (1dcc3c0) | `tight-memory` 0.747 (0.673–0.817) before and 0.721 (0.642–0.784) after. Kept, because an input that fetch has not taken can still be revoked |
| Leaving room for an evicted model to restart | No gain over 200 simulated jobs: 4,985 s with it and 4,922 s without |

## Wrong guess

We took a fall of `decode-worker` from 0.944 to 0.917 for a regression. Side by side, both commits gave
0.92: the host had become busier.

## Against bare processes and the previous release

The next table compares with bare processes that call the same stages without an engine. Commit `8f54f8f`,
the previous release and the bare processes ran alternately, three times, on machines of 8 cores. The
memory sampler took about 1.6% of those cores.

| Jobs of about 30 s | Target | Relative to bare | Previous release |
|---|---|---|---|
| Workers, budgets, costs and clips drawn from 30 seeds, four of them with fewer runs | 0.97, worst 0.93, **missed** | 0.962, worst 0.86 | 0.970, worst 0.84 |
| 4K and 8K frames; one seed | 0.88, **missed** | 0.84 (0.83–0.85) | 0.77 (0.71–0.77) |
| Models of 2.5 GB on unequal workers; one seed | 0.93, **missed** | 0.90 (0.74–0.93) | 0.75 (0.74–0.84) |
