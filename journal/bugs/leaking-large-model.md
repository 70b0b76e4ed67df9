# A leaking model near the budget fails its job

**Found by** an independent test of the memory policy.

**Symptom.** A model of 640 MiB that keeps 200 KiB per row, on a worker of 900 MiB, failed its job in 2 of 3 runs, once with an entry for a valid input. Release a55ee90 failed in 2 of 2. Without the leak the job succeeds.

**Cause.** The model's growth stays below its leak limit, so the other stages are evicted for it, and their long inputs restart. With inputs of 800 rows, 6 of 12 runs failed.
With inputs of 100 rows, none of four did.

**Not fixed.** `test_large_model_that_leaks_processes_all_inputs` in `tests/known_issues/test_policy_budget.py` reproduces it.
