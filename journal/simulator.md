# The deterministic simulator

All figures are simulated. Times were taken on cores shared with other work.

## Problem

Tests on real processes take seconds each and cannot repeat an interleaving. Several of the bugs
below appear in fewer than 1 of 10,000 jobs.

## Design

`python -m simulation --seeds 0:1000` runs seeds, and `--seed N --trace` replays one. A seed chooses
one of 9 pipelines, 1 to 4 workers and their `--stages`, up to 100 inputs with up to 2 defects, up to
5 faults of 15 kinds, and every latency. `Coordinator`, `WorkerState` and the codec are production
code. Executors, the transport, the store and the table are models.

Each step checks the stepped worker's ledger against its modelled heaps and its budget, and its
credits and block references. Each commit is compared with a sequential run: one outcome per input,
all rows in order, no error entry for a valid input. The job must succeed within 300 s of the last
fault. In half of the seeds, every attempt must also end before the final commit.

| Question | Chosen | Rejected by reasoning, not built |
|---|---|---|
| When do faults occur? | After a number of steps, so that work is in flight | At random times, most of which are idle waits |
| Which table? | A model with epochs and orphan collection | `TableCommitter`, which uses threads and random nonces. The simulator therefore tests the fencing protocol, not its implementation |
| What is in the arena? | Row identities by offset | Bytes, which make 20 MiB rows slow |

## Planted bugs

`tests/simulation/test_seeds.py` patches each in. The first failing seed was 21 without fencing (in
the table model), 13 without credit reclaim, 33 without the disjointness check, and 1 without the
budget check.

## Bugs found

No seed produced a duplicate, a partial input or a ledger above its budget.

Seeds 0 to 99,999 ran once, with all but the last two fixes below: 33 million steps and 189,000
faults in 626 s on 8 cores. Seven failed the progress check, because of those two bugs, and pass
with their fixes. The whole range was not run again.

| Symptom | Cause | Fix |
|---|---|---|
| An oversized input is never refused (about 0.4% of seeds) | A pool that had run no task restarted its executor after each eviction | Start ahead of demand only once |
| The same, with two models on one GPU | Queued rows restarted the evicted pool | It stays empty while the request waits |
| The same, with a peer | The evicted pool kept accepting rows, which were dropped again | It grants no credit |
| An input kills workers indefinitely (about 0.4%) | It killed a peer of its holder, and a lost link was retried without a count | The holder returns the inputs and names the peer. A suspect then runs alone in the cluster. One such input among 12 cost 10 or 11 workers |
| A valid 20 MiB row gets an error entry at a 512 MiB budget | An idle receiver refused whatever did not fit at that moment | Refuse only what can never fit, and otherwise evict |
| Two workers that feed each other deadlock | One waited for memory, so it granted no credit, and for the other to take its rows | Preempt its other inputs, or refuse a request that cannot fit alone |
| The same, without a waiting request | Idle models left no room for the returning rows | Evict for a denied block too |
| An oversized input is retried indefinitely | The larger worker got the lease, but a smaller peer always ran the stage | The limit of 6 failures applies |
| A duplicate attempt outlives the last outcome | Peers were no longer assigned by then | Assign them until the final commit |

Found while writing the models, not by a seed: a writer's "done" verdict could rest on an outcome
that an earlier coordinator never committed, which left a lease without an attempt.

One seed in 42,000 blamed a valid input for holding 30 MiB. The memory pressure code was rewritten
before that seed was diagnosed.

## Wrong guesses

- The commit protocol under faults seemed the likeliest source of bugs. Most bugs need no injected
  fault, only memory pressure or a placement in which rows leave their lease holder.
- Evicting for a denied block only on an idle worker seemed enough. A blocked worker is not idle.

## One billion inputs and 10,000 workers

`python -m simulation.scale` drives the coordinator with scripted workers at 1.5 inputs/s each, from
90% done, for 60 virtual seconds after an equal warm-up. Workers send two heartbeats a second and
one bundle a minute. It times decoding, deciding and encoding, but not sockets, TLS, the manifest or
the table. RSS includes the scripted workers.

| Workers, inputs | Runs | Messages/s | Cores | Longest event | Restart CPU | Peak RSS |
|---|---|---|---|---|---|---|
| 300, 40 million | 1 | 772 | 0.03 | 4 ms | 0.05 s | 24 MiB |
| 1,000, 1 billion | 1 | 2,502 | 0.08 | 37 ms | 0.17 s | 35 MiB |
| 10,000, 1 billion | 3 | 24,220 | 0.90, 0.92, 1.15 | 411 to 575 ms | 3.8 to 4.2 s | 112 MiB |

Restart CPU covers all registrations and runs until the first new lease, which also waits for the
recovery delay of 1.5 s.

**The first limit is the coordinator's single thread**, which 10,000 workers fill before any socket
cost. Heartbeats take 55% of it and bundles 21%, so the heartbeat interval is the first remedy.

Commit 78015ec passed 100,000 further seeds (1000000 to 1099999). Seed 1004047 had first found a
livelock in its parent: two stages that held rows of one input counted as two inputs, so that input
was preempted for ever.

Seeds 7100000 to 7109999 found one more livelock at 0463bf6 (7109408). Two copies of an invalid input
both failed on a peer whose stage had no output yet. Such a failure cannot overrule a running copy,
so each was retried while the other ran. Past the failure limit, a retry now waits for the copy.

Commit 40551ac passed 99,999 of seeds 9600000 to 9699999. In seed 9656160, a 512 MiB worker ran only a
middle `fetch` stage, and rows of 20 MiB travelled to it and back. It reported that the stage did not fit,
and was excluded. Fetches in flight were limited by their number only, and now also by their bytes. Seeds
draw other scenarios since then, so `test_regressions.py` keeps this one's shape.

With outages, throttling, sticky errors, correlated deaths, ordered stages and `max_concurrency` among the
scenarios, commit e3da1be passed 99,976 of seeds 20000000 to 20099999. Thirteen failures were in attribution
and leases: a lease request that a moving worker never repeated, a suspect that was revoked from its trial or
started twice, an attempt that a draining peer left without links, too few probes for broken executors without
controls, and one entry for a long input under throttling. In the last, a broken executor made a fatal
input raise, which cleared its losses. The other eleven were in the memory reclaimer and in ordered stages.

After those fixes, seeds 22000000 to 22099999 had three stalls and no wrong result: that last case again, a
suspect that another input needed as its control, and a backlog on a worker without a share of its first stage.
All three are fixed.
