# Healthy workers reconnected after five losses of 1,000

**Found by** [runs on 3,024 real workers](../three-thousand-real-workers.md), whose checks all wrote different files.

**Symptom.** In the first run, a status request waited over 10 s after a loss. In the second, messages waited about 20 s, one pass of the event loop took 4 s, and 472 healthy workers timed out and
reconnected. No row was wrong. Between those runs we had raised the concurrent comparisons from 16 to 32, so that may have caused the difference.

| Cause | Fix |
|---|---|
| A block of the lease table had hundreds of holders if leases were short. Each closed connection and each bundle visited them | Leases under 32 inputs are indexed by position. A closed connection takes 0.8 to 0.95 ms instead of 2.1 to 2.7 |
| Status requests queued behind the workers' messages | They precede a backlog. The 99th percentile fell from 10.4 to 5.8 s, together with the previous fix |
| Other threads used over half of the process's time. Each thread that waits for the GIL preempts its holder once per switch interval, which is 0.2 ms. We inferred this from the threads' CPU times | One comparison decodes at a time, and none starts while messages have a backlog |

The last fix has had one run with one loss, in which no worker reconnected and the status took at most 3.9 s. **The five losses were repeated with it only on light workers**, of which none reconnected. The coordinator is still saturated
during such a loss, by heartbeats, pairing, lease reads and the commit's request for each file, of which none exceeds 10% of the profile.

**What failed.** Without any limit from the event loop, 16 threads let it handle only 50 to 300 heartbeats per second of 1,500 on a loaded machine, and the status took 22 s.

**Cost.** Joining workers wait while the coordinator is behind, [possibly for as long as losses continue](../three-thousand-real-workers.md#leads-that-remain).

**Tests.** `test_busy_coordinator.py`, `test_repeated_mass_loss.py` and `test_many_checks.py` in `tests/coordinator`, and `tests/table/test_output_cache.py`.
