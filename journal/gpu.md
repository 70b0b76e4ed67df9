# The first runs on a GPU

## Problem

Everything about devices had been tested with stand-ins that sleep. Whether CUDA works behind the allocation gate was unknown.

One NVIDIA H200 with 16 cores, torch 2.11, vision transformers in bfloat16, JPEG files of 500 × 375 (`python -m benchmarks.gpu`).

## What worked unchanged

CUDA under the gate, pinned memory, `torch.compile`, tensors returned from the device, two executors on one device, and a
device that runs out of memory above five rows. A device-side assertion cost one error entry and four model loads. A worker
with the small model peaked at 1.2 GiB, and was refused by name in 1.1 GiB.

## What did not

The large model ran at 3,537, 3,625 and 3,863 rows/s, against 4,173 behind a tuned `DataLoader`. Its batches had 64 rows.

| Rows per call, without the engine | 32 | 64 | 128 | 256 | 1,024 |
|---|---|---|---|---|---|
| Rows/s from pageable memory | 3,502 | 3,998 | 4,181 | 4,238 | 4,205 |
| From registered memory | 3,697 | 4,295 | 4,397 | 4,513 | 4,525 |

We had guessed that a device shows as a stage that sleeps. CUDA spins, so the stage used a whole core, and the plan gave it
the batches of a CPU model.

| Option | Result |
|---|---|
| Two executors on the device, so that one copies while the other computes | 3,319 rows/s, beside another job's compilation on the same machine |
| Register the batch buffers with CUDA | Not built. It would gain up to 6%, and tie the engine to one vendor's library |
| **Calls of at least 60 ms for every stage with slots** | Chosen |

## After the batch buffers became smaller

The question was whether a lower peak of memory in front of a model costs a device anything. Release 187154c and cca0f96 ran `model-bound` alternately on one H200, twice three jobs each.

| | Rows/s | Median rows per call | Of the bare model (4,034 to 4,043) |
|---|---|---|---|
| 187154c | 3,014, 3,178, 3,283, 3,349, 3,421, 3,463 | 48 to 512 | 0.75 to 0.86 |
| cca0f96 | 3,684, 3,720, 3,738, 3,781, 3,782, 3,829 | 128 to 768 | 0.91 to 0.95 |

It does not. A tuned `DataLoader` is still ahead, at 4,051 to 4,092, with pinned memory. One of three jobs of half the length kept batches of 64 rows, and reached 0.86.
