# A standby that no worker reached took the lease

**Found by** the promise check (`promise-check.md`).

**How it showed.** Jobs stood still for 15 s or more, although another standby, or the previous holder, had workers.

**Cause.** The first standby to see a vacant lease took it.

**Fix.** A standby that sees a vacancy listens first, and takes the lease at the first hello with the worker flag.
Without one it waits for 3 s, and for as long as the holder renews the lease and has a worker.

**Rejected.** Never taking over without a connection would leave a cluster without workers with no active dashboard. Authenticating the connection
first would tell a worker that it has a coordinator, and so extend its shares of `max_concurrency`.

**Tried first.** Any connection counted, so a standby that only a client or a health check reached still took the lease.

**Cost.** A takeover waits for a worker's next dial, up to 1 s, and that worker dials again. Without workers it takes 3 s. Protocol 3 has one more bit in its hello.

**Limit.** If the holder is dead and no worker dials any standby for 3 s, the standbys cannot tell which one workers will reach later, so any of them takes over.

**Test.** `test_standby_that_no_worker_reaches_leaves_a_vacant_lease_to_its_holder` in `tests/faults/test_standby.py`.
