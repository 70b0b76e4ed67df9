# Library pages and the budget

## Problem

Library pages were only polled, with a slack of 12 MiB plus 1/64 of the budget. With large folios, one fault maps up to
2 MiB. Under load, a model of 780 MiB took a 1,024 MiB worker 96 KiB over its budget.

That breach did not recur in 20 runs. With the writer's import delayed by 1.5 s, each of six peaks (993-1,007 MiB) fell in
that import, with 52-80 MiB of library pages. A stage that held 780 MiB and then imported torch reached **1,004-1,034 MiB**.
The monitor's CPU limit delays polls most during imports: one trace showed a gap of 0.5 s.

Figures are from an x86-64 guest (Linux 7.3, ext4, CPython 3.11), on eight cores of a shared machine.

| Import, MiB, one run each | Mapped | Made resident | Most between two gated calls |
|---|---|---|---|
| The writer (pyarrow 27) | 111 | 65 | 23 |
| PyAV 19 | 90 | 18 | 13 |
| torch 2.13 for CPU, as pip wrote it | 354 | 63 | 21 |
| The same, each file rewritten in one `write` | 354 | 141 | 29 |
| torch 2.14 for CUDA, rewritten likewise | over 1,258 | 462 | 74 |

## Options

| Option | Verdict |
|---|---|
| Charge libraries in full | Not built: 2 to 5 times what they use |
| A capped charge until the next poll | Not built. A poll can precede the faults, and any cap refuses some job that fits |
| Read RssFile at each request | Chosen. It limits unseen growth to the last column, which can exceed the slack |
| A reserve while libraries load, waived when the worker stalls | Chosen, to cover that column. The writer has it from its start |
| Unmap pages after the import | Kept for the writer: 73 MiB fall to 4, and its warmup restores 29 before it is ready. In a stage, the pages would return ungated |

A request is also not treated as stalled while the last poll is known to include pages that have been released.

## Results

| Case | Before | After |
|---|---|---|
| 780 MiB of heap, then `import torch`, in 1,024 MiB (an error entry both times), four runs | 1,004-1,034 MiB | 953-962 MiB |
| `tests/budget/test_libraries.py`: a model imports beside an input that fills 1,024 MiB | 1,071 MiB | within the budget |
| The same file: two cases of unpolled pages in 512 MiB | 601 and 697 MiB | within the budget |
| torch for CUDA in 1,536 MiB, two runs | 5.6, 6.7 s | 5.5, 5.8 s |

| Cost, three alternating runs | Before | After |
|---|---|---|
| Executor start, median of 60 | 21-29 ms | 21-25 ms |
| Ten inputs in 512 MiB or 4 GiB, median of five | 0.34-0.37 s | 0.31-0.39 s |
| The same in 288 MiB | 0.33-0.37 s | 0.36, 0.38, **0.69 s** |
| 60 subprocesses that import PyAV, in 1,024 MiB | 2.4-2.5 s | 2.2-2.5 s |
| The same in 512 MiB | 2.3-2.6 s | 2.2-2.9 s |
| The same in 320 MiB | 3.2-4.2 s | **4.9-6.1 s** |

## Wrong guesses

- Waiving the reserve at a stall seemed safe. One input that filled the worker still took it to 1,070 MiB, so inputs are
  preempted first. With one preemption per input and a waiver that outlasted its executor, a loaded run reached 1,083 MiB.
- A reserve of 1/8 of the budget on top of the slack took ten inputs in 288 MiB from 0.3 to 0.6-0.8 s.
- Reading `/proc/PID/status` at every request until the next poll took the subprocess job in 1,024 MiB to 3.0-3.8 s.
- `measure_heap` once exceeded a test's limit by 8 KiB. Folios were not the cause: a poll had found the relocation
  tables of two libraries, which leave VmData when the loader makes them read-only.

## Limits

- After a waiver, and at the first use of library code, only the slack covers growth. A first convolution in torch touched
  28 MiB between two gated calls.
- `_ENGINE_BYTES` is 192 MiB. The engine took 152-162 MiB, and 187-192 with numpy and pyarrow rewritten in one `write`.
- With those rewritten libraries, the test of a 768 MiB model in 1,024 MiB passed 1 of 6 runs both before and after. It
  failed after about 30 s before, and now within 5 s. Letting a starting model evict unused executors passed 1 of 3.
