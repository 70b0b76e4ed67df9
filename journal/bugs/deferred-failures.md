# Many invalid inputs exceeded the coordinator's 2 GB

**Found by** an independent test at the limits.

**Symptom.** 700,000 of 2.1 million inputs raised an `OSError`, and the coordinator peaked at 2.5 GB. With `ValueError` it needed 0.57 GB.

**Cause.** A failure that may be an outage is deferred for 10 minutes, with a record of 3.5 kB that has the text of each attempt. Nothing bounded the records.

**Fix.** A stage keeps 10,000 such records. A further input becomes one bit in a group with equal times, counts and error type (`summaries.py`). It runs again when it is due, and needs
all its counted failures anew, so it gets no entry on less evidence. Such inputs are released only while the stage holds fewer than 80,000.

| Version | Peak | Time |
|---|---|---|
| Summaries, all released at once | 1.81 and 1.76 GB: 490,000 records were live again, because checks wait behind leases | 109 and 140 s |
| Released gradually | 0.62 GB | 147 s |

The runs shared five cores on a loaded machine. There, `ValueError` took 1.13 GB and 60 s in one run: failures that await a check or the other retries are bounded only by their rate and that wait.

Dropping only the text was not built: it leaves several hundred bytes per input, without a bound.

**Cost.** One more attempt for each invalid input beyond the first 10,000.

**Tests.** `tests/coordinator/test_deferred_failures.py`.
