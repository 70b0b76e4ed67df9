# A worker without access to the store took back the copies of its inputs

**Found by** `test_job_finishes_while_a_worker_is_partitioned_from_the_store[both]`, which timed out in 1 of 20 runs. The log showed 190, 102, 74 and 58 inputs copied, with a doubling delay.

**Cause.** Only a stalled writer kept a worker from receiving revoked inputs. One that was stuck in `fetch` asked for more, and got half of the healthy worker's backlog each time.

**Fix.** A worker whose inputs were copied because it was stuck receives no revoked inputs until it makes progress. It still gets unleased inputs, so it can finish a job alone.

**Test.** `test_stuck_worker_takes_no_inputs_from_others_until_it_makes_progress` in `tests/coordinator/test_scheduling.py`.
