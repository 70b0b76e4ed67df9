# One record and one escalation per failed input

## Problem

Four ledgers (held inputs, the quarantine, kills and oversized inputs) passed inputs to each other, each with its own thresholds and routing. An entry was permanent, so it needed near proof.
A review proposed to make a wrong entry cheap and then delete about 1,100 of the 2,270 lines of `coordinator/attribution/`.

## Decisions

**One `FailureRecord`** holds an input's failures, losses, kills and failed budgets, and `escalation.py` derives the next attempt from it. A first loss stays in its death's bitmap, because one death can lose
thousands of inputs. Killed executors use the ordinary checks, with one last attempt alone. [Losses](base-rate.md) are compared with the base rate.

**Retries by later jobs.** The time and the count are columns beside `is_retryable`. Parquet columns outside the Delta schema were not built, because another program's `OPTIMIZE` would drop them.
A retried input still gets checks, so that a short outage does not use up a retry. Where the job would stop, it gets its entry again instead. That also fixes `retry_errors` without readable canaries.

**Hangs.** The confirming attempt starts once nothing is left to lease. An earlier one cannot decide while other work keeps the outage window at 10 minutes. With one worker it runs as a canary, because a worker
holds one lease per input. Stalled inputs no longer count as other work. A first timeout counts although its row is unknown, and timeouts that span 30 s need no six failures.

| Real processes, one run each | Result |
|---|---|
| 6 workers of 1 GiB, 22 of 619 inputs hang, `timeout_s=600` | Steady goodput 0.96; 2 attempts each; the job ends 605 s after 99% of the valid inputs |
| 3 of 400 inputs block in a socket call, `timeout_s=40`, `max_concurrency=4` | 150 s. It had not ended after 330 s while such timeouts needed six failures and copies took the shares |
| 12 workers, 28 of 2,178 inputs crash the model | 2 attempts each, 80 loads in all, steady goodput 0.91, 228 s. It took 7.9 attempts, 246 loads and 368 s while one row had several keys and each check waited for the reloading worker |

`dirty` at a quarter of its size (one worker, 4 cores, 2% hangs), alternately, seeds 501 to 503:

| | 226379c | Now |
|---|---|---|
| Efficiency until the last output | 0.74, 0.66, 0.85 | 0.83, 0.76, 0.89 |
| Tail, s | 13.7, 18.6, 3.0 | 15.1, 16.4, 2.8 |

That misses 0.90. The bounds are 13 to 30 s, of which the start takes 1.1 s and the last commit about as long. In some runs the last valid input also committed 3 to 4 s after the models had run dry; a call that hangs before it is the
likely cause. One run had a tail of 21.6 s, because a first timeout in an executor that had raised did not start the outage window. It does now.

**Quotas.** The wait in place was granted per input after two interruptions, so each input lost two windows. It also fed on itself: an input that always failed waited 1, 2, 6, 14, 28 and 58 s.
The stage now measures the interval between confirmed outages. The simulator, which now repeats calls with the executor's own `RetryBudget`, showed the rest. Job time over windows needed, 8 seeds (simulated):

| 50 calls per window; changes are cumulative | 2 inputs of 150 rows, 30 s | 8 of 100 rows and 2 invalid ones, 10 s |
|---|---|---|
| A wait per stage | 1.5 to 2.0 | 6.4 to 7.6; 4 of 8 stalled or failed |
| Canaries wait too | 2.0 to 2.5 | 2.8 to 2.9 |
| No check for an attempt that has not waited | 1.5 to 2.0 | 2.8 to 3.2 |
| A waiting call is not copied as stuck | 1.0 | 2.3 to 2.9 |

On real processes, 2 inputs of 120 rows at 50 calls per 30 s take 179 s for 144 s of windows. One invalid input beside four valid ones still takes 2.6 to 6.9 times the windows at 30 s (simulated), because its attempts and canaries use the quota.

A check that started during an outage can fail after a later check has passed. That counted as a second outage: after 60 s in which all calls hung, an invalid input was granted waits of 100 s, and had no entry at 320 s.
A timeout, or a check that finishes after a later one, now measures no interval.

**A row that fails once in every process** of a `flat_map` can never be computed, and a job with no other input never ended. Refusing the stage was a wrong guess: it failed jobs that had valid inputs.
After 14 children whose second call alone succeeds, the error is now the input's fault.

An async stage's connections were often missed, because uvloop raises no audit event. Its errors then needed no outage window. The loop's methods are now observed.

## The package did not shrink

It has about 2,370 lines. The four ledgers took 1,011, and their replacements about as many, with the base rate and the quota in them. Each further deletion was tried by disabling the rule, on the state machine's tests and on
400 drawn jobs with refusals, quotas, outages and broken workers (simulated). Before and after this work, 1 of those jobs has a wrong entry, 8 stop, and 38 are unfinished after 1,200 s.

| Rule | Without it | Kept |
|---|---|---|
| Refusal counts | 7 jobs have wrong entries, 11 stop, 13 are unfinished | Yes |
| Random subsets of a round | 5 jobs have wrong entries | Yes |
| Row keys | 3 tests fail, in which inputs that fail at varying rows get entries | Yes |
| Row barriers | 3 tests fail | Yes |
| The decisive wait | 3 tests fail | Yes |
| Exchange of workers | 1 test fails: the job stops beside a healthy worker | Yes |
| An entry waits for the other retries | No change, but those jobs commit at once, and real bundles take up to 45 s | Yes |
| A second count of failed checks | No change | No |
| Canaries that run again through other workers | Replaced by the failed input's own route | No |

A retry an hour later repairs a wrong entry only if a later job lists the input. So the rules that prevent such entries stay.
