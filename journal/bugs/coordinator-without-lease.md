# Clients and workers stayed with a coordinator that had lost its lease

**Found by** an independent test of partitions.

**How it showed.** `wait()` reported "running" for a job that the standby had finished. With one worker left on the old
coordinator, a stage with `max_concurrency=4` had 8 calls in flight for as long as the partition lasted.

**Cause.** A coordinator that cannot reach `--state` does not see its successor, and only a worker that reached both told it.

**Fix.** With `--standby`, a coordinator whose last renewal started over 6 s ago sends a `LeaseNotice`. A client then asks its other
addresses for their term, deposes the old coordinator and moves. A worker stops its limited stages 8 s later, which precedes the
18 s after which a successor reuses shares. Stepping down at once was rejected in `standby.md`, for reasons that still hold.

**Cost.** With `--standby`, an outage of `--state` above 14 s pauses the stages that have a `max_concurrency`, and their calls
in flight are repeated. Each request of a client can take a second longer per other address meanwhile.

**Tests.** `test_client_leaves_a_coordinator_that_was_superseded` in `tests/client/test_client.py`, and `tests/worker/test_share_expiry.py`.
