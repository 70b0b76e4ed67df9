# Task size against memory

## Problem

Tasks of 300 ms halved the supervisor's CPU time and nearly doubled peak memory, to 0.58 to 0.70 of Ray
Data's. The target is 0.5. A model's rows are in memory four times: the running and the next task, each
in the arena and in the heap. The queue held one more task per model, and up to 96 MiB at the end.

## Options

| Option | Result |
|---|---|
| Free a task's rows in the arena once they are stacked | Not built: after a failed call, every clip in the batch would be decoded and embedded again from its start |
| Count the next tasks towards the window; fill gaps in the arena with smaller blocks; trim an idle executor's heap; 64 MiB at the end (3a173d3) | `burst`: 2,530 to 2,019 MiB, at 0.975 |
| Also 4 MiB tasks while a core is free, windows up to 64 MiB and 48 MiB at the end (4bcc687) | `burst`: 1,582 MiB, at 0.977. `disaggregated`: 3,678 to 3,107 MiB, but 0.931 to 0.892 and 0.915 |
| 4 MiB tasks always | `saturated`: 30% less memory, and 0.3 to 0.6 points slower |
| Tasks of 550 ms | `saturated`: 35% more memory, and no faster |
| No next task when the models fill all cores (4bcc687) | `saturated`: 16% less memory, and 0 to 0.3 points faster |

These are single runs, or two, beside other work. All but the first, fourth and fifth were kept.

One worker on `saturated`, three alternating runs on the same data:

| Commit | Efficiency | Share of 1 GiB |
|---|---|---|
| `baseline` | 0.899 **0.907** 0.920 | 0.25 |
| 9fc0010 | 0.921 **0.929** 0.932 | 0.52 |
| 8a2ea80 | 0.932 **0.942** 0.943 | 0.54 |
| 3a173d3 | 0.932 **0.935** 0.940 | 0.48 |
| 4bcc687 | 0.922 **0.924** 0.942 | 0.37 |
| 54d9a0a, with full-size blocks when no core is free | 0.930 **0.934** 0.942 | 0.42 |

Nothing between 9fc0010 and 8a2ea80 should matter much here, so the noise is about one point.

## Wrong guesses

- Smaller blocks seemed free. On `saturated` they raised the decoder's messages from 440 to 750.
- On a contended host, decoding workers started 12 executors on 4 cores. An executor that had been idle
  for a second and was waiting for a core counted as one whose first row is late.
- A test of batch sizes failed in 1 of 24 runs before these changes, and in 5 after. One oversized call
  made its neighbors wait, and each of them halved the limit again. It is now halved once per shortage.
