# A hang holds no capacity

## Problem

With 2.5% of hanging inputs and the default `timeout_s=600`, six workers of 187154c reached a goodput of 0.96 until 440 s and then 0, or 0.50
overall. After 1,500 s, 76% of the inputs had an outcome, against a bound of 920 s. A hung executor counted against the limit of 8 per core for
the whole timeout, and the inputs in its task waited behind it. A stall was recognized after 60 s, but that freed nothing.

## Decision

The executor of a stalled call is *detached* from its pool, and the ledger charges it as before. The rules are in
[the failure policy](../docs/internals/failure-policy.md#hangs-and-crashes-on-a-worker). Stopping anything needs more evidence than detaching: the
call must also have taken twice as long as any step of the last few timeouts.

| Question | Choice | Alternative |
|---|---|---|
| The inputs behind the call | Copies of their segments are queued, and the executor's output for them is dropped | Kill the executor and run the input alone. That is simpler, but a valid slow call loses its work, and a model that compiles for 20 s would be killed for ever |
| Telling the executor about those copies | It is not told | `DiscardAttempts`. An executor that read it after its task would skip a later task of the same attempt |
| Calls that compute | Niceness 19, and only CPU time counts against the timeout. One call per worker keeps its priority | Wall time would give valid calls an entry. With all calls at the lowest priority, no slow valid one ends on a busy worker, so the threshold never rises |
| A slot | It passes to a spare that has loaded | Start a replacement at once. If the device holds only one copy, its failure would exclude the worker |
| Async stages and `fetch` | The supervisor asks old tasks what is left, twice a second | A timer in each runner. A task of 64 rows with one hang otherwise counts in full, so 8 of them block an executor |
| A stage without `resources` that fits only once | Its executor is not detached | Detach it. The replacement then waits for memory, and a valid slow batch loses its model |
| A full budget | The youngest call is stopped, and waits as a suspect | Wait for a timeout. The job then takes as long, but the models idle and the valid inputs commit last |

## Results

Real processes, one run each, with the six workers of a job on one core and a model that sleeps. Every committed row was verified.

| Job | Goodput | Hanging inputs after the last valid one |
|---|---|---|
| 140 hangs (2.5%), 600 s, 512 MiB | 0.977 steady, and 0.94 until the last valid input, at 954 s at most | **5 entries** after 750 s |
| The same with 2 GiB | 0.982 steady, and 0.94 | 134 entries after 630 s, and **137** after 750 s |
| 174 hangs (3.3%), 600 s, 2 GiB, a later commit | 0.986 steady | All within 618 s, with two attempts each. No call was stopped early |
| 133 hangs (8.5%), 200 s, 2 GiB, a later commit | 0.949 steady | All, and the job ended within 215 s |
| 9 spinning calls (3.6%), 30 s, 2 workers on one core | 0.912 steady | All within 137 s |
| 8 hangs (1.3%) in a model with a slot and a load of 5 s, 90 s, 4 workers of 1 GiB | 0.841 steady | All within 83 s |
| Simulated: 140 hangs, 600 s, 1,700 MiB | 0.997 | All within 594 s |

**The tail at 512 MiB misses one timeout and a minute.** Two attempts at each input keep 30 to 45 executors per worker stalled. Each is charged
27.5 MiB, and about 10 fit (calculated). Only 7.5 MiB of that is private. Charging such pages by use, or suspending the executors in turn, would fit 17 to 28
(calculated) and weaken the budget's bound, so neither is built. At 2 GiB, the simulator puts up to 54 on one worker, which is near that
budget too. The cause of the six late entries was not traced, and the later run had none. Spinning calls need their CPU time twice, whatever is scheduled.

Memory is the true limit at 512 MiB, and lost progress is not. In a simulation of 46 hangs on two such workers, with a timeout of 120 s, exactly 92 calls reached
their timeout. Calls that were stopped earlier had run for 1,224 s, against 11,040 s. The tail was 411 s, and 26 executors need 425 s for 92 timeouts.
Entries come late in that time, because first attempts run before second ones. Further causes are in [hang-tail.md](bugs/hang-tail.md).

### Measured again, with two remedies

One seed with 121 hangs (2.2%) and a timeout of 600 s, at 8d80bcfb. The three jobs shared two cores of a heavily loaded machine, and were stopped after 1,750 s. The target is an end within 660 s of the last valid input.

| Workers | Steady goodput | Last valid input | Entries 660 s later |
|---|---|---|---|
| 512 MiB | 0.979 | 955 s at most | 6 |
| 512 MiB with `--memory-enforcement poll`, which charges pages by use | 0.952 | 996 s | 20 |
| 2 GiB | 0.945 | 1,015 s | 120 |

So charging by use gains a factor of three, and is far from enough. Only the larger budget nearly meets the target. Its last input had no entry after 735 s, and the cause was not traced.
A shorter job with the same budget (114 hangs, a timeout of 100 s, a log of each hanging call) had no such input, and ended 114 s after 99% of its valid ones.
That log shows a third attempt at 86 inputs, which starts when the first times out and is cancelled by the entry. For the last inputs, that is about 15 s later.

## What failed

- **Waits for credit counted as steps.** A grant marks the executor as active, so a decoder's minute of backpressure became its longest step, and hid all hangs. The
  simulator showed detached executors that returned to their pool.
- **A threshold of 16 s alone.** With two computing decoders per worker and 8% of hangs, simulated goodput was 0.66. It is 0.99 with 1 s in stages that
  already have a stalled call, together with confirming attempts that wait for room.
- **Preemption whenever the plan was short of memory.** Retries that were not yet stalled inflated the plan, which stopped calls that had run for minutes.
  The shortage must now last a second, and rows that are no suspects must be waiting.
- **Confirming attempts at valid calls.** On one core, 400 inputs of 0.05 s, of which four computed for 25 s, took 122.7 s before. With detaching they took 244 s,
  because each slow call ran twice, and 226 s when copies only waited for an idle core. They take 123.9 s now that a copy ends as soon as the call returns.
