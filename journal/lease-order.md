# The order of inputs, and when to copy one

## Problem

Manifests are often sorted by source or date, so a long run of decode-heavy inputs can follow a run of
model-heavy ones, and one resource idles in each. A large input that starts last prolongs the job. And
near the end, idle workers copied every unfinished input, which took 11% of saturated models' time.

## Stripes

Simulated efficiency of 4 workers on 300 small clips followed by 300 large ones, where the first half is
bound by the model and the second by decoding (median and range of 8 seeds):

| Leases take | Efficiency |
|---|---|
| The lowest positions | 0.963 (0.947-0.972) |
| Equal parts of 4 distant stripes | 0.991 (0.989-0.994) |
| **One of 4 stripes per worker; fewer workers mix stripes** | 0.992 (0.988-0.994) |

Before the planner, the same comparison gave 0.93, 0.98 with 4 stripes and 0.99 with 8. On the model-bound
workloads (`weekly`, `burst`, `heavy-first`, `heavy-middle`, `heavy-last`, `drifting`, `resolutions`), 1, 4 and
8 stripes were within 0.01 of each other. Each stripe needs a cursor in the manifest's reader, so 4 were kept.

The wrong guess was that stripes must be mixed within a worker. Pairing moves rows to idle models and
cores anyway. Mixing also made every data file span most ids, which defeats the files' statistics.

A position no longer says how old an input is. Queues are first in, first out, and lost inputs are marked.

## Large inputs first

An input of over three times its lease's mean size starts before the others. For 300 files with Pareto
sizes and a stage whose time follows the size, on 8 slots, efficiency went from 0.84, 0.80 and 0.75 to 0.96,
0.91 and 0.94 (real processes, three seeds, shared cores). Sorting the whole backlog was not built: small
inputs would wait until the end of a long job, and the largest would all need memory at once.

A job of 32 clips on 8 cores came in three leases, each sorted by itself, so the long clips of the last
lease started last and 9 to 22% of the cores idled after the start. A lease that is shorter than its request now
sorts a backlog of up to 512 inputs. A prototype of that took 9.4, 9.1 and 9.6 s against 10.5, 10.7 and 10.6 s
(real H.264, three orders, alternating, shared cores).

## Revocation

On 300 machines, models were 99.5% busy until 80 s, and a job with a bound of 91 s then had a tail of 55 s.
Fetched inputs counted as started, so a worker with a heavy backlog could not give them back. They can
now be revoked until a stage of the user has seen them. The parts of a split video wait in the same queue,
and were revoked too until segments with a path were excluded.

## Copies

A copy starts from the beginning, so it wins only if the holder is much slower or never finishes.

| Rule | Result |
|---|---|
| Any unfinished input, to any worker that is idle for 1 s, or 5 s if it competes for a stage | 11% of the models' time with separate decode and model workers; 0.49 efficiency for one long input on two workers |
| **Only from a holder that is silent, stuck, or 3 times slower per row than the idle workers; never to a worker whose other stages are all busy** | No repeated row in `disaggregated` (one run) |

An input that seems to hang is not copied but gets its trial early, so that its two timeouts overlap.

## Pairing by rates

Workers report the rows per second that they could hand over and take. Existing pairs carry what they
can, and the largest remaining surplus is paired with the largest deficit. This replaced two booleans,
with which every worker that was briefly short of rows got one more peer. Its gain alone was not measured.
