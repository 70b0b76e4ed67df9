# A standby took over late, or never

**Found by** the promise check (`promise-check.md`).

**How it showed.** After a firewall reset most workers' connections, no standby took over while one worker stayed. After a pause
of the store, a takeover took 44 s.

**Cause.** Only timeouts counted as lost workers. The lease's timeout grew by three times the slowest poll, also if that poll had
merely spanned a pause. The second cause is inferred from the code; that run was not repeated.

**Fix.** If most workers have left without draining and are not replaced for 15 s, the lease becomes vacant. One poll above 6 s
restarts the timeout, as an outage does, and only a second one extends it.

**Cost.** One needless takeover if most workers really have died.

**Tests.** `test_lease_becomes_vacant_if_most_connections_were_reset` in `tests/coordinator/test_connectivity.py`, and
`test_one_pause_of_the_store_only_restarts_the_timeout` in `tests/coordinator/test_state.py`.
