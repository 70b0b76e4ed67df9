# One Python thread for 10,000 workers

## Problem

The coordinator decides every lease and commit. A job may have 1 billion inputs, and each of up to
10,000 workers sends two heartbeats a second. An earlier transport experiment handled 44,000 to
75,000 control messages a second on one core, so the decisions can afford tens of microseconds per
message: no scan of the workers, and no Python object per input.

## Decisions

| Question | Chosen | Rejected by reasoning, not built |
|---|---|---|
| Who holds a position? | A bitmap per worker, and the set of holders per block of 512 positions | A dict per position: millions of objects with small inputs. Asking every worker: 10,000 intersections per bundle |
| Is a bundle disjoint? | Subset test against one bitmap of outstanding positions, which also enforces `limit` | Separate bitmaps of outputs, errors, duplicates and pending positions |
| Who has the largest backlog? | Workers grouped by their unstarted count | A heap, which grows with every heartbeat |
| Stage totals | Keep the last heartbeat, and sum when a sample is due | Adding 9 counters per stage on every heartbeat |
| When to commit? | At once, but spaced by 2% of the elapsed time (at most 1 s), except the last | A fixed timer, which delays the end of every job |

## Measurements

Simulated load on the state machine alone, without sockets, encoding or storage: 20 virtual seconds,
two heartbeats per worker and second, and a bundle and a lease after 5% of them. Half of the
heartbeats report a surplus and 5% a deficit, at random. CPU time, three runs, on shared cores.

| Workers, inputs, lease size | Share of one core | Median heartbeat | Longest event | All join | Peak RSS |
|---|---|---|---|---|---|
| 300, 40 million, 30 | 0.02 | 15 to 17 µs | 4 ms | 0.04 s | 20 MiB |
| 1,000, 40 million, 2,000 | 0.06 to 0.08 | 12 to 18 µs | 32 ms | 0.2 s | 30 MiB |
| 10,000, 1 billion, 200 | 0.60 to 0.72 | 17 to 19 µs | 365 ms | 0.8 to 1.0 s | 86 MiB |

The first limit is the heartbeat rate. At 10,000 workers, heartbeats and the pairing updates that
they trigger take two thirds of the time, and the transport would need the rest of the core.

A real coordinator process with a scripted worker, a 400-row Parquet manifest and a local table,
nine jobs on shared cores: 41 to 132 ms (median 56) from connecting to submit until the first lease,
and 19 to 57 ms (median 21) from the last bundle until the client's reply.

## Wrong guesses

- **Roaring operations cost time only where they touch.** `len` and slicing visit all 15,000
  containers of a billion positions. A lease took 631 µs and the last row of the table needed 1.42
  cores. With a counter and an iterator, the next run took 49 µs and 0.75 cores.
- **Importing pyarrow early is enough.** It imports `numpy.ma` and `dateutil` at its first
  conversions. The first job of a process got its lease after 124 to 138 ms, and after 56 to 73 ms
  once the background import made one conversion (three runs each, not alternated).
- **Splitting a lease into messages is free.** A worker asks again after each message, so it would
  get one extra lease per part. Leases are now sized to one message from the measured record size.

## Finding silent workers

077a98c scanned the silent workers, and the workers of each missing stage, on every event of a worker
without a backlog. It also measured silence in wall time, so a pause of the coordinator made all
workers silent. Their inputs are now collected once per tick, on a clock that excludes pauses, and
busy workers are indexed by stage. The table has the CPU time for one heartbeat of each worker in the
last phase of a job: simulated with the test harness, one run each.

| Case | 300 workers, before | After | 3,000 workers, before | After |
|---|---|---|---|---|
| After a coordinator pause | 18 ms, 276 copies | 4 ms, none | 1,826 ms, 2,769 copies | 46 ms, none |
| Half are silent, and the others also request leases | 187 ms | 15 ms | 4,291 ms | 127 ms |
| Half are idle and have no model | 16 ms | 6 ms | 404 ms | 42 ms |
