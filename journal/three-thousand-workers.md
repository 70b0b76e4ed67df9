# 3,000 workers on one coordinator

## The problem

The archive runs on up to 3,000 preemptible workers of 2 cores. The targets: a coordinator under 0.7 cores; the other models 95% busy while 1,000 workers are lost and replaced;
a takeover within 20 s; and at most 64 new data files per second and table. No run with more than a few dozen workers had included stored parts, the agreement on observed files,
the check of a joining worker, or two tables. The fallback design was a tier of relays that end TLS and batch messages for 200 workers each, estimated at 12 days.

## Light workers

| Option | Verdict |
|---|---|
| The simulation of `coordinator-scale.md` | It has no sockets, TLS, threads or store, and most of the failures below are there |
| The worker's real state machine with scripted executors | Not built: 3,000 of them tick 30,000 times a second |
| A worker of 400 lines on the real transport and messages (chosen) | 500 per process. It writes real Parquet files and parts to MinIO, so commits, checks and listings are real |

A light worker sleeps for 13.9 rows per core and second, on log-normal inputs of which 1% are damaged. It reports 40 libraries and a weights file for each model, stores a part every 20 s,
and runs checks and canaries. Its rows have one integer, it moves none to peers, and it closes files only by age. So these runs say nothing about the store's bandwidth or shared parts.

All runs shared 6 cores between two coordinators, the workers and MinIO, on a virtual machine with a load average of 35 to 100 on 32 cores. Its OpenSSL configuration prefers P-384,
so a handshake costs each end 3.6 to 5 ms, against 0.9 ms with X25519. Headrace keeps following the system's choice, which also selects post-quantum groups.

## What broke

Each was seen once, at `d6d321cc` or with some of the other fixes. The fixes were not timed separately.

| Symptom | Cause | Change |
|---|---|---|
| The standby took over 8 s after a job's start. In another run the lease was only overdue | One iteration of the event loop read and handled the reports of all workers, so the lease was not renewed | Messages are queued, and handled in slices of 50 ms. With over 64 workers, a run acts on them once per tick |
| After the loss of 1,000 workers, inputs ran alone as suspects, and the standby took over | Lost inputs went to workers whose own timeout was a second away. Two or three losses made them suspects, and each message then scanned all workers | They go only to workers whose heartbeat is within one interval of the cluster's latest. In two runs, none of 5,300 was lost twice |
| 55 s after a takeover, 1,045 of 3,000 workers had returned; a client got no answer | Handshakes took 15 s of the event loop, and many timed out after their CPU time was spent | They compute on four threads, and a client does not queue behind workers |
| A takeover cancelled 28% of the running work | Leasing resumed after at most 8 s, with the inputs of workers that had yet to return | The wait follows the previous number of workers, and its limit grows by 10 ms for each that returns |
| 334 replacements waited 15 to 22 s for their checks | The coordinator read two files per worker, each twice | A writer reports the digest of a replay's file, and equal files are read once |
| More than 64 files per second above 2,880 workers (by reading) | The maximum age of 45 s overrode the minimum | The minimum wins. It has steps of at most 25% instead of 100%: 48 s for 3,000 workers |
| A tenth of the samples in the tail of 1,000 workers | Each tick looked for slow workers | One search per millisecond and worker |

## Results

8 million inputs. A third of the workers is paused and replaced after 80 or 90 s, and the active coordinator is paused 60 s later. Each run had a new seed, and no input had a wrong outcome.

| | `021dd396`, three runs | `3c34963a` | `d6d321cc` |
|---|---|---|---|
| Coordinator cores: the whole run, with both faults | 0.60, 0.65, 0.66 | 0.66 | |
| Between faults, per 10 s | 0.41 to 0.58 | 0.43 to 0.56 | 0.45 to 0.47 |
| Other workers busy for 60 s from the loss | 0.985, 0.928, 0.943 | 0.918 | |
| The last replacement runs inputs after | 24, 26, 24 s | 24 s | |
| The successor's first commit | 11.0, 12.4, 12.6 s | 13.0 s | |
| All workers have returned to it | 21, 27, 27 s | 27 s | 1,045 after 55 s; the run was stopped |
| Most files per second and table, over 60 s | 42, 43, 41 | 40 | |

Only one run of `d6d321cc` got as far as the faults. Two others ended on an error in our port of the benchmark.

**The busy share misses 0.95 in three of four runs, and the cause is open.** It counts an attempt that is cancelled later as idle from its start, although its stored parts are kept. The deficit grows from the loss until
the workers return to the successor, and concerns mostly attempts that started after the loss. Inputs that were lost twice, and that the successor cancels as suspects, would fit, but a simulation of the loss
gave only 7 to 26 cancellations, and the runs need several hundred. `239dd132` came later. In its two runs no input was lost twice, but other programs took most of the six cores, the lease changed hands
several times, and they gave no valid figures. The next step is a run on idle cores with a loss and no takeover.

A job of 12,000 inputs without faults used 0.44 cores, and its tail wrote 90 files per second. A worker that runs out of inputs closes its last file at once, and the others may close 256 per second,
so that speculation need not wait 48 s. Holding last files back would delay the job's end, so we left that. A writer's first files also close by size, from 4 MiB: at the archive's 3 kB per row, we compute 61 per second at most.

## The profile

In the steady state, 95% of the samples that hold the GIL are on the event loop: the state machine 45%, decoding messages 13%, the rest of the transport about 12%, and heartbeats and pairing about 10% each within the first.
No other function stands out. 3,000 workers send 1,500 heartbeats and an estimated 500 reports of parts per second. After a takeover, the handshakes took 13 s of CPU time and the event loop 11 s.
Relays were not built: the steady state is within the target, and a linear extrapolation reaches one core at about 6,000 workers.

## The table after a day

A table with 7 million inputs in 3.5 million files was built without the files themselves, in memory. One run each:

| Step | Time | Peak memory |
|---|---|---|
| A successor opens it; and selects the sample for checks, before its first commit | 1.1 s; 4.5 s | 0.5 GB; 1.3 GB |
| A checkpoint of 327 MB, every 300 commits | 10 s of CPU time, so 0.07 cores for two tables | 1.0 GB, in its own process |

Both steps of the successor also download that checkpoint. So late in the day its first commit comes at least 6 s later than in the runs above. Leases do not wait for the sample.

## Wrong guesses

- **The agreement and the checks are quadratic.** They are linear, but 3,000 linear reports that arrive together were enough to lose the lease.
- **A timeout of 1.5 heartbeat intervals finds the workers that are lost too.** It used the speculator's clock, which runs slow while ticks are late, as in a mass loss. A test shows that.
- **Inputs were cancelled at a takeover because the wait for workers ended early.** That wait had such a gap, which has a test now, but closing it did not change the run.
