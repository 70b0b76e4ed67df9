# Tests that failed under load

Found by: CI at load averages of 100 to 120, and repeated runs.

| Test | Cause | Change |
|---|---|---|
| Two that count the requests for an object in a job of several tables | A second worker takes over inputs that the first has fetched but not started. A log of the requests showed it in 3 runs | They use one worker, and count every input again |
| `test_batches_follow_an_expansion_of_500_in_both_directions` | Inferred: each call opened its log, which waits for a starved supervisor, so the plan sized the batches for that cost | It opens the log once. With seven runs on one core, the assertion failed in 1 of 20 finished runs before, and 0 of 24 after |
| `test_each_stage_of_a_job_with_several_tables_can_be_profiled` | The model had no call within the 3 s of the profile | Its batches have two rows |
| `test_smoke_workload_has_no_violations` | Its job exceeded 50 s once, while other tests were pinned to the same cores. Not confirmed | None |
| `test_retry_skips_the_units_that_a_slow_part_has_finished[1-1280]` | Once, [a starved model](surplus-executors-starve-a-model.md). In 1 of 24 runs at once on four cores, the stored parts were computed again after the restart. That did not recur in 96 runs, or in 36 later ones with six at once on two cores, and its cause is unknown | None for the second |
| `test_rows_stay_whole_and_ordered_under_random_faults` | It failed 4 of 5 runs at load averages above 90, and none of CI. On one shared core or a third of one, 8 of 8 runs exceeded a timeout, without a wrong row. A trace showed steady progress, with the async stage as the limit: each of its 34,000 calls opened the log, which waits for a starved supervisor | It opens the log once. Such a variant passed on one core, beside a run of the original that timed out |

A local cluster once reached another cluster's process on its reserved port, which only an explicit bind can cause. That process was not identified. Programs outside CI were starting clusters on the machine, and some of them release their ports first.
Three tests and the benchmarks also released a port before they used it. They now keep it reserved.
