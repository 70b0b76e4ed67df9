# Invalid first inputs exceeded `max_error_rate`

**Found by** an independent test of the failure policy. With 300 invalid inputs among the first 1,000 of 10,000, a job with `max_error_rate=0.2` stopped.

**Cause.** The rate was that of the outcomes so far, and a manifest is often sorted by origin.

**Fix.** The job stops once its errors exceed that share of all its inputs, so that no success could save it. Entries are still held while the rate so far is above the limit, but only the latest 10,000, which bounds the memory.
While shards are indexed, the number of inputs is extrapolated from the share of the shards that have been scanned.

**Cost.** A job that is bound to fail stops later: with a limit of 1% and every second input invalid, after 2% of its inputs instead of 1,000. If that takes over 10,000 errors, the older ones keep their entries, and need `retry_errors` after a repair.

**Open.** A shard's number of inputs is unknown until it has been read, so invalid first samples of an only shard still stop a job. Awaiting the last shard would let a broken job read a whole archive.

**Tests.** `tests/coordinator/test_error_rate.py`.
