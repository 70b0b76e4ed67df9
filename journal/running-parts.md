# Storing the finished GOPs of a running part

## Problem

The archive job on 3 workers of 2 cores, with a loss every 45 to 60 s, decoded 33 machine-seconds again per loss, where the limit is 30. Its traces showed:

| Cause | Evidence |
|---|---|
| A notice saved almost nothing | Two parts ran until the worker's exit and were discarded whole, although both models had computed 465 of their 479 rows |
| Parts took 40 to 46 s where 20 s are planned | All parts of an input are chosen at its start, from an estimate of the decoding cost and from the row rate of *earlier* inputs |
| The parts of healthy peers are discarded too | An attempt starts again when any worker that has its rows is lost |

All three have one origin: a [part](stored-parts.md) was the unit of scheduling and also the unit of durability.

## Options

Only the last was built, so the others have no measurements.

| Option | Verdict |
|---|---|
| Calibrate the cost estimate, or plan smaller parts | It cannot correct an input that is already divided, and does nothing for a notice. Each further part costs a request, a keyframe and 0.11 s |
| Stop a part at its next GOP when it is overdue or its worker drains, as `ShareTask` does | Each stop discards up to 24 MB of requested blocks. The finished prefix still needs a marker of its own |
| Store whole parts when an attempt is discarded | The retry is leased before the upload has been reported |
| **A running part appends markers and continues** | No decoding or reading is repeated, and the planned size of a part no longer bounds the loss |

## Design

A queued part's row names the input's digest and the part's units. The part appends a marker when the decoder yields the first row of a GOP, by when all checks of the earlier ones have passed
(`RowSplit.can_stop_early`), and a last one when the decoder has ended. The splitting executor no longer appends markers for those parts, so the markers of a table are disjoint by construction.
The writer accepts markers at any depth of the segment tree. A part that is divided or shared passes its units on.

The interval is 10 s, and one GOP while the worker drains. The writer's interval of 4 s still joins adjacent ranges. A part of 20 s becomes two or three objects per table instead of one: about 1,000 to 1,400
requests per second for 4,800 cores and two tables (calculated). With the 5 s of one-pass inputs it would be 2,000, each of which is also a message to the coordinator, to save 2.5 s per running part.

## Measurements

`benchmarks.archive --workers 2 --cpus 1 --minutes-per-core 12 --preempt notice --interval-s 30`. Other processes took a third to over half of the cores, so only the repeated work, which is counted in rows, is comparable.
Every row was right in each finished run. The first seed ran before inputs of one part had markers.

| Seed | Version | Losses | Repeated per loss | Bytes | Wall time; the decoders' share of the cores |
|---|---|---|---|---|---|
| 8331 | Before | 4 | 10.7 machine-seconds | 1.38× | 182 s; 53% |
| 8331 | After | 7 | 6.0 | 1.63× | 293 s; 34% |
| 8442 | Before | | The run exceeded the experiment's time limit | | |
| 8442 | After | 6 | 7.5 | 1.57× | 255 s; 58% |

One pair of runs with workers of one core does **not establish** the gain for the job above, and the cost without faults was not isolated either. That run of the second seed read 1.03× the bytes, and its writers took 0.34% of the cores.

## Not covered

- An input whose estimate is below the interval of 10 s stores nothing, however long it takes. That spares short clips a digest and a marker.
- A draining worker's deadline restarts each attempt of which it holds rows. Healthy peers then lose their units since the latest marker, as after a silent loss.
- Until the loss of an input's writer is detected, its peers compute rows that nobody stores.
- A row of `split=` is stored only when it is whole.

## One slow store suspended all others

`test_drain_stores_each_unit_of_a_running_part` failed in 23 of 80 runs with 40 at once. Each of the two tables stores parts with half of the writer's idle time, and charges each store's wall time to that allowance.
A log showed a first store of 11 s, which ended at the same moment in separate runs, so the machine had probably stalled. The writer then stored nothing for 20 s more. The debt is now limited to the allowance's maximum. Then 40 of 40 runs passed; whether they met such a stall was not logged.
