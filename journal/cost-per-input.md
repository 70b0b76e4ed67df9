# The cost of an input of one row

## Problem

On `images`, three models leave one core of four, or 333 µs per input. The decoder's stand-in takes
about 150 of them. The engine took about 190: 49 in the supervisor, 43 in the models' second thread,
38 in the writer, 37 in fetch and the rest in the decoder. Scheduler statistics showed that each model
waited 1.3 s of 17 for a core. We had suspected the GIL.

## Options

| Option | Result |
|---|---|
| Segments that hold many inputs | Not built: the segment is the unit of routing, blame and retry, so every failure path would change |
| **One record per input, read and written as strided views** (ad93dd5) | Writer 38 to 19 µs, second thread 43 to 25 |
| Send an executor its block with its task, and count segments per message (same commit) | Supervisor 49 to 40 µs |
| Store scalars as raw buffers, so that input rows stack the same way | Not built: rows with a text column would still take the slow path |
| `SCHED_BATCH`, or niceness 13, for all executors but the models | 0.910 and 0.909, against 0.910 |
| Pin those executors to one core | 0.921, with a slow start. Workers that share cores would all pick the same one |
| `SCHED_IDLE` for them | 0.932. Rejected: any other busy process would starve a decoder into its timeout, and an unprivileged process cannot switch back |

The chosen option changes no format: the records of a batch's result have equal heads and sizes, so a
column of all of them is one numpy view. Results with a text or object column do not qualify.

One worker with 45,000 images, three alternating runs on the same data:

| Commit | Efficiency |
|---|---|
| `baseline` | 0.885 **0.894** 0.906 |
| 9fc0010, before | 0.906 **0.908** 0.916 |
| ad93dd5 | 0.918 **0.923** 0.934 |

`million-inputs` went from 0.54 and 0.58 to 0.68 with this commit.

## What remains

At 0.77 on `million-inputs`, an input takes 260 µs of CPU, and 0.90 allows 222. The stand-ins use about
170, although the lower bound counts 140. The engine's share is flat: fetch takes 25 to 40 µs, of which
a third is `open`, `fstat`, `read` and `close`; the supervisor 17; the second thread 12; the writer 4.
