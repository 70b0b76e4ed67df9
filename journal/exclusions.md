# When a worker is excluded, and for how long

## Problem

A fault that a worker reported excluded it for the rest of the job. A scratch disk that was full for 10 s left a goodput of 0.72 on 4 workers. Two disks that were full for 5 s, 40 s apart, failed the job.
Workers that joined while a model's download failed for 30 s were idle 100 s after its recovery.

A worker that computed but could not upload kept its inputs until the job's end. On 12 workers, a job of 165 s took 242 s with 30% packet loss on one, and 196 s with 2 s per write to one scratch disk, which the event blamed on the store.

## One backoff

Every exclusion lasts 30 s, doubling to 15 minutes. One for a reported fault also lasts until that stage has worked on some worker: before that, a retry would only load the model again to fail again, and a wrong pipeline should fail at once.

| Option | Why not |
|---|---|
| The backoff also for a stage's last worker | Retries at 30, 90, 210, 450 and 930 s leave a recovered job idle for minutes, and skip the end of the 10 minutes. That worker is retried every 30 s |
| Fail 10 minutes after the first fault | Two faults of 5 s during one input of an hour would fail the job. Each retry adds at most 120 s to the outage, and an output at least 120 s after the last fault resets it. An earlier one must not, since one input can cause the fault in every retry |
| Wait for every kind of fault | A broken contract, a model that does not fit and a differing file have no recovery to wait for |
| Let every exclusion expire | That was tried. A shard that changed during a job excluded each worker in turn, and the job never failed. A fault of the manifest, table or pipeline therefore ends no exclusion |
| "Has worked" means an output | That was the first version. Its only worker failed a job whose disk was full for 5 s during the first long input. A writer that has taken rows before its disk fills now counts |

A full output store failed the job through the coordinator's commit, whatever the workers did, so a running job's commits wait for space for as long.

## A worker that cannot deliver

A stalled writer looks the same during an outage of the store, in which an exclusion would discard work on all workers. The evidence is therefore relative: at least as many other workers have uploaded in the last 20 s as have been late in the last 60 s.
A worker that was late itself is no evidence, because after an outage the others' last requests take up to 30 s to time out. Two uploads by others, 20 s apart, would be safer still, but files close at the same age on all workers, so that would have taken another 45 s (calculated).

A large file on a slow link must not count, or its input would be tried on every worker in turn. So the wait must also be four times the recent uploads, and over 1 s per MiB.

Giving such a worker another writer would keep its model in use with a slow disk, but not with a lossy link, on which its rows would stall the writer's attempts too. That remains the answer only for a stage's last worker.
The search for routes in `partitions.py` also remains. Excluding the worker with the most failed links would replace it, but then a job could finish only if one fully connected set of workers exists, and the fault tests require more.

The writer's own thread uses only local files, except while it waits for earlier uploads, which it marks in its status cell. That tells the disk from the store.

| One fault from 40 s, 12 workers, MinIO, one run each | Before | After | Excluded at |
|---|---|---|---|
| None | 165 s | 155 s | |
| 30% packet loss each way | 242 s | 170 s | 108 s |
| 2 s per write to the scratch disk | 196 s | 170 s | 103 s |

Both waited for the next uploads of the others, whose files closed at 45 s.
