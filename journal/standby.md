# Fencing `--state`, and a standby

## Problem

A coordinator that was paused, replaced and resumed found its table fenced, failed the job, and
wrote that over its successor's record. After the next restart, a job that had succeeded was
"failed". There was also no way to replace a dead coordinator without a service manager.

The stores offer put-if-absent, but no compare-and-swap that works on a file system too.

## Options for the fence

None of the rejected ones was built; each fails a case that can be written down.

| Option | Why not |
|---|---|
| Check the lease, then write | A pause between the two is the original fault. |
| Put the term in each record's name, and read the highest | A stale "failed" record wins for any job that the successor has not rewritten. Rewriting all at takeover copies up to 250 MiB per job. |
| An append-only log with put-if-absent, like the table's | Renewals need truncation, and a writer that was paused can fill a truncated slot. |
| One mutable index per term | A put that timed out can land after a newer one, and bring back an index whose objects are deleted. |
| **Immutable indexes, named by term and revision** | Chosen. |

A successor claims, then reads. A writer writes, then looks for a claim. So every confirmed write
is read by the successor, and every other write goes to an index that nobody reads. The tests run a
takeover before each request of a write, and a write before each request of a takeover.

A new index is also the renewal, so the standby needs one listing per poll and no clock but its own.
Claims are never deleted: a local listing skips a file that vanishes between `scandir` and `stat`,
which could hide the only higher claim from a paused writer.

The first version took a new revision for every retry. A proxy that loses the first reply to each
path kept it retrying for ever. A retry now repeats its path and bytes.

## A lease alone misses three faults

| Fault | What the lease does | Addition |
|---|---|---|
| The active coordinator reaches the store but no worker | It is renewed for ever | When most workers time out, the index is marked vacant. If the workers really died, one needless takeover is the cost. |
| It reaches the workers but not the store | The standby takes over, and nobody connects to it | Workers probe the other addresses every second, and show the older coordinator the newer term. |
| It was paused just before it opened a table | It wakes and fences its successor's run | A run that is fenced under its own job id is opened again, once `--state` confirms the term, at most 3 times. |

For the second, stepping down when a renewal fails would be simpler. But an outage of the whole
store would then leave no coordinator to say so, and an outage of `--state` alone would stop jobs
whose tables are elsewhere.

Workers first sent the highest term that they had ever seen. A coordinator restored from a backup
would have been deposed by every worker. They now send only the term of a coordinator that answers.

## A coordinator that never had a worker

Counting timeouts for 10 s missed two cases, and both hung for as long as they were watched (80 s): a
standby that no worker can reach takes over, and the active coordinator is cut off between two jobs.

| Option | Verdict |
|---|---|
| Vacant whenever no worker is connected | Two coordinators without workers would alternate every 2 s, and each term leaves a claim. |
| The standby listens, and counts the workers that probe it | No needless takeover, but workers and clients could no longer tell the active coordinator by its open port. Not built. |
| **The index carries the worker count and a timeout that doubles** | Chosen. A successor with under half of that count yields once; one without workers yields after 15 s, 30 s and so on. |

The cost is 144 claims a day on a cluster without workers, where a partition can also go unnoticed
for 10 minutes.

## A congested store

On 75 machines, the first fetches saturated MinIO for 30 s. A renewal took more than 6 s and the
standby took over from a healthy coordinator. Every row was right, but the first commit came after
52 s. The timeout now grows by three times the standby's slowest poll, since a renewal is three
requests to the same store.
