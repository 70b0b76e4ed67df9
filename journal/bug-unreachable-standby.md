# A standby that no worker reached took the lease

**Found by** the promise check (`promise-check.md`).

**How it showed.** Jobs stood still for 15 s or more, although another standby, or the previous holder, had workers.

**Cause.** The first standby to see a vacant lease took it.

**Fix.** A standby that sees a vacancy listens first, and takes the lease at the first connection, which waits in the socket's backlog.
Without one it waits for 3 s, and for as long as the holder renews the lease and has a worker.

**Rejected.** Never taking over without a connection would leave a cluster without workers with no active dashboard. Authenticating the connection
first would tell a worker that it has a coordinator, and so extend its shares of `max_concurrency`.

**Cost.** A takeover waits for a worker's next dial, up to 1 s. Any connection counts, so a standby that only a client or a health check reaches
still takes the lease, and gives it back after 15 s.

**Test.** `test_standby_that_no_worker_reaches_leaves_a_vacant_lease_to_its_holder` in `tests/faults/test_standby.py`.
