# Independent check of the promises

`python -m benchmarks.promise_check` uses only the public API, the command line and `deltalake`. It
shares no code with the engine's tests, which do not cut power or use separate machines.

## Promises

| Promise | Check |
|---|---|
| P1: one durable outcome per input | The final tables equal the expected outcomes. Counts that the client saw are in every later snapshot. A random value per attempt shows that no output is replaced. |
| P2: an input appears whole | Every snapshot is read in full; row counts, indexes and values match a closed form. |
| P3: the budget holds; oversized inputs get an entry | PSS, page tables and shared memory of each process tree, sampled with 20 ms gaps. Shorter spikes can be missed. |
| P4: faults cost only time | The job succeeds without intervention, only outages fail a read, and no process exits by itself. |
| P5: the slowest stage is 85% busy | Call intervals recorded by the model, from 5 s after the first call to the last. |
| Only an input's own fault makes an error entry | No valid input has one. Each names its stage and, unless oversized, at least two attempts. |
| Inputs without rows are outputs; repeated manifest rows run once; status counts add up | `headrace.outputCount` and every status reply. |
| `--state` resumes a job; a waiting client resubmits to an empty coordinator; a job outlives its client | The job succeeds after each of these faults. |
| A finished job skips every input when it is submitted again | The counts of a second submission, and a snapshot after it (from run 21). |
| A batch that a stage retains is not overwritten | The model compares a view of the previous batch with a copy (run 26). |
| `headrace compact` is safe during a job | The checks of P1 and P2, with a compaction every 15 s (run 24). |
| A changed input, and with `on_change="reprocess"` every input, has its old rows or its new ones | In each job, an affected input changes exactly once, to its expected digest, and no other input changes. `changed_count` and `skipped_count` are exact (from run 33, as are all below). |
| A deletion is one commit, and a later job processes the deleted inputs again | `headrace delete` is killed after a growing delay until it succeeds. All rows disappear in one snapshot. |
| A version 1 table migrates under crashes, and its outcomes count as current | Release 477185e writes 30% of the inputs. None of them changes until it is replaced or deleted. |
| Ordered stages get an input's rows in order, once | A stateful `flat_map` numbers the frames, and `flat_map_groups` hashes overlapping windows. |
| `max_concurrency` holds on the whole cluster, through faults | The called service counts its calls in flight. |
| Stage outages, throttling and correlated losses make no error entry | The check of error entries, while the model or the service fails and all workers die together. |
| Workers go to the job with the highest priority | Of three jobs, the last and highest has 90% of the embedded rows, from 10 s after its submission until a quarter is left. |
| A standby takes over | With only coordinator faults, of 40 s each, the client never goes 25 s without a reply that shows the job running. |

Promised but not checked here: throughput and scale, fencing by a second job, refusal of another
schema or pipeline, `on_change="keep"`, other writers, equal division of workers, cancellation, `retry_errors`, `vacuum` during a job, worker faults such as a
full disk, and authentication.

## Method

Eight virtual machines with 2 cores and TLS: a client and reader, MinIO 2025-01-20, a coordinator and
five workers with 640 MiB. One worker only fetches and decodes, and one only embeds and writes. A ninth
machine, with 4 cores, runs everything with two workers and a local table.

Clips have 0 to 2,000 frames of 16 KiB to 48 MiB. About 2% are invalid: missing, corrupt, truncated,
oversized, crashing, hanging, or rejected by the model. The model sleeps 3 ms per row.

Scripted faults: power loss (unsynced writes are dropped) on single nodes and on all at once, pauses
and full and one-way partitions of 8 to 15 s, clocks 10 minutes ahead and behind (2 hours for the local
table), and a coordinator replaced by a machine with an empty state.

## Results

| Run | Source | Table, seed, inputs | Faults | Snapshots | Peak MiB | Result |
|---|---|---|---|---|---|---|
| 1 | eeb8699* | S3, 4101, 1,600 | None | 95 | 541 | **33 inputs lack rows**; busy 0.885 |
| 2 | eeb8699* | Local, 4101, 1,600 | None | 230 | 522 | **20 inputs lack rows**; busy 0.912 |
| 3 | eeb8699* | S3, 4102, 6,400 | Scripted; the store lost power only after the job | 325 | 585 | **274 inputs lack rows** |
| 4 | eeb8699* | Local, 4102, 3,200 | 5 power losses during the job, skew | 350 | 521 | **39 inputs lack rows** |
| 5 | f44690b | S3, 4102, 9,600 | Replaced coordinator, power loss of the store | 90 | 472 | **Commit lost, table unreadable, job failed** |
| 6 | f44690b | Local, 4102, 4,800 | 6 power losses, 1 SIGKILL of all processes, skew | 482 | 522 | No violation |
| 7 | f44690b | S3 with `chattr +D`, 4102, 5,600 | Scripted without the replacement, then random | 220 | 585 | No violation |
| 8 | 82ac7f4 | Local on shared cores, 4104, 700 | None | 127 | 522 | **Busy 0.789**; no other violation |

\* With uncommitted changes, because that commit's workers crashed. Runs 3 and 4 resubmitted the job
after a power loss, so their status counts were checked only in part.

The random faults of run 7 (seed 4103) were 4 coordinator kills, 1 worker SIGTERM, 3 worker pauses,
3 store pauses, 3 full and 3 one-way partitions. It embedded 217,767 rows to commit 182,869.

### Rows lost without a fault

A `map_batches` executor could append the first result of one task before it finished the previous
task, and finishing a task discarded the open rows. The writer renumbered the rest and the job
succeeded. On an instrumented copy, the discarded rows (9, 13 and 13 in three inputs) were exactly the
missing ones. e5a2016 fixes it; runs 6 to 8 lack no row.

### A store that loses an acknowledged write

After a power loss, log entry 83 was absent from MinIO's disk. The client had seen 1,528 committed
inputs, and the table had 1,514. That loss is the store's fault, but the table was still readable until
the coordinator wrote entry 84: it looks for the predecessor only after the put. `deltalake` refuses a
log with a gap.

The probable cause in MinIO is a rename without a directory fsync. Run 7 made directory updates
synchronous with `chattr +D`, and two power losses lost nothing, which is a small sample. Run 7 thus
tests a durable store; it does not show that the gap is fixed.

### An idle model at the end of a short job

In run 8 the model was about 95% busy for 34 s, then nearly idle for 6 s while a hanging input was
retried with `timeout_s=5`. The check counts this, because the retry calls the model again.

## Repeat at ca49710

The checks, seeds and fault schedules are unchanged, except for an added SIGKILL of each worker's
supervisor alone. Each run was made once. Runs 13 to 16 used one 4-core machine with two workers, and
MinIO without `chattr +D` on another.

| Run | Table, seed, inputs | Faults | Snapshots | Peak MiB | Result |
|---|---|---|---|---|---|
| 9 | S3 with `chattr +D`, 4102, 9,600 | All scripted faults, then random | 288 | 583 | No violation |
| 10 | Local, 4102, 4,800 | 5 power losses, skew | 531 | 519 | No violation |
| 11 | S3, 4101, 1,600 | None | 96 | 530 | **Busy 0.836**; no other violation |
| 12 | Local, 4101, 1,600 | None | 266 | 519 | No violation; busy 0.949 |
| 13, 14 | S3, 4102, 1,600 | 4 power losses of the store each | 161, 194 | 501, 491 | **8 log entries lost**; readable, resumed, correct |
| 15, 16 | S3, 4102, 800 | Power loss of the store while the coordinator is paused | Not counted | Not checked | **Data file lost, job succeeded, table unreadable** |

Run 9 outlasted all its faults: a replaced coordinator, 7 power losses of one node and 1 of all, 6
supervisor kills, 5 coordinator kills, 1 SIGTERM, 8 pauses, 6 full and 6 one-way partitions, and
skew. It took 411 s and embedded 395,102 rows to commit 314,937.

### A lost log entry no longer leaves a gap

MinIO was paused before each power loss, and its objects were listed before and after. Every one of
the 10 power losses in runs 13 to 16 lost exactly one object. In runs 13 and 14 it was a log entry,
seven of the main table and one of the error table. Each time the job stopped with the message of
38809e5, the table stayed readable, and a new submission resumed. The final tables equal the expected
outcomes and pass `headrace verify`.

The checker still reports these runs: 27 and 78 P1 messages from the lost commits, 4 failed jobs
each, and final status counts that cover only the last submission.

### A lost data file is committed

In runs 15 and 16 the coordinator was paused 3 s before the store, so the lost object was a worker's
Parquet file. The coordinator committed it, because a commit does not check that its files exist.
Both jobs succeeded, and `deltalake` raises `FileNotFoundError`. `headrace verify` reports the file,
with 352 and 374 missing rows. Running the job again skips all inputs and repairs nothing. The store
broke the assumption of durability, and 38809e5 protects only the log.

### Batches of one row

In run 11 the calls of two of the four models fell from about 95 rows to one, and stayed there for
30 s (6,889 and 5,702 consecutive calls). Those models were about 60 to 90% busy, and the other two
100%. The busy share was 0.869 until 4 s before the last call; the end of the job lowered it to 0.836.
One model in run 12 also made 9,741 of 9,985 calls with one row, and the records of runs 1 and 2 show
the same. This model has no cost per call, so one that has would lose more.

The probable cause is a decoder that waits for memory with an oversized input. Both workers stayed at
about 495 MiB instead of 210 during those 30 s. `get_arena_limit` subtracts the heaps and the awaited
bytes, so it falls to 1 byte and limits a task to one row. This is inferred from the source and the
records, without instrumentation. The first guess, the sizer's ceiling with its 30 s recovery, does not
fit: it only doubles, and these calls returned from 1 to 90 rows in one step.

## Repeat at a571e01

This commit sets a minimum for the arena limit and checks that data files exist before a commit. The
checks, seeds and faults are those of runs 9, 10, 11 and 15, and each run was made once. Runs 19 and 20
used a second deployment with five workers, concurrently with run 17.

| Run | Table, seed, inputs | Faults | Snapshots | Peak MiB | Result |
|---|---|---|---|---|---|
| 17 | S3 with `chattr +D`, 4102, 9,600 | All scripted faults, then random | 333 | 586 | No violation |
| 18 | Local, 4102, 4,800 | 5 power losses, skew | 583 | 520 | No violation |
| 19 | S3, 4101, 1,600 | None | 106 | 529 | No violation; busy 0.969 |
| 20 | S3 without `chattr +D`, 4102, 800 | Power loss of the store while the coordinator is paused | 75 | 571 | **Data file lost, job stopped**; readable, resumed, correct |

Run 17 outlasted all its faults: a replaced coordinator, 7 power losses of one node and 1 of all, 6
supervisor kills, 6 coordinator kills, 1 SIGTERM, 8 pauses, 6 full and 6 one-way partitions, and
skew. It took 415 s and embedded 416,017 rows to commit 314,937.

In run 19 the median call of each model had 75 to 90 rows. At most 10 consecutive calls had one row,
against 6,889 in run 11. The two runs used different machines, so the change in busy share may not be
due to the fix alone.

In run 20 MinIO lost one uncommitted Parquet file. The job stopped with a message that names the file,
and no read failed once the table existed. A new submission skipped the 155 committed inputs and
succeeded. The final tables equal the expected outcomes and pass `headrace verify`. The checker still
reports three violations: P4 for the failed job, and two final status counts that cover only the second
submission.

## Repeat at 2ab40c5

Runs 21 to 23 have the seeds, sizes and fault counts of runs 17 to 19. The earlier schedules were not
kept, so the order and times of the faults differ. Each run was made once.

| Run | Table, seed, inputs | Faults | Snapshots | Peak MiB | Result |
|---|---|---|---|---|---|
| 21 | S3 with `chattr +D`, 4102, 9,600 | As in run 17 | 308 | 595 | No violation |
| 22 | Local, 4102, 4,800 | 5 power losses, skew | 543 | 542 | No violation |
| 23 | S3, 4101, 1,600 | None | 96 | 540 | No violation; busy 0.913 |
| 24 | S3 with `chattr +D`, 4105, 6,400 | Random, and 15 compactions | 298 | 594 | No violation |
| 25 | The same, 4106, 200,000 of `--workload one-row` | Random | 57 | 582 | **Job failed (P4)** |
| 26 | The same, 4107, 2,400 of `--workload large-batches` | Random | 315 | 1,477 of 1,536 | **Job failed (P4)** |

Run 21 outlasted all its faults. It took 412 s and embedded 403,350 rows to commit 314,937. The tables
of runs 21 to 24 pass `headrace verify`.

Runs 24 to 26 used three deployments and one schedule (seed 4108) of 249 s: 10 power losses, 4 SIGKILLs,
2 SIGTERMs, 5 pauses and 5 one-way partitions. Run 24 ended before the last pause. The model of run 26
takes rows of 1 MiB, costs 0.2 s per call and maps 256 MiB of weights. 910 of its calls had 30 MiB or
more, the size from which batch buffers are reused.

### A false stage outage at the end of a job

Runs 25 and 26 committed every valid input correctly, then stopped with "stage 'decode' has started to
fail for every input". 1,573 and 51 invalid inputs, scattered over the manifest, had no error entry.
Under 3% of the inputs were invalid.

The message counted every remaining input that is invalid in `decode` (902 and 35), so the verdict came
at the end of the run. By elimination it came from `_has_failed_transfers`, which treats the last
revoked inputs as a random sample. A retry can be revoked too, and it has already failed once. In the
coordinator's test harness, revoking 12 retries among 1,000 inputs gives the same message.

Why retries would accumulate in a backlog was not established. After the last coordinator restart, run
25 committed 38,000 outputs and one error entry. A decode-only worker whose queue is full is a suspect.

### Batches of one row again

In run 25, 99% of the model calls had one row. In run 26, two of the four models fell from over 100 to
about 5 rows/s, which is one row per call, for 45 to 60 s. One did so after the last fault. The cause
was not diagnosed. These runs had faults, so P5 does not apply.

## Repeat at 29e578e

Three changes address runs 25 and 26. The causes are the diagnosis behind each fix; this check measures
only their combined effect.

| Symptom | Cause | Change |
|---|---|---|
| False stage outage | Revoked retries and scattered failures counted as evidence | 7511152 counts neither |
| One-row calls in run 25 | A failed batch was split per input | 7fa7dfa splits it in four |
| One-row calls in run 26, at about 1,395 MiB in use | An oversized input waited for memory while peers kept the model supplied | c4a75ce accepts no rows from peers while a memory request is overdue |

The commit also shares the encoded job between connections, and changes stall detection and the blame
for memory conflicts. Runs 27 to 32 have the seeds, sizes, schedules and checks of runs 21 to 26. Each
run was made once, and all tables pass `headrace verify`.

| Run | Repeats | Seconds | Snapshots | Peak MiB | Result |
|---|---|---|---|---|---|
| 27 | 21: all scripted faults, then random | 384 | 246 | 594 | No violation |
| 28 | 22: local table | 295 | 520 | 540 | No violation |
| 29 | 23: no faults | 47 | 73 | 595 | No violation; busy 0.946 |
| 30 | 24: random faults, now 13 compactions | 218 | 270 | 594 | No violation |
| 31 | 25: `one-row` | 267 | 34 | 588 | No violation; all 4,738 error entries |
| 32 | 26: `large-batches` | 273 | 296 | 1,431 of 1,536 | No violation; all 69 error entries |

Runs 27 and 30 each ended before their last three faults: a one-way partition, a kill (27) or power
loss (30) of the coordinator, and a worker pause. Runs 28, 31 and 32 outlasted all of theirs. In run 29
the checker's reader aborted at interpreter exit, after it had recorded the final snapshot.

| Workload | Run | Model calls | With one row | Longest sequence of one-row calls |
|---|---|---|---|---|
| `one-row` | 25 | 171,719 | 170,625 (99%) | 10,644 calls, 44 s |
| `one-row` | 31 | 13,300 | 4,160 (31%) | 15 calls, 0.4 s |
| `large-batches` | 26 | 3,471 | 1,076 (31%) | 176 calls, 37 s |
| `large-batches` | 32 | 1,839 | 302 (16%) | 36 calls, 7.6 s |

Only calls that returned are counted. The remaining one-row calls were not diagnosed. The two rounds
used different machines.

## The promises of format version 2, on one machine

A run is now a sequence of jobs and deletions per table. `python -m benchmarks.promise_check.single_machine`
puts MinIO, a service, two coordinators with `--standby` and four workers of 640 MiB in network namespaces,
and injects a seeded fault every 6 to 14 s until the last job ends: kills, SIGTERM, pauses, full and
one-way partitions, model and service outages, throttling, and kills of three or four workers at once.
The machine was shared, with a load of 40 to 115 on 16 cores.

| Run | Source | Workload, seed, inputs | Faults | Peak MiB | Result |
|---|---|---|---|---|---|
| 33 | a673938* | `ordered`, 5101, 2,400 | 44 | 553 | No violation |
| 34 | a673938* | `replacement`, 5102, 1,000 | 33, and 71 killed deletions | 552 | No violation |
| 35 | a673938* | `migration`, 5103, 1,200 | 25, and 76 killed deletions | 570 | No violation |
| 36 | a673938* | `service`, 5104, 2,000 | 32 | 554 | **A valid input has a `TimeoutError` entry** |
| 37 | 726f79f* | Repeats 36 | 24 | 555 | No violation |
| 38 | 1e30da7* | `priorities`, 5105, 1,200 | 19 | 516 | **An unchanged pipeline was refused** |
| 39, 40 | deccbbe, 0f8b4cf | `clips`, 4101, 1,600 | None; 8 exclusive cores | 515 | No violation, but **tails of 42 and 27 s** |
| 41 | cf25ddf* | Repeats 38 | 28 | 552 | No violation |
| 42 | cf25ddf* | `ordered`, 5107, 1,200 | 29, most on three or four workers | 517 | No violation |
| 43 | cf25ddf* | `service`, 5106, 1,200 | 41: outages, throttling and correlated kills | 477 | No violation |

\* The checkout was updated during the run, so restarted processes may have run later commits.

### Submitting from several threads changed the fingerprint

Run 38 submitted two jobs at the same moment. One stored a fingerprint that no later submission computed,
so its table refused the same pipeline. Three threads that computed one digest disagreed with a serial
call in 13 of 20 processes, and in none of 20 after the fix. Concurrent misses of a cache gave each
thread its own parsed source file, and the walk compares those by identity.

### A busy model that did no useful work

Runs 39 and 40 passed the check of P5, with busy shares of 0.936 and 0.865. But they embedded 100,145 and
85,129 rows to commit 58,923: after the last valid input, the models ran controls for the last invalid ones,
whose entries show up to 11 attempts. The busy share counts controls, so read it beside
`embedded_row_count`. For 10 s the status also said that `fetch` failed for every input. 2f361d9 and
cf25ddf address the two.

### A timeout that was not explained

The input of run 36 allocates 256 MiB and exceeded `timeout_s=5` twice, at a load of about 110. That takes
0.2 s of CPU time in an executor. The first guess, that a wait for memory counts against the timeout, was
wrong: in a separate job such a call took 2.15 s under `timeout_s=2` and did not fail. Starvation is
the probable cause, but it was not shown, and run 37 had no fix for it.

### Crashing inputs delay a job under faults

In run 33, three inputs whose decoder kills itself held the job for about 280 s after all other outcomes.
Each needs several deaths without another fault nearby, and a new coordinator counts from zero.

### Each new check can fail

| Change | Report |
|---|---|
| The job gets twice the `max_concurrency` | 120 calls in flight, limit 60 |
| `priority` is omitted | A share of 0.385, expected 0.9 |
| The frame counter runs in `map_batches` | 100 of 200 inputs have another digest |
| No standby, and a pause of 31 s | No running job for 31.9 s |
| In the record of run 35: old and new rows together; neither; the old rows stay; the old values return; an unchanged input is redone; a deletion takes two commits; a deleted input stays; an old error entry stays; a valid input gets one; `changed_count` is off by one | At least one violation each, and none without a change |

## The final check at f136487

Ten deployments of nine virtual machines ran side by side, each once: a client with the reader and the
service, MinIO with `chattr +D`, two coordinators with `--standby`, and five workers with 2 cores.

Runs 44 to 51 shared one schedule, whose last fault came at 287 s. Times are approximate.

| Target | Faults, with their start in seconds |
|---|---|
| Workers | Power loss of two (20) and, within 17 s, of all five (152); SIGKILL of all supervisors at once (183, 193); SIGTERM of two (225); a pause (32); partitions of one (67) and between workers (205) |
| Coordinators | One clock 10 minutes ahead; power loss (51); a one-way partition (108); a pause (232); a partition together with two workers (266); one machine destroyed (286), whether active or not |
| Store | Power loss (129); a pause (250) |
| Stages | Outage of all models for 15 s (86); outage of the service for 22 s (123); throttling for 20 s (202) |

| Run | Workload, seed, inputs | Seconds | Snapshots | Peak MiB | Result |
|---|---|---|---|---|---|
| 44 | `clips`, 4102, 9,600 | 396 | 344 | 592 | No violation |
| 45 | `ordered`, 4111, 8,000 | 371 | 396 | 591 | No violation |
| 46 | `service`, 4112, 6,400 | Stopped | 634 | 580 | **A worker stalled, and the job did not end (P4)**; no wrong outcome, at most 60 calls in flight |
| 47 | `replacement`, 4113, 2,000 | 407 | 285 | 580 | No violation; 67 killed deletions |
| 48 | `migration`, 4114, 4,800 | 508 | 617 | 559 | No violation; 8 more coordinator kills from the job's start, 79 killed deletions |
| 49 | `priorities`, 4115, 3 × 2,800 | 354 | 1,027 | 591 | No violation; a share of 1.0 |
| 50 | `one-row`, 4106, 200,000 | 350 | 69 | 596 | No violation |
| 51 | `large-batches`, 4107, 2,400 | 363 | 460 | 1,475 of 1,536 | No violation |
| 52 | `clips`, 4116, 11,200 | 334 | 276 | 592 | No violation; four takeovers, none above 7.2 s |
| 53 | `clips`, 4101, 1,600, no faults | 56 | 77 | 580 | No violation; busy 0.950, 59,561 rows embedded for 58,923 |

In run 52 only the active coordinator failed: a pause, a one-way partition and a power loss of 40 s each,
and then its machine was destroyed. Every run outlasted its faults. Those of runs 47 and 48 fell on the
replacements, the reprocessing and the migration; the deletions met little more than their own kills, and
the job with the highest priority ended at 125 s. Whether a kill of run 48 fell inside the migration
itself is not known.

### A stalled worker

About 60 s after the last fault of run 46, one worker stopped for good. The decoder of an oversized input
held 431 MiB and waited in the gate, the model had been evicted, and the async stage's executor was idle.
The worker kept its heartbeat and 259 inputs. The others finished all but five invalid inputs, and the job
then stood still, with an empty message, until it was stopped 135 s later. From the start of the stall the
other workers also fell from 30 to as few as 2 inputs/s, without a rejected call; that was not diagnosed.

8e457b5 addresses the stall: an async executor that waited for output credit counted as progress, so the
reclaimer never acted.

## Repeat at 8e457b5

Runs 54 to 63 repeated the inputs of run 46 on the ten deployments, each with one coordinator and **without
faults**, so they do not repeat its schedule. All ended without a violation of P1 to P4. The peak was 580 MiB,
at most 60 calls were in flight, and no model paused for more than 25 s. The same inputs were not run without
faults before the fix, so these runs alone do not show that it was needed.

**They miss P5.** The service allows 1,200 rows/s, which is 162 s for 193,972 rows. The jobs took 378 to 509 s,
so the slowest stage used 32 to 43% of its calls, and the models were 33 to 44% busy. The cause was not
diagnosed. In run 46 the status called that stage 94 to 100% busy during its slowdown, and advised more workers.

## The check at fd84973

Seven deployments of eight virtual machines ran side by side: a client, MinIO with `chattr +D`, two
coordinators with `--standby`, and four workers with 2 cores and 640 MiB. Two schedules overlapped for 230 s:

- A seeded one of about 13 faults: SIGKILL, SIGTERM and pauses of workers, kills and pauses of the active
  coordinator, pauses of the store, and outages of models. `service` had outages and throttling of its service instead of the last two.
- A scripted one: power loss of each half of the workers, of both coordinators and of the store; two two-way and
  three one-way partitions of 12 to 27 s between workers, coordinators and the store.

The delay before a deletion is killed grew by a factor of 1.2, not 1.04. Each run was made once.

| Run | Workload, seed, inputs | Seconds | Snapshots | Peak MiB | Result |
|---|---|---|---|---|---|
| 85 | `ordered`, 6200, 5,000 | 322 | 317 | 595 | No violation |
| 86 | `service`, 6201, 4,000 | 295 | 362 | 580 | No violation; at most 60 calls in flight |
| 87 | `replacement`, 6202, 1,700, with compactions and `delete --address` | 306 | 383 | 579 | No violation |
| 88 | `migration` from 477185e, 6203, 2,400 | 323 | 278 | 575 | No violation; 17 killed deletions |
| 89 | `priorities`, 6204, 3 × 1,600 | 274 | 848 | 575 | No violation; a share of 1.0 |
| 90 | `one-row`, 6205, 130,000 | 296 | 66 | 595 | No violation |
| 91 | `migration` from 52cf5c4, 6206, 1,800 | 361 | 453 | 587 | No violation; 16 killed deletions; **no commit for 209 s** |

Every run outlasted its faults, but the deletions came after them. No client went more than 21.6 s without a
running job. In run 91, repeated `read_results` jobs copied the table while it changed. The copy equaled its
source at the end, and again after a further deletion.

### Earlier rounds

| Runs | Source | Faults | Result |
|---|---|---|---|
| 64 to 70 | 02e5196 | Seeded, then five scripted ones, of which three runs missed some | No wrong outcome. Both migrations were stopped during their deletions. The findings below |
| 71 to 77 | 2c10fd7 | Those of runs 85 to 91, with the same inputs | No violation |
| 78, 79 | bba43b8 | None | The models were 89% busy for `clips`, and **74% for `service` (P5)** |
| 80 | bba43b8 | Four pauses of 40 s, two kills and two SIGTERMs of the active coordinator | No violation; no gap above 17.5 s |
| 81, 82 | bba43b8 | Seeded, most on three or four workers at once; `ordered` and `service` | No violation |
| 83 | bba43b8 | Seeded; `large-batches` | No violation; 953 of 1,024 MiB |
| 84 | bba43b8 | Seeded; `replacement` | No wrong outcome; 523 of 576 MiB. It ended at the deletion, because the check lacked the new `--missing-ok` |

| Finding | State at fd84973 |
|---|---|
| **P4:** a stage outage of 10 s on one of two workers excluded it for the rest of the job. When the other was killed, the job hung. The runs showed the exclusion, and a separate script on one machine the hang | Exclusions expire (e6abc7d), and the same script succeeds. For 20 s its status still says that the workers serve other jobs |
| A worker that resumed after a pause reported a partition | Addressed by 3db548e; not checked again |
| During an outage of `embed`, the status said that `decode` failed for every input | Addressed by 2f3e8f3; absent from runs 85 to 91 |
| **P5** is missed for `service`, whose limit allows 1,200 rows/s to models that take 1,000 | Not diagnosed |
| Replay holds all commits, and each new coordinator starts it again. In run 91 it ended only with the scripted faults, and the run embedded 199,911 rows to commit 109,009 | Addressed by f3c6be4 ([Replay](replay.md)); not checked again on a cluster |
| During a replay in run 70, 703 inputs were copied from "stuck" workers while no fault was in force | Run 91 copied 46. Addressed by f3c6be4 |
| In run 70, jobs that had nothing to do and ended within 1 s drained workers of another job. The drains took 9 s and repeated up to 128 inputs | Not checked again |

## The checks at 8f54f8f, 69338ce and 7d171a9

Nine deployments like those of runs 85 to 91, but with coordinators of 1 core, ran side by side. Each run was made
once. Two schedules overlapped for 215 to 235 s:

- The seeded one, with added SIGKILL of a supervisor alone and SIGTERM of the active coordinator. The second
  `service` run had only pauses and SIGTERM, so that its calls stayed near the limit.
- A scripted one of 8 to 10 faults, different at each commit: power loss of two workers, both coordinators and the
  store; and two-way and one-way partitions of 12 to 38 s. They separated workers from both coordinators, one coordinator
  from all workers, and workers from each other. At the first two commits, one also separated the store from two nodes.

**No run violated P1 to P4**, at most 60 calls were in flight, and every table passes `headrace verify`. The seeds
are 7100, 7200 and 7400, plus the row's index. Each cell has the seconds and the peak MiB.

| Workload, inputs | Budget, MiB | 8f54f8f (runs 92 to 100) | 69338ce (101 to 109) | 7d171a9 (110 to 118) |
|---|---|---|---|---|
| `clips`, 4,400, with compactions | 576 | 270, 525 | 292, 530 | 259, 519 |
| `ordered`, 4,400 | 576 | 261, 532 | 290, 527 | 321, 518 |
| `service`, 3,600, then 3,200 | 640 | 267, 587 | 271, 583 | 271, 586 |
| `replacement`, 1,500, 1,200 and 500, with compactions | 576 | 268, 514 | 275, 512 | 163, 509 |
| `migration` from 52cf5c4, 2,200, 2,200 and 1,000 | 640 | 271, 590 | 280, 594 | 163, 577 |
| `priorities`, 3 × 1,500 | 576 | 268, 530; share 1.0 | 311, 513; share 0.937 | 281, 515; **share 0.867** |
| `one-row`, 120,000 | 576 | 274, 531 | 290, 531 | 275, 531 |
| `large-batches`, 1,200 | 1,024 | 265, 972 | 265, 972 | 220, 973 |
| `service`, 4,400, then 3,400 | 640, then 576 | 330, 586 | 274, 516 | 244, 521 |

Runs 113 and 114 were made short so that their deletions ran during the schedules, and they ended before the last
faults. All other runs outlasted theirs. At 7d171a9 the active coordinator was first separated from all workers,
and each standby took over within about 9 s.

| Finding | Cause |
|---|---|
| **The priority share of run 115 is below 0.9.** Two models served other jobs for about 20 s after the submission | The active coordinator was paused, so the one that reached no worker took the lease and accepted the job. It held the lease for 16 s |
| In run 113 no coordinator ran the job for 44 s | The store lost power, the active coordinator was killed, and the store was paused. Why the takeover came only 23 s after that pause was not diagnosed |
| All three `one-row` runs logged at their start that `decode` "fails for every input", with 2% invalid inputs. In run 98 it lasted 2 s | Not diagnosed |

### P5 is missed

These runs had no faults, 1,600 inputs and 640 MiB. They violated no other promise. The seeds start at 7150 and 7250.

| Workload | Busy share at 8f54f8f | At 69338ce |
|---|---|---|
| `clips` | **0.794**, 0.873, **0.847** | 0.863, **0.789**, 0.888 |
| `service` | **0.831**, **0.661**, **0.686** | **0.812**, **0.762**, **0.600** |
| `ordered` | 0.910, **0.826**, **0.841** | 0.897, **0.836**, **0.743** |

The jobs took 58 to 99 s, so a tail of 10 s with nearly idle models is enough for a miss. Two of the runs at 8f54f8f
had one. In `service` the models also idle in the middle of the job. In the run with 0.686, two workers each rose to
about 470 MiB four or five times in 50 s, and "memory is short: 0 of 1 slots are in use" was logged 11 times. The job has only
two oversized inputs and two with large heaps. Repeated attempts of these are the probable cause, which was not shown. No
earlier commit ran on these machines, so the figures do not show whether this is a regression.

The `ordered` run with seed 7158 reported a partition between two workers for 26 s, although none was injected. Nine
repeats of its inputs did not, and whether the network or the transport stalled is not known. Those repeats took 67 to
97 s, with busy shares of 0.754 to 0.898, and embedded 58,222 to 78,458 rows: **up to a quarter of the model's work was
repeated without a fault**. The busy share counts that work.

## Branches, stored parts, watching and exports, from ae9d7768 on

The earlier load has none of these, so a second one was written from the documents. It is not in the repository.

### Promises

| Promise | Check |
|---|---|
| P1, for each table | After each successful job, the rows, the error entries and `headrace.outputCount` equal the expected ones. Between versions, an input only advances through the outcomes that the client has requested. A nonce in each row shows a second commit |
| P2, and stored parts never appear in a table | In every Delta version, each input's rows equal one whole expected output |
| A part is never used for another version or pipeline | The same check, after a long input with parts is overwritten or cancelled and changed, and after its model's argument, weights or lookup file changes |
| A commit, a deletion and `vacuum` remove parts | A listing of `_headrace/parts` after each |
| No fault discards more than 60 s of an input that can be split | The union of the model calls whose rows are computed again, at each restart |
| A failure gives entries only in the tables below its stage; a changed model replaces only its table | P1 with inputs that fail in one branch, and the nonces of the other tables |
| A changed pipeline is refused, also if only replay can see the change, or if a file changes during the job | The job fails or waits, and no version has a row of the new pipeline |
| A watching job converges on its source | The tables reach the expected outcomes after 16 rounds of new and changed inputs |
| A deletion is one commit, and `vacuum` and exports erase its rows | No version has only some of the ids, and no Parquet file of the tables or exports has any afterwards |
| An export equals one Delta version, no older than its start | Lance, PyIceberg, pyarrow and `webdataset` read it after each export. The first two also read every 5 s, and must equal the version that they name |
| Compaction, `vacuum --retention-hours 0` and exports are safe during a job, also if killed | One runs about every 10 s, and a quarter get SIGKILL after 0.8 to 3 s |
| A job resumes through a rolling upgrade | All processes are replaced in a random order, from d6d321cc |
| P3 | PSS, page tables and shared memory of each worker's tree, every 0.3 s. Shorter peaks can be missed |
| P4 | Each job ends within 480 s while the faults continue, no process exits by itself, and SIGTERM takes at most 27 s |
| P5 | The model's own call intervals, from 5 s after the first call to the last, without faults |
| The counts of a status add up | Every reply |

### Method

Two coordinators with `--standby` and one to ten workers run from the command line, each in its own network namespace and with its own proxy to MinIO.
Two to seven such clusters shared three cores, at times with other load. The models sleep. The sources are manifests, `read_files`, `read_delta` and tar shards, in MinIO or a directory.

- *Documents* are split by `split=`. They feed two models, a filter, an ordered stage and a table of metadata. A tenth raise, are oversized, or crash or hang one model.
- *Videos* are H.264 and VP9 in MP4, Matroska and MPEG-TS, of 1 s to 12 minutes and up to 181 MB. They feed two models, an audio model and a probe. A barcode in each frame
  gives its number, and PyAV its time. Pixels and samples must equal those of Headrace's own unsplit decode, so an error in both would not show. That decode was equal on every commit that ran it.

A seeded fault starts every 7 to 15 s, and faults overlap: SIGKILL, SIGTERM or a pause of a worker or the active coordinator; SIGSTOP of a worker without its scratch directory; SIGKILL of an executor,
of both coordinators, or of one with two workers; one-way and two-way partitions; store outages; and lost, late or truncated replies of the store.

The checker reported each of 13 violations that were planted in a clean record, at least one for each of P1 to P5, deletions, exports, remaining parts and the 60 s.

### Results

No run had a wrong, missing or repeated row, an entry for a valid input, a wrong export or a worker above its budget. The highest sample was 68% of the budget, so these runs say little about a worker at its limit.
Each run was made once, on the commit that was newest at its start.

| Run | Commit, seed | Workload | Seconds | Faults | Versions read | Exports read | Most discarded, s |
|---|---|---|---|---|---|---|---|
| 119 | ae9d7768, 8101 | Documents | 736 | 63 | 376 | 226 | 6 |
| 120 | ae9d7768, 8102 | Videos | 751 | 71 | 500 | 203 | 18 |
| 121 | 610d62ba, 8103 | Watching, with an input of 150 s; **stopped** | 589 | 20 | 74 | | |
| 122, 123 | d0208624, 8120, 8121 | One takeover, with `--watch` or after a new file | 239, 243 | 1, 1 | 19 | | **82, 87** |
| 124 | 1e73ae2d, 8114 | Documents in a directory, `--split 2` | 671 | 76 | 573 | 241 | |
| 125 | 1e73ae2d, 8122 | Documents, with `split=` as the slowest stage | 654 | 79 | 119 | 140 | 14 |
| 126 | a8cd955a, 8130 | Changes that only a long replay sees | 1,101 | 102 | 92 | 366 | 9 |
| 127 | 2f7fd1e9, 8131 | Files that change during jobs | 471 | 40 | 217 | 139 | 2 |
| 128 | 2f7fd1e9, 8132 | Both takeovers of runs 122 and 123 | 341 | 2 | 18 | | 8 |
| 129 | 2f7fd1e9, 8133 | Long inputs that change during a takeover | 262 | 3 | 71 | | 1 |
| 130 | 0c59329f, 8115 | Videos from `read_files` | 701 | 81 | 298 | 214 | 16 |
| 131 | 8d80bcfb, 8123 | Shards | 650 | 75 | 392 | 160 | 3 |
| 132 | 016e3d33, 8124 | Large videos | 520 | 51 | 76 | 154 | 2 |
| 133 | 640a1134, 8125 | Documents from `read_delta`; **timeout** | 644 | 77 | 280 | 167 | |
| 134, 135 | 82d29f59, 8140, 8141 | Upgrades | 309, 287 | 5, 5 | 185 | 116 | 48, 40 |
| 136 | 82d29f59, 8142 | Ten workers; **timeout** | 499 | 76 | 36 | 156 | 20 |
| 137 | 82d29f59, 8143 | Large videos in 448 MiB | 329 | 20 | 22 | 49 | 5 |
| 138 | f132063b, 8158 | One long and one invalid input, with kills; **timeout** | 454 | 14 | 4 | | 4 |
| 139 | f132063b, 8160 | Documents from `read_files` | 487 | 37 | 255 | 103 | 8 |
| 140 | f132063b, 8161 | Videos in a directory, `--split 2` | 318 | 23 | 409 | 73 | 17 |
| 141 | e636ae22, 8162 | Replays, and files that change | 423 | 39 | 125 | 137 | 18 |
| 142 | f777e48c, 8163 | Shards in a directory, `--split 2` | 460 | 43 | 267 | 117 | 8 |
| 143 | fef83f67, 8182 | Videos with a `filter` and a slow `flat_map`, and drains of 9 s | 572 | 43 | 67 | | Not measured |

Runs 124 and 133 have an ordered stage, so the 60 s do not apply. An upgrade discards all parts of the old release, as documented, so its figure has no bound.
In four runs without faults (seeds 8110 to 8113, c8560b43 to 184aacd6), the model was 0.988 to 0.992 busy over 76 to 88 s, and repeated about 1% of its rows.
With up to seven clusters and the test suite on the same cores, two later runs had 0.958 (documents) and **0.517** (videos). The cores were then saturated, so the model was probably not the slowest stage.
Two more runs of documents had 0.955 (d691368c) and 0.990 (7d81b9f0).

| Finding | State |
|---|---|
| **A takeover discarded all stored parts** of a watching job, or of one whose listing had a new file. With a takeover every minute or two, run 121 never finished its long input | e8b19d92 names parts by id and version. Runs 128 and 129 confirm it |
| In run 129, two parts that the old workers stored after the new coordinator's listing outlasted their input's commit | b31260d7. Run 139 left none |
| **P4: a canary runs its whole input, without parts.** In run 138 the long input committed after 38 s. The invalid one got its entry 407 s later, once the kills had stopped. Without faults, inputs of 12 and 30 s prolonged their jobs by 26 and 61 s | A known issue |
| In runs 133 and 136, only one or two invalid inputs remained at the timeout. Both repeated a long input as a canary, and had a takeover about every 45 s. The seed of run 133 timed out again at fef83f67, on saturated cores and without a long canary. Its last input got its entry 48 s after the faults had stopped | The canaries are the same issue. The rest is a delay, probably because each takeover starts an input's attempts again |
| The counts of a watching job do not add up after a superseded version or a takeover | A known issue |

The checker was wrong three times. It took the parts of inputs that were not deleted for remains of a deletion, and its own final SIGKILL of a compaction for a failure.
In run 140 its kill of an executor hit a supervisor of a split worker, whose documented exit it reported. The load and the checker were corrected, and no limit changed.
In run 142 a slow reader twice failed on a version whose file `vacuum --retention-hours 0` had removed, the second time 9 s after it. The next version was readable, and the final rows were right.

## The final check at ff92bc11

The second load ran again with new seeds, on up to four clusters at once. **The only violation was the known one of a watching job's counts**, in run 145.
The 42 jobs met 253 faults, 72 compactions, 55 vacuums, 15 deletions and 86 exports, including killed commands. The highest memory sample was 55% of the budget.

| Run | Seed | Workload | Seconds | Faults | Versions read | Exports read | Most discarded, s |
|---|---|---|---|---|---|---|---|
| 144 | 8201 | Documents: cancellation, deletion, watching, a changed model | 718 | 58 | 276 | 135 | 8 |
| 145 | 8202 | Videos: an overwritten input, deletion, watching | 755 | 71 | 333 | 116 | 16 |
| 146 | 8203 | Large videos with a `filter` and a `flat_map`, and drains of 9 s | 509 | 35 | 52 | 78 | Not measured |
| 147 | 8204 | A change that only a long replay sees | 518 | 49 | 40 | 170 | 11 |
| 148 | 8205 | Long inputs that change during a takeover | 144 | 2 | 45 | | 1 |
| 149 | 8206 | Shards in a directory, an ordered stage, `--split 2` | 223 | 18 | 289 | 75 | |
| 150 | 8207 | A takeover with `--watch`, and one after a new file | 321 | 2 | 19 | | 10 |
| 151 | 8208 | Files that change during jobs | 223 | 18 | 96 | 40 | 5 |
| 152 to 154 | 8210, 8211 twice | No faults. The model was 0.963, 0.962 and 0.952 busy | 414 | 0 | 584 | | 0 |

In run 144, 17 reads failed during or within 5 s of a `vacuum --retention-hours 0`, as documented. The workloads of runs 133, 136 and 138, which had timeouts, and the upgrades were not repeated.

**Not diagnosed:** without faults, every video job with four tables and `fetch(mode="file")` reported a `repeated_count` of 42 to 51 for about 150 inputs, already at bfae81bb and also with 2 GiB.
Jobs of one table with `fetch()` reported 0. The slowest model repeated 1 to 7% of its rows, once 13 s of one long input. The rows were right.

## Not covered

By the second load: separate machines, power loss, real models, `store_files`, `unique_by`, `read_results`, `requirements`, exports to a bucket, and several jobs at once.

By the first: P5 after 69338ce, and on jobs of more than 100 s; which files a replacement writes; a replay that finds a difference;
`read_results`, `delete --address` and a table of 477185e after fd84973; clock skew and a destroyed machine after f136487; `store_files`
and declared schemas; a local table and a coordinator with an empty state after 29e578e; a version 1 table whose
job was interrupted; a lost log entry after
ca49710; a lost data file after a571e01; large libraries such as torch; clock skew above S3's limit of 15
minutes; a store other than single-node MinIO; a table on a network file system; and the promises listed as
unchecked above. Processor speed can differ by a factor of 2 between machines.
