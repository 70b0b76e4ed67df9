# Checking a worker that joins

## Problem

One of four workers had other weights, another library version, or a device that returned NaN. In a job of 800 rows, 210, 217 and 234
were wrong. Each job succeeded, and so did `verify`. Rows cross workers, so 6 to 11 inputs had both right and wrong rows.

[Replay](replay.md) did not help. It called a column random if two runs differed, also on two workers. A rollout that had reached two
of four workers passed it, and committed 415 changed rows. [Observed files](observed-files.md) cover weights and libraries, but no
environment variable or device.

## Where to stop the wrong rows

| Option | Verdict |
|---|---|
| Record each row's workers, and hold their commits until they are checked | Not built. Every segment would carry a set of workers, and held outputs can fill a worker before its check runs |
| Store the workers of each input, for a later deletion | Not built. It repairs only what somebody notices |
| Give the worker nothing but its check | Chosen. A candidate gets no lease, is no consumer in the pairing, and itself refuses each optional offer of a peer |

The worker keeps its admission and reports it when it registers, so a new coordinator needs no `--state` for that.

## How to compute only one batch

| Option | Verdict |
|---|---|
| Stop the first `flat_map` after some rows | Not built. A window or a group would see a shortened input, and give other rows |
| Compare only the first segment | Not built. Batches start at one row |
| Cut the rows off in front of the writer, and abandon the attempt | Chosen. They are a prefix of the output for every pipeline. Of an input of 20,000 rows at 10 ms each, 31 were computed |

A replay's rows used to share a bundle with ordinary ones. The writer stores two attempts at one position once, so two checks with one
writer would have got the same rows. Each replay now has its own file. That also ended the rewrites that a job reported although it only appended.

The unanswered bundle had carried a replay to the next coordinator. It did not say which workers had computed it. Now the
worker keeps its replays by input and route, and a new coordinator asks for the same ones.

## Who is wrong

A trial pins each stage to one worker. If its rows differ from the stored ones:

1. Admitted workers run the same inputs. If they agree with the candidate, the input or a service has changed, and the candidate passes.
2. The candidate repeats the inputs, and then does so in new executors. Only if that varies do the admitted workers repeat them, and only what varies
   *there* is random. Otherwise a worker with randomly initialized weights would pass. The result is kept for later workers.
3. Without an admitted worker, the candidate's own repetitions decide. If it still differs it waits, because nobody can say whether the worker
   or the pipeline has changed. Most candidates of a stage refuse a job that has not passed its replay. A later job waits 4 minutes for a replacement, and then fails.

The job's replay is the same trial with whole inputs, on admitted workers.

## Shares of `max_concurrency`

A worker without a share cannot run that stage. Moving a share to each candidate would, with a limit of 1, stop the job for each worker's model
load in turn. So the check omits the stage, and a worker that later gets a share joins again before it learns of it.

## What failed

- **The only lease holder ran a suspect input alone,** so it could not help, and the only worker of the next stage was never admitted. Such a worker now helps if no other can.
- **A check waited behind rows that waited for the check.** When a stage has only candidates, the earlier stages fill their queues and block. The run now pauses, and its unfinished attempts start again.
- **A healthy candidate with a faulty helper refused the job,** although another route had matched meanwhile. A match now admits all candidates that it covers.
- The simulator found those three. On real processes, a check's rows waited behind a busy worker's whole queue: one was not finished after 90 s. Rows of replays now overtake.
- **A job kept its only worker for the 4 minutes in which it awaits a replacement,** so later jobs waited too. An exclusion would return that worker at each expiry, and load both jobs' models again.
  The job now has the lowest priority while only workers that have differed can run one of its stages. It gets them back when they are idle, and the 4 minutes then start again.
- The first arbitration let the admitted workers repeat the sample before the candidate did. That cost them two runs for each stable difference, and now costs one.

## Cost

| Measurement | Result |
|---|---|
| A later job of 4 inputs of 100 rows on one worker, median of 5, three alternating runs on shared cores | 1.02 to 1.04 s before, 1.10 to 1.11 s with the check |
| The coordinator's state machine, for 3,000 workers that join at once with scripted results | 0.7 s of CPU time, or 1.3 s if each needs a helper; 0.25 s per second while they all load |
| A first job of the `smoke` workload, eight alternating runs on shared cores | 7.4 to 7.9 s before, 7.4 to 8.2 s with the check; medians of 7.6 and 7.7 s |

A table's first job checks no worker that is there from the start.

## Limits

- Workers that join before a table's first commit are not compared. In an independent test, one with another environment variable committed 108 wrong rows of 1,200.
  The first commit could wait until they agree with each other. But a difference would then void all accepted bundles, and each short job would wait for the comparison. That was [built later](bugs/first-commit-check.md).
- A check waits for an executor of its helper. That took 27 s on a decoder whose output waited for a slow model. After 15 s another helper gets a copy.
- A column that depends on the machine, such as a host name, needs `volatile_columns`.
