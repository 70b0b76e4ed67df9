# Blaming an input only for its own failures

[failure-policy.md](failure-policy.md) has since replaced the trials. The group testing of lost workers stands.

## Problem

An input that raises, or that kills its worker, must end in the error table. A valid input must not,
although it may run during an outage, be refused by a rate limit, land in a broken executor or on a
worker without a mount, or be in flight on one killed worker after another.

Release 477185e counted failures: two on different workers made an entry, which was held until a later
input succeeded, and a run of failures was an outage if 128 probes failed too. That failed both ways:

| Case | Counting | Controls |
|---|---|---|
| A service is down for 0.5 s (300 inputs) | About 100 entries | None |
| The same for 2 or 5 s | The job fails | None; the job resumes |
| The service allows 30 requests a second | 240 entries | None; 12 s, against 10 s at the limit |
| One input of 1,000 leaves its executor broken | The job fails, or 306 entries | One entry |
| A stage always raises (1,000 inputs) | 2,000 calls | Under 300 calls in the state machine's test |
| The last 10 inputs, or all 12 new ones, are invalid | The job fails | 10 and 12 entries |

Its rules for the end of a job had been tuned three times, and still made entries in 1 to 3 of 100
simulated outages. Running a committed input again had been rejected then, "because committed inputs
must not be recomputed". That was the wrong guess: only their output must not be written again.

## Where the experiment runs

| Option | Result |
|---|---|
| The executor keeps a row that succeeded and calls the stage with it | Not built. It needs a copy of a row of any size, a variant for each of five kinds of stage, the supervisor for crashes, and the coordinator for incremental runs anyway |
| The supervisor keeps a segment per pool | Not built. The same, and a segment is no valid input for an ordered stage |
| **The coordinator leases suspects together with committed inputs, whose output the writer discards** | One mechanism for all stages. A control costs a whole input, so the smallest recent outputs are chosen, and suspects wait for up to 5% of the job's age to share them |

A whole-input control does not say which executor it ran in, or whether it reached the stage at all. So
each failure carries the executor's own evidence: whether its previous call of that stage succeeded,
and how long ago its last success was. A failure counts only with both: the first excludes a sticky
error, whose victims all follow a failure, and the second a success from before the outage.

## How much evidence

A valid input fails k trials with probability q^k, where q is how often valid inputs fail. q is estimated
from the controls by Laplace's rule, and k is chosen for 1e-6 false entries per job. While no valid
input has failed, fewer trials suffice for the errors that a program raises about its arguments, and one
for a crash or a timeout, which is expensive to repeat.

What the simulator and the tests corrected, each in 1 to 4 of 2,500 seeds or in one test:

1. **Two clean trials for any error.** With a refusal rate q and four controls per trial, a lone valid
   suspect is convicted with probability q^2 (1 - q)^8, up to 0.7%. Errors that services raise now need
   the full evidence until the stage has 1,000 successes.
2. **The suspect's own rows as controls.** At 90% refusals no input of six rows ever succeeds, but single
   calls do. A trial now counts only if a whole input succeeded in it.
3. **Controls without rows.** They succeeded without reaching the stage, so q seemed to be 0. They are
   now reported apart, and controls are chosen among outputs with rows: the largest, once the stage is
   unreliable, because a long input meets more refusals.
4. **Strict alternation.** Control, suspect, control, suspect went to two executors in turn, so the broken
   one never got a control and the job hung. The number of controls before a suspect is now random.
5. **No control at all.** If the first input breaks every new executor, nothing ever succeeds. Probes now
   have one suspect each, and an executor that fails one is replaced.

## Faulty workers

Failing is faster than working, so a worker is held after 32 failures in a row and returns its backlog.
It is excluded when 8 valid inputs have failed on it, and other workers have had output between 4 of its
failures while it had none. Either alone is wrong: the first is true of a held worker after an outage, and
the second of one with a lease of invalid inputs. A mount that disappears in mid-job is also detected where
inputs are opened.

## Lost workers

| Option | Result |
|---|---|
| An entry after N losses | Not built: it blames the whole lease |
| Isolate every input after three losses | Not built: a lease of 5,000 inputs becomes 5,000 serial runs |
| Blame only started inputs | Not built: a fatal input kills the worker before the next heartbeat |
| **After two losses, split into 16 groups; isolate a lost group of at most 8** | One fatal input among 5,000 costs 7 workers and at most 10 leases of one input (simulated) |

Two losses in isolation make an entry. A loss is undone when the same worker registers again, and
it is confirmed only after 10 s, or after 600 s if the worker went silent as in a partition.

A random kill during isolation looks exactly like a fatal input. The available evidence is whether
workers *without* the input die too, so a loss is ignored when over 5% of them did.

- Counting these from the start of the attempt until its confirmation blamed a valid input in 1 of
  3,000 seeded runs (4 workers, over one disconnect a second for 20 s). Both losses were the last
  kills of the run, so no unrelated loss followed them.
- Also counting the 10 s before the attempt: 0 of 20,000 runs.

No experiment tells a fatal input from an operator who kills the one worker that runs it five times, the last
two while it runs alone and at least 10 s apart. That is the definition of a fatal input here.

### Correlated losses

On separate machines, three one-way partitions and one kill of the decoders gave a valid input an entry.

| Cause | Change |
|---|---|
| A lost link counted although the peer lived | It counts only if the coordinator loses that peer too, and is undone if the peer returns |
| Copies on four workers that died together were four losses | Attempts that overlap count once, and a suspect is never copied. It moves if its holder makes no progress |
| A lost input was leased to a worker that had died at the same moment, unnoticed | A second loss on a worker that has not been heard since the first stands in for the third |
| A suspect needed an empty worker, and one that was lost on a peer an empty cluster, so both waited for the job's end | A worker is vacated for it. The other inputs that the dead peer had rows of are its controls: the loss counts once they have all succeeded. Emptying the cluster for each trial was not built: it costs a drain of all workers, and waits for any stalled one |

### Inputs that kill a peer

A regression scenario lost 31 connections against a limit of 30. The group sizes were not the cause.
When the dead peer was the holder's writer, the coordinator's new assignment often arrived before
the link closed. The holder then retried locally without a report, a second worker died, and the
first loss counted as unrelated, which voided the second. The holder now reports such inputs as lost.

| Lost workers, 200 simulated seeds | Before | After | Test limit |
|---|---|---|---|
| One fatal input | 7-20 | 6-7 | 15 |
| Two fatal inputs | 10-22 | 9-13 | 30 |

Scheduling had changed again before this measurement, so the run with 31 is not among them.

## Conflicts for memory

One of 50,000 simulated jobs gave a valid input an error entry. It was preempted three times for another
input's model calls, and the larger of the two was blamed, although each fitted alone. A conflict now counts
only once the input has a task to itself, and only against its own rows or a small request (36b1b16).

## Losses that another input explains

In one of 15,000 simulated jobs, a valid input was lost three times beside an input that kills
workers. Two unrelated kills then hit it in isolation, and it got an error entry. An input that is
isolated while another is lost in isolation now needs three losses of its own. That costs one more
worker per culprit when there are several, and nothing when there is one. Ignoring such losses
altogether was not built: two culprits would excuse each other indefinitely.

## Wrong guess

A failure seemed to need no retry while another worker still held a copy. If that worker is stalled,
only speculation remains, its backoff doubles, and it can choose the same failing worker each time:
2 of 3,000 seeded runs had not ended after 500 virtual seconds. The retry now goes to a third worker
at once: 0 of 20,000. `tests/coordinator/test_random_faults.py` keeps all three failing seeds.

## What controls cannot see

Other instances of the faults, tried by someone who had not written the breaker, found three gaps.

| Case | Result | Change |
|---|---|---|
| A quarter of the inputs raise `ConnectionError` for 6 s, as if one shard were down | 50 entries within 2 s: the controls were on other shards | An error that names a service is tried once more after 10 minutes, or 15 s if nothing else is left |
| A generator calls a service per row, 5% of calls fail, and some inputs have 60 rows | 2 entries: the controls had 3 rows | A failure at another row than the last is no evidence, for up to 200 failures |
| The constructor logs in to the service that is down | The job failed: the breaker had replaced the executor | A constructor that has worked before is retried with backoff |

## What entries cost

100,000 trivial inputs on 8 cores, half of them invalid, against 2 to 3 s if all are valid (one run each):

| Version | Time |
|---|---|
| One message, one scan of all queues and one traceback per failure | 63.6 s |
| Failures settled and reported in batches; tracebacks cached | 9.4 s |
| No trial before the first commit brings controls; sampled inputs are no transient failures | 7.3 s |

Before the last step, one misread success made the stage unreliable, and each entry took five runs. The same
happened when a suspect was cancelled in one trial because another had proven it: the worker reported a
success. On a workload with 2.7% invalid clips, controls then added up to 70% to the models' rows.
