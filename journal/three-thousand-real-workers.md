# 3,000 real workers

## The question

Light workers ([three-thousand-workers.md](three-thousand-workers.md)) have no executors, peers or remote store, and share their cores with the coordinator. 3,000 real ones need 380 GB and
120 cores, which one machine lacks. So only separate machines can answer:

1. Does a first job start on 3,000 real workers without a takeover, now that they are compared with each other before the first commit?
2. Do five losses of a third, one with the coordinator, drop a healthy worker or isolate a valid input?
3. How long does a later job need to admit 1,000 workers, with a store that is 50 ms away?

## The runs

[The manual](../docs/internals/scale.md#method) has the machines and the commands. They took 157 core-hours. Each had a new seed, and every row was verified unless the table says otherwise.
`tiny-clips` has timestamps in its rows, so no two checks write the same file, which is the worst case for the coordinator.

| Commit | Run | Result |
|---|---|---|
| `c297b9c4` | A later job on 1,026 workers | First calls: the first after 9.5 s, half after 17.2, 90% after 23.0, all after 24.3 |
| `0c5da5f0` | The same | 10.3, 15.1, 18.1 and 22.3 s |
| With [the last fix](bugs/starved-event-loop.md) | The same | 9.0, 14.4, 17.4 and 18.0 s |
| `210f4db6` | The same, with a pipeline without timestamps. We stopped it before its rows were verified | All were admitted between 9 and 11 s |
| `0c5da5f0` | A first job of 200 inputs, and a later job, on 3,024 | The first took 66 s, most of it for 3,024 comparisons. In the later one, half had started after 35 s, 90% after 46 and all after 51 |
| `c297b9c4` | 112,000 inputs on 3,024; five losses, the third with a pause of the coordinator | 634 s. Exactly the 5,040 killed workers were lost. Survivors 97.7% busy. No commit for 16 s at the takeover. 566 MB |
| `210f4db6` | The same with 104,000 | 627 s. **472 more were lost, and reconnected.** Survivors 98.2% busy. No commit for 35 s after the second loss. 637 MB |
| With the last fix | 13,000 inputs on 3,024; one loss at 55 s, during the first checks | 145 s. Exactly 1,008 were lost. The job was too short for a busy share |

The commits are those at which each change reached main. A run's snapshot could lack unrelated commits before it.

**Where the time goes**, in the first run with five losses. The 8.07 million rows need 381 s of all models, and the job took 634 s. Half of the models started after 28 s and 90% after 41 s: 112 workers start their
processes on 8 cores, which takes 1.2 s of CPU time each. From then until 440 s, the committed rows account for 55 to 75% of all model time. The rest is the replacements' start and check, and rows that
a killed worker had in an open file, since files stay open for 48 s and a worker lived for 140. Half had finished at 572 s, 90% at 577 and the last at 610, on inputs of up to 37 s. The job ended 24 s later, and 31 s later in the second run.
In that one, the final commit returned about 25 s after its log entry was visible, with 37,000 files; we did not trace why. The workers' times for sending and disk were not measured.

## The targets

| Target | Result |
|---|---|
| 3,000 workers start without a takeover | **Met** in five of five jobs. We had changed nothing for it: the fixes of [busy-coordinator.md](bugs/busy-coordinator.md) suffice. Adding all workers takes one event of 0.2 to 0.7 s, and reading their leases 9% of the profile, so neither was split or batched |
| Under 0.7 cores once running | **Met:** 0.4 to 0.6. Checks of unique files take it to 0.95 |
| Status within 2 s | **Missed** by about 1% of the requests, up to 3.0 s, while unique files are compared. A request needs several passes of the event loop for its handshake |
| Five losses: no valid input isolated, survivors 95% busy | **Met** in both runs |
| No healthy worker dropped | **Met in one run of two.** The [cause of the other](bugs/starved-event-loop.md) has a fix, which has run only with one loss |
| 48 workers, three losses: 90% of the rate | **Met:** 97%, measured from 25 s after the last loss, in one run on a shared machine |
| A later job admits 1,000 workers in 15 s | **Met** if the checks write equal files (11 s). **Missed** if all differ (18 s): the coordinator decodes and compares each in about 3.5 ms, under the GIL. [Tried remedies](bugs/checks-of-a-fleet.md). A digest without the volatile columns, or a process for comparisons, was not built |
| Workers that live for 3.7 inputs | **Met** by [the earlier fix](worker-check.md): the independent test's job finishes |
| 700,000 `OSError`s under 1 GB | **Met:** 0.68 GB |
| 40 million inputs with 5% invalid under 2 GB | **Met:** 1.19 GB, with `OSError`s and 6 workers on a shared machine. Every row and entry was verified. The valid inputs took under 740 s, and the job 1,195 s |

The targets for manifests and for long media do not concern the coordinator's loop, and were not measured here.

## Slow growth

In the state machine's test harness, we replaced 3,600 workers in two virtual hours, and summed the reachable objects by attribute. Beside the bounded log, they grew by 1.2 kB per departed worker:
its last counters (`RunStatistics._departed`), its row counts, its id, and its probation if it had never matched. That is 4 MB a day if all of 3,000 workers are replaced daily, so we left it.
It does not explain the soak's 1.7 MiB per hour with 119 faults, and the harness has no storage or sockets. That growth remains untraced.

## Five losses among 12 workers

This reproduces in the harness, with 16 running inputs per worker that never finish: 2 to 11 valid inputs were isolated for each of 10 seeds, and for 8 of 10 with 24 workers. With 2 per worker it was rare, and with 48 workers absent.
None got an entry. The [rule for events](bugs/mass-loss.md) counts one chance per dead worker, but a worker's inputs are spread over the survivors, and each has its own chance.

Counting the dead worker's inputs instead isolated none in all 60 runs. But four fatal inputs among 12 workers with 256 inputs each then killed 94 workers instead of 27, and one still had no entry after 200 s.
A valid input that runs alone costs less than that, so we kept the rule. It has an `xfail` test.

## Leads that remain

- **Replacements can starve behind the comparisons of dead workers.** With the last fix, 3,000 light workers with `--noise` and two tables lost a third five times, 30 s apart, on 8 shared cores at a load average of 100.
  Exactly 5,000 were lost, the first host stayed 100% busy, the status took at most 3.7 s, and no outcome was wrong. But the coordinator made about 30 comparisons per second, in order, while 67 arrived, and no surviving
  replacement was admitted within 170 s. We did not run that case before the fix. The remedy is to cancel the comparisons of a worker that leaves, which needs a command; we had no time to build and test it.
- The status reported a partition 2 to 13 times per run on 3,024 workers. Some reports named a worker that had just been killed, whose last heartbeat was probably still queued. Others came without a kill, on machines that were starting 112 workers' processes.
  No worker was excluded for them.
- In the run in which workers reconnected, one worker had 1,356 connections and 85% of its budget; in the other run the most was 163. We did not find which pairing caused that.
- One input in each of those runs was committed over four minutes after its last model call.
