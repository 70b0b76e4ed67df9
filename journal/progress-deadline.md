# One progress deadline

## Problem

Each stage had a stop timer, which restarted whenever its circuit closed, and waited for the running probe. No timer saw the attempts that a worker restarts by itself.
So [some jobs never stopped](bugs/unending-outage.md), while [a slow first output](bugs/outage-timeout.md) stopped a job that worked. A design review of ab58ba4 proposed one deadline.

## Design

`ProgressDeadline` has the only clock that stops a job after a time. It runs while every stage has a worker, and not while the coordinator is paused.

| Term | Meaning |
|---|---|
| Progress | An outcome, a longer prefix of stored parts, or one of an input's first 1,000 counted failures. Each occurs finitely often |
| Expired | 10 minutes have passed since the first failure or restart after the latest progress |
| Due to stop | It has expired, and a circuit has been open for 10 minutes or one input has failed or been restarted 20 times |
| Stops | The attempts and checks that were running at that moment have ended without progress |

It replaces each stage's stop timer, its pause, its row counts and overdue inputs, and the rule that 1,000 attempts at one input stop a job that is otherwise progressing.

## Options

| Option | Result |
|---|---|
| Stop once one attempt has failed after the deadline, as the review's prototype did | Not built. An unsplit input of an hour that meets two short outages would fail its job. 20 is the number of slow failures that an entry needs |
| Remove the circuit's own 10 minutes | Not built. After one early failure of a long input, an outage of 2 s would stop the job |
| Count every restart | Not built. Drains, partitions and stalled writers restart attempts too, and must only cost time. Any such fault clears the counts of restarts |
| Count lost workers | Not built. An input of 200 s on workers that live for 120 s is lost 20 times in a row in 1.5% of the cases |
| Count an input's failures while the circuit is open | Rejected in review. The probes of an outage of 8 minutes would stop the long attempt that follows it |
| Await running attempts without a limit | A stage that never answers would hold the job. An input that has not failed is awaited while any stage has emitted a row within the longest `timeout_s`, and no attempt once another input has had 1,000 |

**Cost.** A job whose attempts each take 100 s and fail at varying rows stops after 33 minutes. While another table or stage progresses, a stage that is down no longer stops the job.

## The invariant

`FailurePolicy.check_invariants` asserts that every input without an outcome is available, leased, a suspect, or due a check, a round, a timer, a larger worker or an entry.
The simulator and the coordinator's harness run it after each event. It found no violation.

**Tests.** `tests/coordinator/test_progress_deadline.py` and `tests/coordinator/test_outage_timeout.py`.

## 400 drawn jobs

The script behind [the earlier counts](escalation.md#the-package-did-not-shrink) was not kept. `tests/coordinator/test_drawn_failures.py` draws such jobs again, on the coordinator's state machine, and CI runs 40 of them.
Up to half of the inputs are invalid, often with the error of the quota, which can be as low as 5 calls in 2 s. All figures are simulated, for seeds 0 to 399.

| | Right within 1,200 s | Right later | Unfinished | Stopped | With a wrong entry |
|---|---|---|---|---|---|
| 0f2602db, up to 3,600 s | 377 | 10 | 4 | 9 | 0 |
| With the deadline, up to 3,600 s | 377 | 11 | 10 | 2 | 0 |
| And both changes below, up to 4 hours | 383 | 15, the last after 5,855 s | 0 | 2 | 0 |

**Rounds under a quota.** A failure counts only if a canary passes after its round, but half of the rounds had all waiting inputs and used up the window. Seven jobs stopped after 1,000 attempts at one input.
Under refusals a round is now twice as large as the previous one if that had an output or its check passed, and otherwise half as large. With the check alone, three jobs with 60% of random refusals went from under 1,200 s to 1,800 s.
The slowest jobs have 40 invalid inputs that raise the quota's error, and so need about 60 counted failures each.

**A broken worker in a small job.** It failed all five inputs, the three probes met invalid inputs or that worker, and the job stopped after 0.5 s. With several workers, an exception now needs failed probes of up to 8 inputs, each preferably on a worker on which it has not failed.

**The two that stop** have an outage of 400 s that starts before any call has succeeded. For 15 s that is identical to a wrong address, which a job reports instead of waiting for 10 minutes.

## What the deadline does not decide

| Row of the known issues | Why |
|---|---|
| An input that kills its worker late, under churn | Its losses all come equally long after its start. So do those of a valid input on workers with a fixed lifetime, which must get no entry and stop no job |
| An invalid row with a random value and no index takes 200 attempts | Its reports equal those of a valid input that fails at another row each time. Each failure counts, so the attempts are bounded |
| An outage of only some inputs, or of a call that canaries skip | Until it ends, the reports equal those of invalid inputs. Any wait only moves that limit, and delays every job with an invalid input |
| All inputs get 404 for over 15 s before any has worked | The reports equal those of wrong URLs |
| Five timeouts after a valid input has recovered from a hang | Two timeouts are what that valid input could have had too |
