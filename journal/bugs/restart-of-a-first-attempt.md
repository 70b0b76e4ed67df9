# A second outage stopped a first job

**Found by** an independent test of the progress deadline. A first job started in an outage of 8 s, its input then ran for 630 s, and a second outage restarted it. The job stopped, and reported a stage that had failed for 600 s.

**Cause.** Without canaries only a commit closes the circuit, so it had stayed open. A failure at another row shows that the stage has worked meanwhile, but a restart names no row.

**Fix.** A stage that is down fails a probe about every 10 s. So a restart after 15 s without a failure starts the open circuit's timeouts and probes again, at most 20 times in a run, and only while the table has no canary.

| Option | Result |
|---|---|
| Await the restarted attempt | Not built. It fails at its first row in the second outage, which stops the job all the same |
| Make the circuit half-open | Not built. The restarts of the second outage would then count against the input |

**Cost.** A first job whose attempts are all restarted after 100 s stops after about 45 minutes instead of 10.

**Tests.** The last three in `tests/coordinator/test_progress_deadline.py`.
