# An idle writer refused rows that fit it

**Found by** an independent test of the fixes for small writers.

**How it showed.** A remote writer of 450 MiB got rows of 36 MiB, which fit, among rows of 100 MiB, which do not. In most runs, up to three
inputs with the smaller rows got `MemoryBudgetExceeded`. The path is older than `bugs/shared-writer.md`, whose fix made it frequent.

**Cause.** A receiver without tasks sent `RefuseCredit` if an offer did not fit beside the writer's current heap, although
an upload or a new writer would have freed that heap.

**Fix.** If the writer has grown by at least the shortfall, the offer waits while the bundle is uploaded and running rewrites finish.
If it still does not fit, the writer is replaced. A replacement restarts partly written inputs, so it happens twice for the oldest of them,
and then the offer is refused as before.

**Open.** In a second independent test, one of eight rows of 60 MiB still got an entry in 4 of 5 runs, against all eight in a55ee90. The cause is not traced.

**Cost.** An earlier upload and a restart of the writer. Oversized rows now reach the writer before they fail: the reported job took
18 to 28 s in four runs, and 11 s in one run before, on a loaded machine.

**Tests.** The three `test_offer_*` tests in `tests/worker/test_writer_memory.py`. `tests/known_issues/test_small_writer_entries.py` shows the open case.

## A second large row took the memory of the first

**Cause.** A trace showed the writer accept a second row of 60 MiB while it encoded the first, stall, and restart every input. A model beside returning rows got an entry in the same way, because a queued row of its own input cannot be dropped.

**Fix.** While a stage runs or is being sent rows, an offer of rows above 4 MiB must leave the memory of that stage's recent peak. Local producers already had that rule.

| Job, one run each on a loaded machine | Before | After |
|---|---|---|
| Rows of 60 MiB beside a slow input | 204 repeated inputs until the first entry | 56 |
| Rows of 40 MiB, to a worker that only writes | Passed | Passed, without a restart of the writer |

**Cost.** After a peak, a large row is sent only once the previous one is done, if both might not fit.

**Still open.** In that trace a new writer with one row of 60 MiB asked for 357 of the worker's 346 MiB: its own 47, and five buffers of about the row's size. So the row fits only on some paths through the writer.
Writing such a value as a page of its own, as for huge arrays, would save up to three of them. That was not tried.

**Test.** `test_large_row_waits_while_the_writer_may_need_its_memory` in `tests/worker/test_writer_memory.py`.
