# The ceilings of one worker: its writer and its supervisor

## Problem

With nearly free stages, one worker stops at about 60,000 inputs/s or 330 MB/s of output, because its supervisor and its writer are one thread each. The targets are 250,000 inputs/s and 1 GB/s per machine.
The status blamed a stage whose executors were 27% busy, and advised more bandwidth to the store for a writer that was encoding.

All figures are from three alternating runs on 4 cores that other work shared.

## The writer

Arrow's `write_table` took 82% of the writer's time. `half-precision.md` had rejected the pages of `dense_pages.py` for ordinary rows, because the footer must then be rewritten in Python.
That cost is per row group, so the gain depends on the size of the row groups. `benchmarks/table_writer.py`, in ms per input of 320 embeddings:

| Case | Row group | Arrow | Dense pages |
|---|---|---|---|
| `clips` | 1 MiB | 2.9, 2.9, 2.9 | 2.8, 3.2, 2.6 |
| `clips` | 8 MiB | 2.0, 2.6, 2.2 | 1.1, 1.3, 1.4 |
| `half_clips` | 1 MiB | 7.1, 8.0, 7.7 | 5.5, 6.2, 5.7, and 4% larger |
| `half_clips` | 8 MiB | 5.7, 6.2, 5.3 | 3.3, 3.5, 3.5, and 2% smaller |

So a float column gets dense pages if it has 262,144 values in a row group. A first limit of twice that missed a table with four such columns. With row groups of 8 MiB, the writer's heap grows by 8 MiB instead of 20 to 27.
In a job of 288,000 rows of 1,024 floats, the writer takes 8.2, 8.5 and 8.9 µs per row instead of 13.2, 14.8 and 15.3. The job, with its start, writes 357, 383 and 371 MB/s instead of 240, 245 and 239.
pyarrow, Polars, DuckDB, `deltalake` and Spark 4.1.2, the last also with splits of 3 MB, read such a table correctly, also after a deletion and a compaction.

One writer can thus encode about 480 MB/s, so 1 GB/s needs several workers.

## The supervisor under many inputs

It takes 16 µs per empty input, and its profile is flat:

| Share | Work |
|---|---|
| 32% | Starting attempts: `_start_records`, with `add_attempt` at 9% |
| 17% | Forming and sending tasks |
| 15% | Accepting output and finishing tasks |
| 8% | Ordering and storing a lease |
| 8% | Decoding and encoding messages |
| 7% | Settling committed attempts |

Skipping the options of an attempt that has none gave 16.0, 14.3 and 15.6 µs against 15.7, 16.8 and 15.7, which is within the noise. A factor of four needs bookkeeping per range of inputs instead of
an `Attempt` and a `Segment` for each. That was not built: four workers on one machine have reached 185,000 inputs/s.

When its fork server had exited, each executor made the supervisor read the environment of every process on the machine: 0.3 to 0.5 s for 20 executors and 1,900 processes. All executors now share one search.

## The supervisor of a small worker

On a worker of 2 cores that decodes long recordings, it takes 4.3% of a core. Of 256 samples, 32% are in the tick, including 11% in `update_plan`, 16% in `_schedule_work`, 7% in writes to sockets and 4% in the memory monitor.
The plan is replaced at every tick once all leased inputs have started. Replacing it as rarely as in the steady state could save at most 0.2% of the worker, and would delay the division of the last inputs, so it was not tried.

## The status

A heartbeat has the CPU time of the supervisor's event loop, and the share of the writer's busy samples in which it was runnable. The supervisor is named if it uses 60% of a core and is busier than the executors of every stage.
A write stage that is the bottleneck is attributed to the encoder if the writers mostly compute, and otherwise to the store or the scratch disk.

A writer waits only once its backlog of uploads is full. With 2.3 GB of output to a store of 40 MB/s, in one run, the status named the store from 43 s on. The summary of that job of 64 s still named the model, which was 63% busy.
