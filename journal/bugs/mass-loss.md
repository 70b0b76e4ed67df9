# Repeated mass loss saturated the coordinator

**Found by** an independent test at the limits.

**Symptom.** With 48 workers and inputs of 1 ms, three losses of a third cut commits to 0 to 8% of the rate (36% when we reproduced it). With 2,016 workers, a second loss
dropped all 1,344 survivors, and 252 valid inputs ran alone.

**Cause.** Each input that was lost twice had a record, and `DeathLog` classified all of them every second: 81% of the samples. Each message visited all leases of suspects,
all workers or all deaths. Lost inputs went to every survivor, also to dead ones whose closed connections were still queued, so each death of the next loss involved a
repeated input. None joined the base rate, and all those inputs became suspects.

**Fix.**

- Inputs with equal losses share one `LossHistory`. A message updates only the histories of its inputs, and a tick classifies at most 256. The base rate is a sum per second, updated in place.
- Deaths within 10 s form an event. If n workers, a share p, die in each, then n·p^k inputs are lost k more times by chance, and such a loss counts only once that is at most 1.
  Those deaths therefore stay in the base rate, which explains the few inputs that are lost more often. With p capped at a third, many fatal inputs still exceed the bound.
- After a second departure within one tick, lost inputs wait for the tick, which follows all queued closes. Their shares are contiguous: interleaved ones touched every block of the lease table.
- A message compares at most 16 suspects with 16 hosts. The checks for stalled writers visited all workers for each heartbeat of a store outage, and now do so once per tick.
  An isolation no longer updates the peers of all workers, and the departed workers and running canaries are indexed.

**Result.** One run each, on five cores of a loaded machine. The 48 workers commit at 99% of the nominal rate from 25 s after the third loss. 3,000 light workers lost a third five times, once by resets and once
silently with a takeover: both runs lost exactly those 5,000 workers, isolated no input, and had no wrong row. The 500 original workers that were spared stayed 100% busy.

**What failed.**

| Attempt | Result |
|---|---|
| No loss in an event ever counts | Not built. Fatal inputs that start together die together, for ever |
| The rule for events alone | 48 simulated workers and five losses isolated valid inputs for 5 of 10 seeds: leases to dead workers used up the allowance within one event. With the wait for the tick, 0 of 10, also after eight losses |
| Isolating at once | The first death of an event is classified before the others are known. An input with excused losses now waits 10 s before it runs alone |

**Cost.** Fatal inputs that kill a third of the workers at once each kill about log₃(n) + 1 more. Clusters of up to 4 workers, and a single fatal input, are unaffected.
In a cluster of 12, five losses of a third still isolate a valid input that never makes progress (7 of 10 seeds). A lost input takes one dictionary entry until its outcome.

**Tests.** `tests/coordinator/test_repeated_mass_loss.py`, which counts executed lines instead of time.

## Small fleets

The rule counted each death as one chance of another loss, although its inputs are spread over all survivors. Now n is the number of the other deaths' inputs, at most their number times the survivors.

| Of 8 seeds with five losses of a third, simulated: those that isolate an input | 6 workers | 9 | 12 | 24 |
|---|---|---|---|---|
| Before | 2 | 6 | 8 | 2 |
| After | 2 | 6 | 1 | 0 |

**What failed.** With that n in events that take half of the survivors or more, four fatal inputs on four workers killed 27 instead of at most 24, and a third of 48 workers 10.6 each instead of 8.8. Such events keep the earlier n, and those counts are unchanged.
Two or three deaths at once are also what two or three fatal inputs cause, so clusters of 6 or 9 workers still isolate inputs.
