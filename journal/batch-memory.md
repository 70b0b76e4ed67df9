# The memory and the page faults of a model that waits

## Problem

A fast model behind slower decoders spent 165 to 186 µs of CPU time per row of 150 kB, 63% of it in the kernel, although the copy takes 8 to 18 µs. The worker peaked at 3.2 to 3.6 GiB. There were three causes.

- An idle executor released its batch buffers after 20 ms, and faulted them in again for the next batch.
- A partial batch discarded the buffer of a full one.
- With a cost per call above 2 ms, `batch-sizing.md` amortizes that cost whether or not the model is the limit. Batches reached 600 to 1,500 rows, and queues and tasks are multiples of a batch.

## Options

| Option | Result |
|---|---|
| Keep buffers for 2 s, reuse any larger one, and cap batches at 36 MiB if a call costs under 15 ms | An experiment: 47 to 62 µs and 0.9 GiB. A worker that lacks memory would wait for the buffers, a halved batch would free nothing, and a model that is the limit would pay for the extra calls |
| **Keep buffers for 1 s, and through partial batches, until the first `TrimHeap`** | Chosen. The supervisor already sends that message when a request waits. From then on the executor behaves as before |
| **Shrink a batch above 72 MiB while the plan predicts no loss** | Chosen. The stage must stay 1.25 times as fast as the slowest one, and the predicted throughput may fall by 2% |
| The same from 40 MiB on | 59 to 66 µs and 0.67 to 0.99 GiB. It would shorten the calls of 60 ms that were measured on a GPU, and the shorter ones were not measured there |

## Results

One worker with 4 cores and 16 GiB. 30,000 inputs each take 0.6 ms of CPU time and give a row of 150 kB. The model sleeps 2.2 ms per call and 50 µs per row.
These are three alternating runs on cores that other work shared, so the rates vary more than the CPU times.

| Change | Model, µs per row | All processes, µs per row | Peak charge, GiB | Rows per batch | Rows/s |
|---|---|---|---|---|---|
| None | 194, 209, 219 | 1,095, 1,082, 1,114 | 3.75, 4.27, 4.19 | 1,047 to 1,304 | 2,561, 3,028, 2,857 |
| Buffers alone | 151, 209, 190 | 1,046, 1,111, 1,072 | 3.72, 4.11, 3.41 | 881 to 1,336 | 2,868, 2,803, 2,738 |
| Batch size alone | 173, 225, 208 | 1,053, 1,138, 1,113 | 3.77, 4.60, 4.47 | 1,390 to 1,557 | 2,739, 2,882, 3,021 |
| **Both** | 66, 68, 59 | 902, 926, 891 | 1.13, 0.76, 0.79 | 310 to 366 | 3,420, 3,801, 4,492 |

We expected each change to gain by itself, and neither does. The likely reason is that the page faults count as the model's time, so that the plan takes the model for the limit and enlarges
the batch, which faults in new buffers and arena pages. A model that is within 1.25 times of its decoders still gets large batches.

A model that is the limit keeps its batches. With 8 ms per call and 0.5 ms per row it ran at 1,471, 1,492 and 1,479 rows/s against 1,373, 1,471 and 1,475, with 730 to 760 rows per batch in both.

### Against release 187154c

A job with the costs of the first table ran alternately in the release and in f698d3f0, on a Xeon whose other cores were busy. The target of 1 GiB is **missed** in one run of three, as it was above.

| | Peak of the worker, GiB | Median rows per batch | Rows/s |
|---|---|---|---|
| 187154c | 3.11, 2.87, 3.79 | 3,072 | 3,545, 3,927, 3,550 |
| f698d3f0 | 0.70, 1.11, 0.77 | 384 | 4,670, 4,585, 4,757 |

The high run had the same median batch as the others, and was not profiled.
