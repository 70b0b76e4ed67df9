# Faults on real processes

## Problem

The simulator drives the two state machines, but not executors, sockets, mounts or stores.
`tests/faults/` runs the `headrace` command itself, with a reader that checks each snapshot's values.

| Decision | Options |
|---|---|
| Partitions | Network namespaces need privileges that many containers lack. **A proxy per pair of nodes** needs none. It delays a blocked stream and does not drop packets. |
| Timing | A fault after a fixed delay misses the job on a fast machine. **The job has minutes of model time**, and the model becomes 100 times faster once the faults are over. |
| Steps of a commit | Hooks in the committer would be test code in the product. **The coordinator's S3 proxy** kills or pauses it before or after its n-th request. |

## What the tests found

1. **Rows were lost without any fault.** Four runs committed an input with missing rows. When the
   first call of a task finished before the previous task was reported, reporting it dropped the new
   task's open rows. It needed a fast call after a slow one, which the speedup above supplies. The
   first guess, an attempt revived by a late transfer, was wrong: the model's log showed each row once.
2. **A worker without the output mount corrupted the table.** It created the path on its own disk,
   and the coordinator committed files that no reader had.

   | Option | Result |
   |---|---|
   | The writer looks for `_delta_log` | Not built: an old local table at the same path passes |
   | The coordinator checks each file | Not built: one more store request per file before each commit |
   | **The writer reads a marker of this job** | The worker is excluded; one request per writer on S3 |

3. **Two workers that lost the input mount confirmed each other's errors**, so valid inputs got
   entries. Treating an empty directory as a missing mount would stop jobs for ordinary missing files.
   The fetcher instead checks whether a file that it has read is gone together with its directory.
4. **A job stopped by `max_error_rate=0.02` could not resume with 0.2.** Only the 120 invalid inputs
   of 1,200 remained, so the new job saw a rate of 1.
5. **A paused model executor stalled the job** in one of two runs. Its supervisor kept the links
   alive, and paused time counted against no timeout. The remedy is to replace it after 10 s.
6. **A retry waited for up to 76 s.** Decode tasks were sized without the time blocked on output, so
   hundreds of inputs were queued. With wall time, the test that showed it went from 90 s to 18 s.

## Review of a changed test

`test_coordinator_is_killed_at_each_step_of_a_commit_with_errors` went from 1,200 to 4,800 inputs,
because its job had ended before the last kill. A reviewer who did not write the change found it
**as strict**:

- A job that has ended commits nothing, so the test lacked a precondition, not a correct result.
- The six kill points, the timeouts, the invalid third of the inputs and every assertion are the same.
  A kill that does not happen still fails the test.
- `row_counts *= 4` extends the list that the reader holds, so it checks all 4,800 outcomes.

In the review both sizes passed with the same six kill points, so the early end was not reproduced.
All six hit the error table's first commit or its repetition after a restart. Neither size covers a
kill in a later commit of that table.

## Cost of recovery

`docs/guarantees.md` has the figures. A crash loses half of the file age on average, plus the commit
delay, so an age of 60 s cannot stay under 30 worker-seconds. With 50 s, 12 kills cost 24.7-32.5 s each,
and 29.9-33.6 s in three later runs. With 45 s they cost 23.7, 26.0 and 32.5 s, for 11% more files.
The benchmark reaches that age by advancing the coordinator's clock by an hour.

One run after fix 6 restarted a dead consumer's inputs in 0.7 s, which seemed to settle the matter.
Three later runs took 10.5 s or more. The inputs are requeued when the link closes, but queues are
first in, first out, and the remaining models were 99% busy. Priority for retries was not built,
because it would add no throughput.

The first benchmark reported up to 35 s to close a link. It polled the kernel's whole socket table on
a loaded machine. Polling only the links' descriptors gave 0.05 to 0.32 s.

## Why lost inputs restarted late

The first lost input restarted after 1.3 s to over 12 s. We blamed the worker's queues, let a retry
overtake them, and limited the rows in a block. For a killed consumer neither changed anything: 12.1 s
or more in every run. A dump of the worker's state showed the cause. Lost inputs went back to the
coordinator, which leased them only on request, and a worker that had overestimated its rate in the
first half second held minutes of work and made none. The coordinator now pushes the oldest 256 to
workers with a backlog. With all three changes, the first restart takes 0.7 to 2.4 s.

Pushing to any worker was wrong: one that never finished anything then held them until speculation's
backoff expired. Only workers with recent successes get them.

## A lost mount and a new executor

The lost-mount test with `fetch(mode="file")` failed once, with a valid input in the error table. Each
executor knew only the mounts that it had read from itself, so one that started after the loss reported
a missing file. That cause is from reading the code. A worker's executors now share their first reads
through the run's scratch directory.

## Lost inputs first

`python -m benchmarks.recovery restart_latency` kills 12 of 16 busy workers, 6 s apart, and times each one's
last lost input (one run each, shared cores).

| Version | Median | 99th percentile |
|---|---|---|
| 477185e: the oldest 256 go to 8 workers | 21.6 s | 43.4 s |
| All lost inputs go to up to 64 workers, and start first | 57.1 s | 89.8 s |
| Also those that were lost twice | 24.7 s | 44.2 s |
| **Only those that had started; the heartbeat lists the others** | 1.7 s | 9.0 s |

The wrong guess was that a lease is mostly started work. It holds 25 s of unstarted inputs, and more after
a run of small ones, so putting all of it first put nothing first.

## Draining

A draining worker finished the rows that it had of its peers' inputs within a second. But it stayed a member
of their attempts until these ended, and at its deadline it ended them. It now leaves an attempt as soon as it
has no rows of it, unless it connects two other workers, which would miss each other's results. It also returns
its own inputs that no stage has seen, and a draining writer keeps the attempts that are bound to it.

| Model time repeated per stopped worker (one run each) | 477185e | Now |
|---|---|---|
| Model workers, with inputs of up to 40 s | 21.7 s | 0 s |
| Workers that run all stages, with inputs of up to 4 s | 3.2 s | 0 s |

Links that survive a partition were not built. They would need sequence numbers and acknowledged transfers,
and the stages wait for the length of the partition in any case.
