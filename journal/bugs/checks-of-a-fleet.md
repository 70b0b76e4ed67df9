# The checks of thousands of workers delayed a job for minutes

**Found by** an independent test at the limits (1,008 workers needed 50 s to be admitted), and by its repetition with 3,000 light workers on two tables, which were still being checked after 80 s.

| Cause | Fix | Measured |
|---|---|---|
| Equal files were read once, but compared for each worker, at 65 per second | `ComparisonCache` shares the result of equal digests. An unreadable file fails only its own comparison | 6,000 checks of light workers ended 17 s after the election, as fast as their reports arrived. 1,026 real workers were admitted in 3 s |
| Each tick advanced every candidate: 28% of the samples with the next cause | A tick visits 256 in turn. One whose step has finished is due at once | Not timed alone |
| Each tick judged every held report: 18% | Reports are indexed by producer | Not timed alone |
| A file with a unique digest cost two requests, a thread and two scans of its ids | `OutputFiles.size_bytes` allows one request, and a replay's file needs no scan | 4.9 to 2.8 ms of CPU time; the last of 1,026 workers started after 22 s instead of 24, and 99% after 19 s instead of 24 |
| A worker whose report was held for 120 s was restarted, even if it waited for the coordinator's comparison | No restart while a comparison is pending | By reading; the test shows it |

**What failed.** A filter that skipped unchanged reports without an index still took 13% of the samples. A thread pool that took comparisons without waiting for the event loop [starved it](starved-event-loop.md).

**Cost.** The timeouts of n candidates are noticed up to n/256 ticks late. The protocol version changes.

**Tests.** `tests/coordinator/test_many_checks.py` and `tests/table/test_output_cache.py`.
