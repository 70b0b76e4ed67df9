# Invalid first inputs exceed `max_error_rate` (open)

**Found by** an independent test of the failure policy. With 300 invalid inputs among the first 1,000 of 10,000, a job with `max_error_rate=0.2` stops.

**Cause.** The rate is that of the outcomes so far, and a manifest is often sorted by origin.

**Failed attempt (abb965ab, reverted).** The job stopped once its errors exceeded that share of all its inputs, so that no success could save it. Entries were held while the rate so far was above the limit, but only the latest 10,000, to bound the memory.
While shards were indexed, the number of inputs was extrapolated from the shards that had been scanned, so invalid first samples of an only shard still stopped a job.

An independent test of the changes then ran 60,000 inputs, the first 25,000 invalid, with a limit of 0.3. The job failed, but had committed 5,000 to 12,000 entries.
Its second or third unchanged submission succeeded, with 42% entries. A broken stage also spent the whole allowance, and its entries needed `retry_errors` after a repair, although ab58ba4 documents a stop after 1,000 outcomes.
Holding all entries would take kilobytes for each allowed error, and would still stop late. After 1,000 outcomes, invalid first inputs and a broken job have sent the same reports, so one rule cannot stop only the latter then.

## A stopped job can succeed when submitted again (open)

The same test found this older gap. Entries are committed while the rate is low, and the next job counts earlier outputs but not earlier entries.
With real processes, of 5,000 inputs with 1,200 invalid and a limit of 0.2, the first job committed 768 entries and the second succeeded.

**Failed attempt.** In the coordinator's harness, counting all entries of the listed inputs stops the second job. It also stops a job with one error in 1,000 new inputs and a limit of 0.05, on a table where a finished job with a higher limit has recorded 300 entries among 1,000 inputs.
That job succeeds without the change. Counting only the entries of jobs that did not succeed needs a fact that the run's snapshot lacks, and was not built.

**Tests.** `tests/known_issues/test_sampled_evidence.py` and `tests/coordinator/test_error_rate.py`, whose first case fails with abb965ab.
