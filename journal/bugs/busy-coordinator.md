# A busy coordinator lost its lease and its workers

**Found by** an independent test at the limits, as takeovers without a fault from 2,016 workers on.

**Causes and fixes.** [The work after a mass loss](mass-loss.md) was one. The others:

| Cause | Fix |
|---|---|
| The event loop releases the GIL for each system call, and waited 5 ms for any thread that was building leases. With 2,100 light workers, an added busy thread caused a takeover within seconds | The switch interval is 0.2 ms. The same run had no takeover, and answered each status request within 1.6 s (one run each) |
| A renewal of the lease took several iterations of the loop | A thread renews it, unless the loop has not run for 6 s |
| A successor gave up after 15 s without half of the workers, although they were arriving | That timeout starts again whenever more workers are connected than before |
| After its own pause, it counted the workers that had disconnected as silent, which vacated the lease | The pause is no part of their silence |
| It leased their inputs to the workers that reconnected first | Leasing waits for them, as after a takeover |

**Not done.** Keepalives are still sent by the event loop, because a TLS socket cannot be shared with a thread. Workers reconnect if it stalls for about 4 s.

**Cost.** A process whose event loop is stuck, and whose other threads run, is replaced up to 6 s later. A stopped or killed one is replaced as before.

**Tests.** `tests/coordinator/test_busy_coordinator.py`. The switch interval has none, because only timing shows it.
