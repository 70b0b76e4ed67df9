# One failure policy

## Problem

At 52cf5c4, seven mechanisms reacted to one exception, and none knew the others: two retry classes, a call
sizer, a batch ceiling, executor health, weighted trials, a worker fault detector and a throttle
([failure-attribution.md](failure-attribution.md)). Two lists of exception names decided outcomes.

| Case | 52cf5c4 | Now |
|---|---|---|
| 3% of batch calls raise | 18 rows/s instead of 1,420 | 2.0 to 3.4% less throughput |
| A quarter of the inputs raise `TimeoutError` for 8 s | 50 entries | None |
| 150 rows of one input, 100 calls per 20 s | Never commits | 43 s; the bound is 20 s |
| One input breaks its model | 7 to 35 loads | At most 6 |
| 500 invalid inputs in an async stage | Over 240 s | 4 s |
| Every row has a `Path`; an async call blocks | Never ends | 1 s; 7 s |
| 400,000 inputs, half invalid, against all valid | 2.24 to 2.35 times | 2.03 to 2.26 times |

All runs shared a machine with a load of 20 to 70 on 32 cores. Ranges are of three runs, other figures of one.

## Decisions

**The coordinator drives rounds; a worker only runs controls.** A trial was a three-phase program on one
worker, and a paired control borrowed its suspect's position. That gave a stateful stage rows twice, and
hid a blocking async call. Now one check ends a round and begins the next, and held inputs use ordinary
expedited leases. Replay uses the same controls.

**Counts calibrate themselves instead of being weighed.** If a valid input has failed n times in a row, an
entry needs 3n more failures of that type. An entry waits for the rest of its round, whose successes supply n.

**Executor health without a control per input.** An error is harmless once a later call has succeeded, so a
run of invalid inputs needs no pairing. Keying that by type and source line was a wrong guess: all errors of a
C++ library share a line. Comparing messages failed for those that vary. A control with that error now revokes it.

**Seeing the network.** An audit hook sees Python's connections, and the open descriptors show those of native
libraries. A child process counts as network use, since its sockets cannot be seen. Adding `socket` to the
allocation gate would miss nothing, but costs a round trip per connection and is absent under polling. Not built.

**How long a call is repeated.** An invalid row and a closed quota window look alike in one executor.

| Option | Result |
|---|---|
| A minute from the start | Not built: each executor that meets an invalid row loses a minute |
| Call the stage again with the last row that succeeded | Not built: a second kind of control, and a new executor has no such row. It would save the first window |
| Twice the stage's latest outage, as the coordinator measures it | 82 s for the quota above |
| **The same, and 70 s for a lone probe while nothing is committed** | 43 s |

Ten inputs of 50 rows at 100 calls per 10 s have a bound of 40 s. At first, 2 were committed after 90 s. With
calls that share what they learn, aligned polls and one control while the circuit is open, 5 were; with close
outages summed, 7; and once the duration arrived before the next round, all 10 in 53 s.

**The copy for a retry.** Copying arrays only in stages that use the network cost a short job with 3% failed
calls 32% of its throughput, because each executor's first failure restarted an input. Copies may now take 1%
of a stage's time: 2.8 to 6.0%. The first version passed on what it could not copy, so a retry got an
exhausted generator and committed wrong rows. A review found that.

**Invalid rows in batches.** The AIMD limit replaces the square-root rule, with a floor of five times a call's
fixed cost. Retried inputs first joined full batches, which were bisected again: one early invalid input made a
job 1.49 times as long, and 1% of them 2.16 times. Run apart, they cost 1.01 and 1.8 times.

**Call shares.** A worker keeps its share for 8 s without a coordinator, which spans a takeover of about 7 s.
A lost worker's share is reused after 18 s, even if its connection was closed. With 10 s for that case, a half-open
connection gave 15 calls against a limit of 10 for 4 s.

## What the simulator found

It repeats no call in place, so the rounds alone must be right. Each of these was one seed in about 10,000:

- A probe was revoked, and ran elsewhere as an ordinary input in a broken executor, forever.
- A probe that failed in a later stage, or was lost with a worker, let its own stage stop the job.
- An executor that was broken by an attempt that had already ended counted as new.
- One input's crash, being the latest failure, cancelled the 15 s that another's outage needed.
- The longest streak of refused controls underestimated how often a longer input fails.
- Random refusals of a job's only control looked like separate outages, each of which counted once.

In one more seed, a long input was refused eight times beside controls of one row. The simulated executor had
reported every failure at row 0. It now reports the row, as a real one does for a call that it cannot repeat.

## Second pass: wrong results, and what could be deleted

**Stages that remember rows.** A deduplicating filter dropped the rows of a repeated call or input, also at 52cf5c4,
and replay left committed rows in its state. Constructing the stage again before each repetition would lose its state
and reload a model for each control. Never repeating its calls would keep a long input from finishing. Neither was built.
Repetitions now go to a temporary instance, but only once calls have changed the size of a collection that the stage holds.

That took a cache for such state. A new instance now gets one row twice, and collections that prove to be caches are ignored.
Comparing the outputs alone would mistake a limit of three rows per key for a cache, so the second call must also change no item.
Single runs of a filter with a growing dict, on one core with 1 GiB:

| Model and failures | b96cbed | Without the cache test | With it |
|---|---|---|---|
| Loads in 2 s; 3% of 1,000 calls fail | 5.9 s, 1 load | Over 40 s, 19 loads by then | 8 s, 2 loads |
| Loads in 2 s; 20 of 400 inputs are invalid | 4.3 s, 1 load | Over 40 s, 20 loads by then | 6 s, 2 loads |
| 450 MiB, loads in under 1 s; 3% of 1,000 calls fail | 4.7 s, 1 load | Over 40 s, 60 loads by then | 5 s, 2 loads, one at a time |

A list that grows with each call, such as a log of latencies, fails that test: 4 invalid inputs caused 48 loads in 95 s. Ignoring all
lists would lose rows of a filter that searches one. A list is now ignored if 32 more entries for a row leave its output the same.

**A failure needs a success on its worker.** Controls passed on a healthy worker, a broken one stole the round, and
its failures counted. Checks now run where inputs have failed. That also finds faulty workers, so the detector on heartbeat
counters went. So did the two streak limits for executors: only a control or a probe replaces one.

**Quotas.** 600 drawn jobs on the fake workers of `tests/coordinator/test_rounds.py`, which repeat no call in place, with broken
workers, outages, quotas and up to 80% refusals (simulated):

| Policy | Wrong entries | Stopped | Not finished after 1,200 s |
|---|---|---|---|
| b96cbed | 14 | 26 | 8 |
| With successes per worker | 4 | 0 | 10 |
| 5717629 | 0 | 0 | 10 |

In those four, invalid inputs used up each window before the round reached its last input. On jobs that all have a quota:

| Rounds of a throttled stage | Jobs with wrong entries |
|---|---|
| An input runs alone after four failures | 6 of 1,000: any fixed schedule locks to the windows |
| Random subsets, and a varying number of controls (5ce8f96) | 1 of 500: checks between overlapping rounds took the quota |
| **Random subsets, and a check waits for its round** | 0 of 1,000 |

Presuming an outage of 2.5 s from the first failure on made a sticky `ConnectionError` take 165 s instead of 18, because each
new executor waited. Presuming it only for the deciding attempt takes 27 s.

**Partial hangs.** Rows without integers all had one key, so hangs at different rows counted as the same failure. The key now
covers all scalars and arrays. A rare possible outage needs six failures instead of two or three.

**A million invalid inputs.** One requeued input held back all entries, whose commit then took the last 7 of 28 s.

| Time with half of the inputs invalid, over that of valid ones | Before | After |
|---|---|---|
| 1,000,000 inputs on a shared machine, where valid ones take 12 to 17 s | 2.40, 2.53 (1b7fd5d) | 1.92, 2.39 |
| 2,000,000 on a machine where they take 34 to 41 s, alternating | 1.32, 1.51, 1.63 (b96cbed) | 1.25, 1.36, 1.37 |

**`dirty` did not regress.** Its 0.89 and 0.76 were single runs on different machines. The idle time at the end is a hanging input
that starts within its timeout of 5 s of the end, plus up to 1.6 s until its copy starts. The first version of the rule above did not
count the copy's timeout on an idle worker; one run with a third timeout reached 0.72. Alternating runs on 16 cores, whose commits
also differ outside the policy:

| Seed of the data | 52cf5c4 | 5717629 |
|---|---|---|
| 5, with five hangs | 0.74, 0.77, 0.79, 0.80 | 0.82, 0.88, 0.91, 0.93 |
| 9127 | 0.83, 0.92, 0.93, 0.94 | 0.94, 0.95, 0.95, 0.95 |

## Misses

- The policy has 1,551 lines, against 1,698 at b96cbed, 1,367 at 52cf5c4 and a target of 650. That counts all lines of `coordinator/attribution/`
  without `quarantine.py` and `oversize.py`, the executor's `retries.py` and `classification.py` (formerly `call_sizing.py`), and the worker's
  `failures.py` and `controls.py`. Retries and classification alone take 469.
- An invalid input takes two attempts, and the supervisor's cost per attempt limits trivial inputs.
- An ordered stage, a decoder and a blocking call that hangs cannot be repeated in place. If 1% of their calls
  fail at random, an input of 1,500 rows gets an entry after 200 attempts.
- A quota that refuses a long input for over 5 s, but never a control, can cause an entry.
- Many blocking executors with large batches can use up a quota per row with calls that fail.
- A timeout in a stage without network use gets no 15 s, so a mount that hangs for some inputs can cause entries.
