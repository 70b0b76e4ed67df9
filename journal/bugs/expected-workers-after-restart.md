# A successor did not wait for an excluded larger worker

**Found by** reading the code, and then reproduced on the state machine.

**Symptom.** The only worker that fits an input was excluded and stopped for its repair, and the coordinator restarted. The input got `MemoryBudgetExceeded` after 10 s instead of waiting 4 minutes.
So it did if that worker was lost before 100 others.

**Cause.** A successor derived the expected workers from the saved events `worker_lost` and `worker_drained`, of which it has the latest 100 each.

**Fix.** It also reads `worker_excluded`. A departed worker without an event left no later than the oldest event of its kind, and is expected from then on.

**Cost.** Such an entry can come up to 4 minutes later. The durations of exclusions are still not saved: a successor tries an excluded worker at once, with the checks of any joining worker.

**Test.** `test_restarted_coordinator_waits_for_an_excluded_worker_or_one_of_many_lost` in `tests/coordinator/test_oversized_inputs.py`.
