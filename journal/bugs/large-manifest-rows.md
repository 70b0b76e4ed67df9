# Large manifest rows filled the supervisor

**Found by** an independent stress test of the memory budget.

**How it showed.** With rows of 60 MiB a worker of 512 MiB peaked at 587. With rows of 30 MiB, 14 of 16 valid inputs got
`MemoryBudgetExceeded`, because the supervisor's heap counted against the running one.

**Cause.** A lease arrived without a grant, the first had 16 rows whatever their size, and parsing copied each message once more.

**Fix.** A lease omits each row above 1/256 of the budget (at least 2 MiB). When such an input is next, the worker reserves three
times its size in the ledger and sends `RequestRow`. The row goes to the arena as soon as it arrives. The parser does not copy a large
message, and the supervisor fixes glibc's thresholds: without that it kept freed rows, and the test still peaked at 527 of 512 MiB.

An independent test of the core found that omitted rows no longer counted in the size that limits later leases: 1,600 rows of 5 MiB took the
coordinator to 2.25 GiB. They count again, and it peaks at 585 MiB. `data:` URIs of 60 MiB also took a worker to 871 MiB, because a lease
had a second copy of each URI. That copy serves only error entries. Cutting it to 8,192 characters also cut the entry's `uri`, as an independent test of
the change found. Leases and statuses now have a placeholder, and the commit reads the URI from the manifest (`tests/end_to_end/test_long_uris.py`). The coordinator holds the
URIs of recent entries: six of 60 MiB raised its peak from 2.3 to 2.7 GiB.

**Cost.** The coordinator reads such a row twice, each takes a round trip, and none starts while the coordinator is away.
If three copies do not fit beside the idle stages, those are evicted first.

**Test.** `tests/budget/test_large_manifest_rows.py`, `tests/coordinator/test_lease_size.py`.

**A crash that this fix caused.** Found by an independent test of the change, in 4 of 4 runs. The unread inputs of a lease return as a message of its worker. If that worker had died during the read, the state machine closed its connection, which no longer existed, and the coordinator exited with `KeyError`.
Closing a closed connection now does nothing, as sending to one does. The last test of `test_lease_size.py` shows it.
