# A worker's check waited behind ordinary inputs, and decoded on all cores

**Found by** an intermittent failure of `test_worker_that_runs_only_some_stages_is_checked`, in which a differing worker got no fault for 90 s, and by the archive benchmark. On 48 machines of 8 cores, its first commit came after 79 s.

| Cause | Fix |
|---|---|
| A check's input goes to the front of its helper's queue, so that the blocked decoders get credit. Those then end their overdue tasks, and the rest of each task was put back *before* the check. It lost its urgency, and waited for the model to process all those inputs | Returned segments go behind the urgent ones |
| The check's task was the youngest, and so a surplus one, which starts and gets credit only if the next queue is empty. Beside a long input, that is never | A check is no surplus task. This is not applied before an ordered stage, where its rows would only take memory |
| A check of a long input queued all its parts, and each free executor began one, with its own download | One executor runs the parts in order |
| Each route sorted all workers of each stage that needs a helper: quadratic under `--stages` | A large cluster sorts them once per tick |

The first cause was found in the simulator, with the test's pipeline and random pauses: at least 8 of 100 seeds had no fault after 100 s, and the median was 35 s. On real processes with random pauses, one of 32 runs took 46 s.
The first guess, backpressure, was right only in effect. Large batches on the helper, and links that close after a second, were wrong guesses.

One run each of `benchmarks.archive --workers 2 --minutes-per-core 6 --mean-minutes 8 --stored-gb 1 --seed 1` on shared cores, so without times. It has 2,880 rows and four checks.
Other changes lie between the two rows, so each has its own run with the comparison switched off.

| | Bytes read per byte stored | Without the comparison | Repeated rows of the first model | Without |
|---|---|---|---|---|
| Before | 1.25 | 1.02 | 291 | 94 |
| After | 1.18 | 1.07 | 153 | 101 |

So a check read about 36 MB, and now 16 MB. That no longer depends on the worker's cores.

**What failed.** Running a check's input unsplit. A decoder whose parts differ from its one pass then differed from its own table, and refused an unchanged pipeline.

**Limits.** A check still waits for a free core: for one part, or for a whole input that is not split. Each table of a job checks each worker by itself, so branches do not share that decode.

**Test.** `tests/simulation/test_check_latency.py`, `test_check_runs_the_parts_of_a_long_input_one_after_another` in `tests/faults/test_worker_check.py`, and
`test_selection_of_a_helper_visits_no_more_workers_in_a_larger_cluster` in `tests/coordinator/test_first_commit.py`.
