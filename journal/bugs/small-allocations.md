# Inputs that pass the budget in small steps idled the models

**Found by** an independent test of the busy-model promise.

**How it showed.** Five inputs of 800 that allocate 64 times 32 MiB on workers of 640 MiB were started 20 to 22 times, and the
models were 0.72 to 0.75 busy.

**Cause.** Only a single request above 1/8 of the budget was conclusive, so each such input restarted twice with smaller windows,
although the memory was its own heap. A model that was waiting to start for rows that had since been dropped also restarted the input.

**Fix.** A stall is conclusive if the input's heap is above half of the capacity, and neither the arena nor the other executors'
growth covers the shortfall. A first attempt in fused stages is exempt, because its executor keeps blocks that a retry does not.
A start that no row needs any more is cancelled.

**Cost.** None for valid inputs. The model is still evicted once per oversized input: an entry needs an attempt that ran alone.

**Test.** `test_input_whose_small_allocations_fill_the_budget_is_not_started_again` in `tests/worker/test_evidence.py`.

**Result.** That case is now 0.86 to 0.88 busy (three runs), with 8 to 10 starts. The promise check without faults still misses 0.85.
On three cores of a loaded machine, `clips` with seed 7150 was 0.59 busy in 108 s, against 0.79 in 75 s for the last release (one run
each). About 27 s of that were at the end, while [hanging inputs](short-hangs.md) were tried again.

**Tried without a clear gain.** After each eviction the input gets its next 32 MiB, the worker takes on new work, and draining it
again takes 3 s. One run each, as the busy share:

| Change | `clips` | `ordered` | `service` |
|---|---|---|---|
| None | 0.59 | 0.59 | 0.41 |
| The worker stays throttled for 0.4 s after such a grant | 0.66 | 0.65 | 0.45 |
| It also refuses rows from peers at once | 0.67 | 0.61 | |

The second left the first case at 0.85 to 0.88 (three runs). Neither reaches the target, and single runs under load cannot show so small
a gain, so both were removed. The [tail of those runs](short-hangs.md) had hidden the gain.

**Second fix.** A trace showed two oversized inputs disturbing three workers for 27 s. Both changes are therefore back, for 0.5 s after a grant
to a heap of over 1/8 of the budget that has stalled the worker. Workers were also drained for attempts that a peer had already ended, so
such an executor is now stopped at once. The last two tests of `tests/worker/test_evidence.py` show both.
`tests/known_issues/test_busy_model.py` shows the eviction that remains.

**The promise check still misses 0.85.** Without faults, with 1,600 inputs on six cores of a loaded machine, one run each in turn.
No worker passed 572 of its 640 MiB.

| Busy share | `clips`, seed 7150 | `clips`, 4101 | `ordered`, 7158 |
|---|---|---|---|
| a55ee90 | 0.86 | 0.74 | 0.85 |
| ebaa630 | 0.82 | 0.69 | 0.67 |

Traces of `clips` and `service` show these remaining causes, for which no fix was tried:

- While the models are saturated, the rounds of failed inputs are 12 to 25 s apart, so most of them run after the other work.
- The check's invalid rows have a random value, so each of those inputs takes [21 attempts](moving-failures.md).
- An input that kills its executor does so ten times, and often gets its isolated attempts only at the end.
- After a large heap the plan keeps one decoder for about a minute, and a hang then blocks all inputs of that worker.

[Later fixes](idle-models.md) address the first two.
