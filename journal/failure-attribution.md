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

## Faulty workers

Two failures on different workers are not enough when two workers lack the same mount. Failing is
faster than working, so they would confirm each other's failures before any healthy worker commits.

1. A worker with 64 failed inputs whose retries are still running gets no more leases.
2. Entries are held while the error rate is above the limit, as it is until the first success.
3. When an input that failed on a worker succeeds elsewhere, and that stage has had no output on
   the worker since, the held entries that rest on that worker are withdrawn. After 8 such inputs
   the worker is excluded.

With two such workers and a healthy one, 1,000 simulated inputs end without an entry. Mounts that
disappear on two workers in mid-job are covered only by preferring recently successful workers.

## Wrong guess

A failure seemed to need no retry while another worker still held a copy. If that worker is stalled,
only speculation remains, its backoff doubles, and it can choose the same failing worker each time:
2 of 3,000 seeded runs had not ended after 500 virtual seconds. The retry now goes to a third worker
at once: 0 of 20,000. `tests/coordinator/test_random_faults.py` keeps all three failing seeds.
