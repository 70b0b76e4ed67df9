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

## The last lost input

The 9.0 s above was not reliable. The benchmark timed an input from the first kill after its start, although
an input often outlasts one kill and is lost by the next. It now uses the kill of a worker that had the input's
rows. We expected that to explain the whole tail, but it stayed at 22 to 51 s on a loaded machine. A log of
every grant and return, joined with the decoder's calls, showed four causes:

1. The heartbeat's list of waiting inputs was stale. An input that had started since then went to the end of
   an ordinary lease of 25 s.
2. A death counted as a loss for the whole lease. Inputs that had only waited on two dead workers became
   suspects, and workers were suspended to isolate them.
3. A lost input was first in its queue, but the decoder had no credit until the model had taken all earlier rows.
4. The last lost input of a worker waited in the fetcher for a block, and a suspended worker returned lost
   inputs as ordinary ones.

| Version, on 3 shared cores | Median | 99th percentile |
|---|---|---|
| 6c61d4c, three runs | 4.1 to 9.0 s | 22 to 51 s |
| 1 and 2: starting a listed input sends a heartbeat, and listed inputs count no loss | 3.2 s | 8.6 s |
| Also 3: only memory delays an expedited input, not the row window. Two runs | 3.4, 4.4 s | 25, 36 s |
| **Also 4** | 0.30 s | 0.62 s |
| The same on 8 cores of its own, three runs | 0.09 s | 0.11 to 0.19 s |

The fix for 3 took the median lost input from 1.2 s to 0.3 s, but the figure is that of the last one, which 4
decided. The model's capacity is unchanged: the rows are decoded sooner, and then wait for it.

## Links that outlast a partition

We had assumed that such links need sequence numbers and acknowledgements, and that the stages only wait for
the partition's length anyway. Both were wrong. TCP has those mechanisms, and loses nothing unless we close the
socket. And the cost was repeated work: closing ended every uncommitted input that had a row on the link.

| Option | Outcome |
|---|---|
| A longer timeout alone | Not built: a dead machine would be noticed later too |
| Reconnect, and resend what is unacknowledged | Not built: a second TCP, and sent rows would stay in the budget |
| **The worker reports a silent link, and the coordinator says whether it has lost that peer too** | Such a link closes within a heartbeat of the usual 6 s, and any other after 20 s |

`python -m benchmarks.recovery partition_stages partition_worker`: 60 s of model time, inputs of up to 12 s, and
five one-way partitions of 8 s in a proxy. Three runs each, not alternated, on shared cores.

| Partitioned | Job, before | Repeated per model | Job, after | Repeated per model |
|---|---|---|---|---|
| All four models, for 40 s in all | 129 to 133 s | 31 to 34 s | 94 to 98 s | 0 s |
| One model | 113 to 122 s | 41 to 50 s | 68 to 71 s | 0 s |

A proxy hides TCP's backoff. With a socket filter that dropped packets for 8 s, data flowed again 5.6 s later,
and 0.7 s later with `TCP_RTO_MAX_MS` at 1 s, which Linux has since 6.15. The price of the design is that
inputs on a link that never heals start again after 20 s instead of 6 s.

## Calls that outlast their share of `max_concurrency`

The coordinator gave a silent worker 30 s for its last calls. With calls of 70 s, 15 ran against a limit of 10. Waiting for
`timeout_s` would idle the share for minutes, and a successor does not know the lost shares at all. The worker now kills the
stage's executors when its share expires, so the share is reused after 18 s instead of 48 s. The cost: if the coordinator is
away for over 8 s, the running calls are repeated and their executors constructed again.

The fault test of a paused worker once counted 90 calls against 60. A worker that reconnects before its killed executor has
exited still reports that executor's calls, and the coordinator granted whatever was reported, as it does after a takeover.
A test of the state machine reproduces that. A reported share is now granted only as far as the sum stays within the limit.

Static shares were suspected of starving the models of the promise check's `service` workload, because a worker that waits for
memory cannot use its share. Tripling the limit gives each of the three workers the whole of it, which no division can beat.
The models were 0.85, 0.71 and 0.75 busy with 60 calls, and 0.73, 0.69 and 0.78 with 180, alternating on overloaded cores.
That shows no gain, so shares were not divided by use.
