# The simulator reported a wrong order that the product does not have

**Found by** drawn simulations: 4 of 5,064 jobs with an ordered stage violated the check of order.

**Cause.** A replay ends after its first rows, but an ordered stage still gets all of its segments. If a call then fails, the supervisor ignores the failure, since it is for a later row, and goes on dispatching segments.
`RowRunner` skips them, because an ordered chain starts only with an attempt's first segment. The model ran them, and so missed the rows between.

No other failure leaves an attempt open: `WorkerState._schedule_work` settles failures before it dispatches. The replay's rows are complete before the failure, and no replay is committed, so no row can be wrong.
With rows of 1 MiB, which end a replay after one, 5 of 150 jobs with faults violated the check, each after such an ignored failure. 1,085 other drawn jobs with failures in an ordered stage passed.

**Fix.** The model skips the segments of attempts that it has failed itself. Any other segment out of order still violates the check.

**Test.** `tests/simulation/test_failed_replay.py`.
