# Runs of earlier releases on many machines

These figures stood in [the manual](../docs/internals/scale.md), which has the definitions. Each names its commit, and none was repeated after the fixes in [three-thousand-real-workers.md](three-thousand-real-workers.md).

## The weekly job's rate on 300 machines

Real, at commit `66c7373`, one run each. Every row was verified.

| | No injected fault | With faults |
|---|---|---|
| Clips; rows | 580,000; 60.6 million | 520,000; 50.9 million |
| Time | 1,208 s | 1,100 s |
| Clips/s (target 463) | **480** | **473** |
| Efficiency (targets 0.97 and 0.96) | **0.988** | **0.983** of the available slot time, 0.966 of all |
| Models busy | 99.7% | 99.1% |
| Read from the store; written | 958 MB/s; 104 MB/s | 943 MB/s; 96 MB/s |
| Peak memory of a worker, of 3 GiB | 595 MB | 611 MB |
| Commit latency: p50, p99 | 13 s, 46 s | 10 s, 43 s |
| Coordinator | 0.24 cores, 323 MB | 0.24 cores, 388 MB |
| Most connections of a worker | 18 | 21 |

The first run lost two machines that nobody had planned to lose; their time counts as available.
The second had 143 kills: 1% of the workers per minute, each restarted after 10 s, and about 86 at once,
restarted after 60 s. Its active coordinator was paused for 30 s, and later its successor's machine
was destroyed.

## The archive job on 1,016 workers

`python -m benchmarks.time_breakdown` decodes real H.264 for two sleeping models and two tables, on machines of 8 cores with four workers each. Each machine serves the inputs itself, with 50 ms of latency,
so the store's bandwidth is not measured. The limit is the time of bare decoders on the same cores. One run each; the [journal](where-the-time-goes.md) has the method and where the time goes.

| | 254 machines, at `d691368` | 48 machines, at `2ddcb9b`. A third of them, for 90 s, and the coordinator go silent |
|---|---|---|
| Hours of video; limit | 562; 138 s | 162; 191 s, or 221 s with that absence |
| 90% of the machines have finished | 153 s | 245 s |
| The end | Valid inputs at 173 s. [One damaged recording](../docs/known-issues.md#a-job-waits-or-repeats-work) **had no entry at the timeout** of 260 s | 252 s |
| Bytes read; rows computed | 1.09×; 1.02× | 1.10×; 1.05× |
| Coordinator | 0.29 cores | 0.16 cores, and a takeover in 7 s |

Every stored row was verified.

## Other targets

| Setting | Kind | Target | Result | Commit |
|---|---|---|---|---|
| The active coordinator is paused; its machine is destroyed | Real, in the run above | The standby commits within 15 s; models 95% busy | No commit for 11.6 s; for 9.2 s. Models at least 98% busy | `66c7373` |
| It is cut off from the store; from the workers; from both | Real, 2 workers on one machine, 3 runs each | The same | 6.6 to 7.2 s; 8.0 to 8.9 s; 6.2 to 6.9 s. Models 99% busy | `f60c7ab` |
| A rolling restart of 4 workers that run all stages; only the model | Real, one machine with shared cores, 3 runs each | Under 5 s of repeated model time per worker | 0, 0 and 0.6 s, with drains of up to 10.9 s; none, with drains of up to 1.6 s | `fe90b03` |
| A short job beside a long one | Real, 4 workers on one machine | Its share within 10 s | 1.8 s | `aaa162c` |
| 300 workers start a job with 2.3 MB of local modules | Real, 2 runs | 2 s | First row after 1.7 and 2.0 s. Models are 90% busy in the fourth or fifth second | `2ef48aa`, `66c7373` |
| 1,000 workers on 16 machines of 8 cores, 300,000 `generated-clips` | Real | Coordinator 0.4 cores | 0.34 cores, 335 MB; a status request took 0.29 s (p99). Models were 99.7% busy after a start of about 50 s, with 63 workers per machine; efficiency 0.78 over 227 s | `ec3eb26` |
| Every frame of 720p H.264 through ResNet-18 with random weights; 64 machines of 4 cores, 4 minutes | Real, 2 runs | 0.975 of a serial loop on every core | **Missed:** 0.966 and 0.979. The cores idle for 2.4 to 2.9% of the time at the end, and the engine takes 1.4% | `28310da` |
| One worker writes embeddings of 512 floats | Real, 3 runs | 500 MB/s | **Missed:** 413 (406 to 430) MB/s. The writer uses one core, 77% of it in pyarrow's encoder ([journal](parquet-writer.md)) | Before `b96cbed` |
| 40 million inputs, one trivial stage, 50 workers | Real | 100,000 inputs/s | 218,000, at which the coordinator uses a whole core | `55a3215` |
| 1 billion inputs, 10,000 workers | Simulated | Report the cost | 0.55 cores, 112 MiB, and 5 s of CPU for a restart | `f60c7ab` |

The simulated row is one run of `python -m simulation.scale` on shared cores. It omits sockets and TLS,
so it understates the CPU several times.

## Tables

`python -m benchmarks.table_rewrites` and `benchmarks.table_age`, on generated tables ([setup and all runs](table-rewrites.md#measurements-at-scale)).

| Setting | Result | Target |
|---|---|---|
| 32 workers replace a scattered 20% of the inputs in 50 GB | 188 s, writing at most 1.04 times the affected files | **Missed:** a bare copy's 167 s + 10% |
| They compact that table; process all inputs again | 158 s; 145 s | **Missed** for the second: the first job's 122 s + 10% |
| 8 workers against 1: deletion, compaction, widening | 5.8, 5.4 and 4.6 times as fast | **Missed:** 6 |
| 40 million new inputs on a table of 1.04 billion | First commit in 42 s, with a coordinator of 625 MiB | 60 s; 2 GB |
| `read_outputs` of one input in that table; in 576,000 files | 1.8 s; 1.7 s | 10 s; 2 s |

## Soak

`python -m benchmarks.scale.soak DIRECTORY --minutes 130` at `b96cbed`: three workers with a leaking decoder kept 317 to 345 of 360 rows/s through 119 faults, and every row was verified.
The coordinator grew by 1.7 MiB per hour, which was not traced ([details](scaling.md#the-soak-run)).

## The machines of the weekly job

The machines are Linux virtual machines: a worker has 1 core and 4 GiB, and each of two coordinators
2 cores. The store is one MinIO deployment on 16 machines of 4 cores, without parity; its busiest
machines used 75 to 80% of their CPU. Headrace's connections use TLS, and MinIO's do not. Traffic
passes through tunnels that use the machines' cores, with a round trip of 2 ms or more. Processors
differ by up to a factor of 2 between machines.

The first commit took 14 to 21 s, because all workers fill their queues from the store at once. The runs wrote 100 rows per clip, and the 2 GB of distinct clips fit in the store's page cache.

## Workloads

| Workload | Blob | Frames per clip | Model |
|---|---|---|---|
| `studio` | Log-normal, 2 MB on average and up to 33 MB, fetched from the store | 1 to 3,000 of 960×540, about 100 on average: an expansion of 1 to 500, log-uniform | 1 slot that sleeps, 1.62 clips/s; 512 floats per row |
| `small-clips` | 25 KB, fetched from the store | 8 to 256 of 160×90, log-uniform | 2 slots that sleep, 60 frames/s each; 64 floats per row |
| `generated-clips` | The same, generated on the worker | The same | The same |
| `tiny-clips` | 2.5 KB, generated on the worker | 8 to 256 of 32×18 | 1 slot that sleeps, 7 frames/s; 8 floats per row |
| `leaking-decoder` | As `small-clips`; the decoder retains 4 MB per clip | The same | The same |
| `large-clips` | 5 MB, generated on the worker | 72 to 724 of 1280×720 | Slots that use a core, 100 frames/s each |
| `trivial` | None | One row per input | None |

Each input is one of 1,024 distinct clips (256 large ones), chosen by a hash of its id and a new seed
for each run.
