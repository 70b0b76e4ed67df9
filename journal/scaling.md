# Bottlenecks between 4 and 1,000 workers

`docs/internals/scale.md` has the method and the current figures. Runs here are on real virtual machines
unless marked otherwise. Each was made once, because a 300-machine run costs 60 core-hours, and the
processors of two machines differ by up to a factor of 2. Small differences mean nothing.

## Too many files at the start of a job

A file closed at 5% of the elapsed time, and after 1 s at least. The first job on 1,000 workers
wrote 36,004 files in 2 minutes. MinIO answered SlowDown, and one commit took 45 s.

The minimum age now grows with the number of writers, for at most 64 files a second, or 256 while
the job ends. Speculation waits for that age too. The next job, of 103 s, wrote 11,075 files. The
cost is commit latency in the first minutes: a p99 of 17 s among 1,000 workers, and of 9 s among
300.

**Wrong guess:** that the files had caused the stall. The next job committed 5 inputs in 70 s.

## Congestion collapse of fetching

A worker whose model is starved raises its fetch concurrency. If the store is the cause, all workers
do so together. The eight sampled had 160 to 350 connection attempts each, MinIO was at its limit of
20,000 descriptors, and commits, which open a new connection, competed with them.

| 1,000 workers, which need 1,700 GETs a second from one MinIO | Result |
|---|---|
| Initially, on 25 machines | Models 96% busy, but almost no commits for 70 s |
| Idle connections close after 2 s instead of 15, on 125 machines | 32,500 inputs in 182 s, with no recovery |
| Also congestion control, on 200 machines | 150,000 inputs in 120 s |

The shorter timeout halved the connections of a healthy worker on one machine, from 14 to about 6.
It did not prevent the collapse. Whether it made it worse is unknown, because the machines changed.

The congestion control (`storage/fetch_window.py`) removes a slot for each S3 request that fails or
whose headers come 1 s later than the fastest ones, down to 4. It grows only while the slots are in
use. Errors alone would be a late signal, because a connection attempt takes 10 s to fail. HTTP URLs
are exempt, since one slow host must not throttle the others.

That store was still saturated, by its network: models were 88% busy, and the commit p99 was 65 s.
The published 1,000-worker run therefore generates its clips.

## Connections per worker

One worker had 111. A consumer's limit of 8 counted only producers that had a surplus at that
moment, pairs changed every 5 s, and an unassigned link stayed open for 30 s. With all pairs counted
and a timeout of 1 s, the maximum among 1,000 workers was 10 to 13 in three runs. It was 74 in the
run with the saturated store and a restart, probably because a link stays open while it carries an
unfinished input.

## The coordinator's CPU

| Cost with 1,000 workers | Change | Gain by itself |
|---|---|---|
| Garbage collection was 17% of the samples that held the GIL | A threshold of 100,000, and `gc.freeze` | Not measured |
| 2,000 heartbeats a second | At most 1,024, with intervals up to 2 s | Not measured |
| Each lease compiled two regular expressions | Resolve URIs once per block | A lease of 8: from 230 to 272 µs down to 43 to 92 µs (one machine, three alternating runs) |
| Commits ran back to back once workers ran short of inputs | Only the last commit is urgent | From 588 commits in 138 s to 327 in 325 s |

The state machine is now 8% of the coordinator's samples, and half are in the event loop outside
Python. The simulator, which has no sockets, predicted 0.08 cores; the process used 0.50.

Most messages are keepalives: 1,000 a second in each direction. Rounding their timers to 0.1 s, so
that they share wakeups, gave 0.43 cores against 0.45 between seconds 20 and 100, and 0.47 over a
job of 172 s. That is within the noise, so it was not kept. Since `3263d46`, a connection that has
just sent a message sends no keepalive. The measurement at `55a3215` below shows no net gain.

## Leases after a restart

The coordinator waited 1.5 s for workers to report their leases, but 1,000 workers take 4 to 7 s to
reconnect. Model time spent on committed rows fell to 92% for 10 s, which we attributed to inputs
that were leased again before their holders returned. Each report now extends the wait by 2 ms per
connected worker, to at most 8 s. In the next two runs, the share stayed at 99.6% or more.

## 40 million inputs

The coordinator is the limit: building and pickling the rows of leases is about 80% of the time that
it holds the GIL. The first run reached 146,000 inputs/s. Sending Arrow slices and building rows on
the workers would remove that cost. It was not built, because the target is 100,000.

Nothing is committed until the manifest has been checked for repeated ids, which took 70 s.

| Attempt | Result |
|---|---|
| A GIL switch interval of 0.2 ms, on the guess that the check waited for the GIL | Still 70 to 80 s, with other jobs on the store. Removed |
| A profile of the check in a process of its own | 43 s: 25 s reading the 885 MB file from the store, 6 s in one HEAD per block |
| No HEAD for S3, whose reads carry `If-Match` | Still 77 s, while leases ran at 198,000 inputs/s |

So the delay remains. Workers keep running during it, and a crash loses their work since the start.

## An input that kills its holder's peer (simulated)

An idle worker got a speculative copy of a suspect input at once. The copy killed a second worker,
whose loss seemed unrelated and voided the verdict. Delaying that copy by 5 s reduced the workers
lost to two such inputs from 20 (at most 32) to 14 (at most 18), as means of 20 seeds.

## Measuring again at `55a3215`

Scheduling, speculation, keepalives and start-up had changed. These runs used other machines than
the first ones, and new seeds. Every row of every completed run was verified.

| Run | Figure | `82ac7f4` to `a5dedfd` | `55a3215` |
|---|---|---|---|
| 300 machines with faults | Efficiency | 0.978 | 0.958, with a 2.3 MB module archive |
| | Peak memory of a worker; connections | 340 MB; 37 | 403 MB; 33 |
| | Commit latency: p50, p99, maximum | 5.0, 13.8, 16.1 s | 5.4, 15.1, 22.8 s |
| 300 machines | Clips; time; efficiency | 168,000; 337 s; 0.986 | 30,000; 57 s; 0.947 |
| | Models busy; coordinator | 99.7%; 0.25 cores, 210 MB | 99.9%; 0.245 cores, 223 MB |
| 1,000 workers | Efficiency; models busy | 0.973; 99.9% | 0.970; 99.8% |
| | Coordinator | 0.502 cores, 292 MB | 0.683 cores, 473 MB |
| | All hold leases after the restart | 6.6 s | 7.6 s |
| | Status request: p99, maximum | 33 ms, 0.7 s | 234 ms, 0.76 s |
| | Commit latency: p50, p99 | 8.5, 17.1 s | 8.7, 17.5 s |
| 40 million inputs | Inputs/s; first input | 198,000; 0.47 s | 218,000; 0.41 s |
| | Coordinator; restart until the next commit | 672 MB; 2.6 s | 690 MB; 1.2 s |
| | Wait for the first commit | 77 s | 67 s |
| 10,000 workers (simulated) | Cores | 0.90 to 1.15, with 4 times the real heartbeat rate | 0.440, 0.486, 0.526 |

The full-length run without faults was not repeated, for its cost.

### The module archive

The run with faults had its libraries in a `PYTHONPATH` directory that was not named
`site-packages`. Headrace therefore sent the pure-Python ones as local modules: 2.3 MB instead of
0.3 MB. The coordinator encodes one `StartRun` per worker, each with a copy.

| Workers | Archive | First row | Coordinator's peak memory |
|---|---|---|---|
| 300 | 0.3 MB | 0.8 s | 223 MB |
| 300, with faults | 2.3 MB | 7.6 s | 837 MB |
| 1,000 | 0.3 MB | 3.9 s | 473 MB, reached in the first seconds |
| 1,000, stopped after 100 s | 2.3 MB | Not measured; the first status reply took 9 s | 2.5 GB |

The extra 6.8 s are 1.9% of that job, about the whole drop from 0.978 to 0.958. The run was not
repeated.

Pickled stages had the same defect, and can be 256 MiB. We first assumed that a fix needs a protocol
change. Instead, all frames now share one encoding of both fields (d506d78). With a stage of 40 MiB and
12 local workers, the coordinator's peak fell from 1,141 to 182 MiB (one run each). Every worker still
receives the bytes.

### The coordinator uses more CPU

To separate the code from the machines, `a5dedfd` and `55a3215` ran once at the same time, with both
coordinators on one machine. Each had 250 workers on the same 50 machines, and the same 26,000
generated clips.

| Commit | Cores | Cores in each 10 s | Status p99 | Time |
|---|---|---|---|---|
| `a5dedfd` | 0.376 | 0.33, 0.55, 0.44, 0.39, 0.32, 0.25, 0.36 | 29 ms | 75.0 s |
| `55a3215` | 0.437 | 0.36, 0.60, 0.52, 0.49, 0.34, 0.32, 0.46 | 62 ms | 75.3 s |

The newer code used 16% more, and more in every interval. The cause was not found, and no profile
was taken. The machine probably explains the rest of the 36% at 1,000 workers: that run and this
comparison used the same one, while another coordinated 300 workers with 0.245 cores. One suspect is
the request per data file with which a commit has checked its existence since a571e01.

## Real sizes on 300 machines

The runs above used 25 KB clips. These use 2 MB with a heavy tail, from a distributed MinIO. One run each.

| Run | Commit | Result |
|---|---|---|
| 75 workers, 4 store machines, 11,000 clips | `d269712` | Efficiency 0.90; first commit after 52 s. Every worker fetched far ahead, which saturated the store for 30 s. MinIO's HTTP 499 excluded healthy workers, and the lease lapsed (`standby.md`). |
| 300 workers, 45,000 clips | `2ef48aa` | Efficiency 0.64. Models were 99.5% busy for 80 s, and then about 5 of 300 worked for 25 s more on 130 to 400 inputs. |
| 300 workers, 580,000 clips | `66c7373` | Efficiency 0.988; the end took about 7 s. |

Between the last two, fetched inputs were bounded by the model's rate, became revocable, and leases
were spread over the manifest. These were not measured separately on machines.

**Wrong guess:** that every worker had fetched its whole lease, because the worst one used 750 MB. A
local run showed 2 to 10 fetched clips. Five busy models are one worker and its peers.

Verification no longer fits on one machine: 125 GB took 64 processes about 90 s. Each keeps a count
and a hash of the row indexes per input, so that the merge is small.

## The module archive again

Sharing one encoding had removed the coordinator's copies, but not the 690 MB that it must send. Its
link carried about 100 MB/s with TLS, and since all connections advance together, no worker started early.

| Option | Outcome |
|---|---|
| Serve the connections in order | Not built: the first row would be early, and the last worker as late as before |
| Workers read the archive from the store | Not built: the supervisor would load a store client into its budget, and `--state` is optional |
| A cache by digest | Not built: it does nothing for a first job |
| **A tree of workers with a fan-out of 6, and the coordinator as the fallback** | First row after 1.7 and 2.0 s on 300 machines; before, 7.0 s for 300 workers on 75 machines |

A worker that returns to its run after a takeover is now sent no archive at all.

## The coordinator's CPU again

A native profile with 300 workers was flat: no function had 6% of the main thread. A heartbeat that
costs 40 µs in a loop cost several hundred when it woke the process. So the event loop now pauses for
up to 50 ms between rounds when it has many connections, and a run acts on heartbeats once per tick.

| 1,000 workers | Before | After |
|---|---|---|
| Scripted workers over TLS on one machine, without commits; both changes together, 2 runs each | 0.38, 0.39 cores | 0.25, 0.23 |
| Real workers on 300 machines, other machines each time, with a status request every 0.25 s | 0.68 | 0.55 |

The target of 0.4 is missed. The pause costs latency: a status request, with its TLS handshake, takes
0.11 s among 300 workers, up from 0.03 s. What remains is again flat. Halving the heartbeat and
keepalive rates would probably suffice, but it halves the slack before a live connection times out,
and was not measured.

## Fewer events for the coordinator

A profile with 1,000 real workers was flat by function, but not by event. Each lease took about 1 ms,
most of it in the manifest's thread, and every worker asked for one each 5 s. TLS reads and writes of
heartbeats and keepalives were 30% of the main thread. So we sent fewer of both.

| 1,000 workers on 16 machines; the same coordinator machine; one run each | Cores, whole job | Typical 10 s | Models 90% busy after | Time |
|---|---|---|---|---|
| `cd64d41` | 0.48 | 0.50 | 40 s | 216 s |
| A worker asks below 60% of 32 s of work, not below 80% of 25 s | 0.44 | 0.40 | 30 s | 215 s |
| **`ec3eb26`:** also heartbeats and keepalives every 2 s, half the pairing updates, and no TLS read that only finds the socket empty | 0.34 | 0.34 | 50 s | 227 s |
| The same, with the link threads of `transport.md` | 0.32 | 0.33 | 70 s | 240 s |

A keepalive can now follow 3 s of silence, which leaves 3 s of slack before the timeout. No worker was
lost in these runs. The last two rows include unrelated changes, and the cause of their slower start,
with 63 workers on 8 cores, was not isolated.

## The soak's trends

Two soaks, of 125 minutes at `56528d8` and 32 minutes at `b3289a1`, lost 8% and 6% of their throughput,
and the second one's supervisor grew from 39 to 44 MiB. We looked for a leak, and found none.

- **Memory.** In a run of 57 minutes at `6c61d4c`, the RSS went from 48 to 53 MiB. Dumps every 2 minutes
  showed anonymous memory rising by 0.3 MiB in 46 minutes, and level counts of Python blocks and malloc
  bytes. Shared memory rose from 6 to 15 MiB and then stayed: a transfer maps arena pages into the
  supervisor. The soak now reports anonymous memory.
- **Throughput.** Between faults it is level, at 359 to 366 rows/s in all periods. A kill loses the rows
  of open files, whose age grows to 45 s in the first 15 minutes. One kill of a third of the cluster
  every 4 minutes then costs 3%, and each pause above 6 s costs as much as a kill.

## The soak run

Real: `python -m benchmarks.scale.soak DIRECTORY --minutes N` runs `leaking-decoder` on three workers of
768 MiB, on two cores that other work also used. Every minute it kills, drains or pauses one of two
workers, or pauses the coordinator. Figures are for each eighth of the run. Every row was verified.

| | 130 minutes, 119 faults, `b96cbed` |
|---|---|
| Rows/s, of 360 | 341, 341, 345, 345, 336, 342, 317, 334 |
| Rows/s between faults: the 90th percentile of 10 s windows | 362, 364, 362, 362, 362, 362, 360, 362 |
| Commit latency, p99 | 43 to 48 s |
| Coordinator | From 71.9 to 75.1 MiB of anonymous memory; 20 to 21 descriptors |
| Supervisor of the worker without faults | 23.5 MiB of anonymous memory from the second eighth on; 51 to 56 descriptors |
| Highest share of a budget | 0.56 to 0.68 |

The coordinator's growth of 1.7 MiB per hour was not traced. A supervisor's RSS also grows at first, by the
pages of the arena that it has touched; the budget already counts them.
