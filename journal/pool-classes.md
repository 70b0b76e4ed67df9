# Who decides when an executor runs

## Problem

One pool class served five kinds of stage. Its decisions were spread over three modules that changed each
other's state, and each branched on the kind. Batches took 30 to 300 sizes in one job, and a compiled model
pays for each.

## Options

| Option | Result |
|---|---|
| Keep the modules, and pass the kind as data | Not built. The branches stay |
| **One class per kind, with the shared rules in their base** | Chosen. The simulated efficiency of 48 seeds is unchanged, at a median of 0.953. The code is not shorter |
| Let the plan weigh each stage's batch memory against an executor | Removed |
| **Solve the plan again with all batches halved** | Chosen. It replaces those rules |

## Changes that came with it

Single runs on 8 cores. They were measured together, so no gain belongs to one of them alone.

| Change | Before | After |
|---|---|---|
| Sizes of 1, 2, 3, 4, 6, 8 and so on, filled exactly by splitting a segment: sizes per job | 21 to 302 | 9 to 22 |
| The large inputs of a lease start first, and sizes grow fourfold: idle cores on real video | 12.8% | 7.1% |
| All of these: 16 drawn workloads, relative to bare processes | within the noise | |

Measured by itself: segments at the end of a job had at most 8 rows. With 5 ms of work instead, one input of
500,000 small rows takes 2.8 s, not 8.2 s.

## Wrong guesses

- Any predicted gain would justify smaller batches. Small tasks raise the measured cost per row, which asked
  for another executor, and so for smaller batches, down to one row. Each halving must now gain 2%.
- A first comparison showed the new code 2 to 13 points ahead. The old code had run first, on virtual
  machines whose memory was cold.
- A stage that has not run is presumed to be the bottleneck. On a worker that only embeds its peers' rows,
  that lasted for the whole job.
- A larger batch never costs more per row. On 64 machines, ResNet-18 reached 88 rows, whose activations malloc
  unmapped after each call: 0.88 of a serial loop. With its heap limited to 128 MiB, it reaches 0.97.
- Halving would be harmless if nothing fits anyway. A stage fell from 7 rows to one to save 0.6 MB, and its job
  took three times as long.
