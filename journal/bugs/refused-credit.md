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
