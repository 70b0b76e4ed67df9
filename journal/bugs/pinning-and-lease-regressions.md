# Regressions of kept manifests and of the overdue lease

**Found by** an independent test of `bugs/overwritten-manifest.md`, `bugs/coordinator-without-lease.md` and `bugs/late-takeover.md`.

| How it showed | Cause | Fix |
|---|---|---|
| With 45 queued manifests of 14 MiB, two standbys deposed each other for ever | Nobody renewed the lease while the records loaded | It is renewed meanwhile |
| 80 such jobs took a restart to 2.3 GB | No limit on all copies together | 256 MiB; later jobs keep only versions |
| A job still ran a manifest that was written after `submit` returned | The copy shared the 5 s timeout, and the queue, of the table's read | It is a command of its own, and the first record waits for it |
| SIGTERM to idle workers caused a takeover | They reported no drain | They do |
| With 3 s per request to `--state`, calls under `max_concurrency` never finished | A renewal takes three requests, so each was overdue | What counts is the last listing without a successor, which is repeated separately |
| 8 of 24 concurrent submissions kept no copy | Each pending read counted as 16 MiB | It counts as 4 MiB |
| By reading: a worker's shares could stay expired | Only a broadcast notice was withdrawn, not one in a reply | Every notice is |
| During an outage of its manifest, a job named another cause, or `submit` blocked if the URL had a password. After a cancellation, other jobs showed that outage | Notices were matched with raw URIs, and only for jobs that awaited their table | Each job keeps its redacted URIs. The read of a cancelled job still runs to its end |

**Cost.** `submit` takes as long as the read of a small manifest. During an outage of the manifest's store it still returns early,
so a manifest that is overwritten before the coordinator's next attempt is the one that runs.

**Tests.** `tests/coordinator/test_job_order.py`, and the two `test_lease_is_*` in `tests/coordinator/test_server.py`.
