# Blaming an input only for its own failures

## Problem

An input that raises, or that kills its worker, must end in the error table. A valid input must
not, although it may share a lease with such an input, land on a worker with a missing mount, or be
in flight on one randomly killed worker after another. The coordinator sees only who held what.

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

The limit remains: if five workers are killed while they hold the same input, the last two while
they hold nothing else, and no other worker is lost, that input gets an entry.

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

## Faulty workers

Two failures on different workers are not enough when two workers lack the same mount. Failing is
faster than working, so they would confirm each other's failures before any healthy worker commits.

1. A worker with 64 failed inputs whose retries are still running gets no more leases.
2. Entries are held while the error rate is above the limit, as it is until the first success.
3. When an input that failed on a worker succeeds elsewhere, and that stage has had no output on
   the worker since, the held entries that rest on that worker are withdrawn. After 8 such inputs
   the worker is excluded.

With two such workers and a healthy one, 1,000 simulated inputs end without an entry. A mount that
disappears in mid-job is detected where inputs are opened: an earlier file is gone with its
directory, a reopened file's directory is empty or missing, or an indexed tar shard is missing.

## A stage that starts to fail late

The error rate is cumulative, so a credential that expired after 10% of a job gave every remaining
input an entry. Consecutive invalid inputs in a sorted manifest look the same at first.

| Option | Result |
|---|---|
| The error rate of a sliding window | Not built: it stops for consecutive invalid inputs, and successes are reported up to 50 s after failures |
| Run a committed input again | Not built: exact, but committed inputs must not be recomputed |
| Hold an entry until an input that was *leased* later succeeds | The first entry of a fault test waited 76 s, behind the worker's backlog |
| **Hold it until an input that *started* later succeeds; probe 128 evenly spaced inputs** | 15 s in the same test (one run each, shared cores) |

An input without rows succeeds without reaching later stages, so those also need reported output.
The default limit on the cumulative rate takes such a sample too. Without it, a manifest that began
with 1,000 invalid inputs stopped the job.

At the end of a job nothing is left to probe. Each rule below ran on 100 simulated jobs per column,
with 600 inputs and 1 to 4 workers. Jobs this short are mostly leased before the first failure.

| The job stops if | Outages that made entries | Stops for up to 160 consecutive invalid inputs |
|---|---|---|
| The manifest's last inputs failed | 10 | not measured |
| Or the last revoked inputs failed | 2 | 21 |
| The same, if all their failed ranges end at a lease boundary | 8 | 0 |
| **The same, if any does** | 3 (fresh seeds: 1) | 3 (fresh seeds: 1) |

The first rule rested on a wrong guess: revocation runs the end of the manifest before the job ends.

The second took revoked inputs for a random sample. In the promise check, they were retries of scattered
invalid inputs, and two jobs stopped at their end. Retries are now excluded. A restart forgets which inputs
are retries, so the failures must also be consecutive in the manifest. The table predates both changes.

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
