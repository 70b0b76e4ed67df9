# A leaking model near the budget fails its job

**Found by** an independent test of the memory policy.

**Symptom.** A model of 640 MiB that keeps 200 KiB per row, on a worker of 900 MiB, failed its job in 2 of 3 runs, once with an entry for a valid input. Release a55ee90 failed in 2 of 2. Without the leak the job succeeds.

**Cause.** The model's growth stays below its leak limit, so the other stages are evicted for it, and their long inputs restart. With inputs of 800 rows, 6 of 12 runs failed.
With inputs of 100 rows, none of four did.

**Fix.** An executor is also replaced once it has leaked half of what the warm heaps of all stages leave free, or 8 MiB if that is more. Its idle heap must have risen in eight tasks, which growing batches do not explain,
so a model that only keeps the blocks of its largest batch is loaded once. A first version used the present heaps of the other stages. It was dropped, since one large input could then have reloaded any model that keeps 8 MiB.

| Weights, on 900 MiB; one run each on a loaded machine | Before | After |
|---|---|---|
| 590 MiB | 12 loads, 2 restarted inputs | 13 loads, none |
| 620 and 632 MiB | Both jobs failed or exceeded 60 s, after 8 and 10 restarts | 39 and 42 s, with about 30 loads and no restart |
| 640 MiB | 3 of 3 jobs failed | 3 of 3 still ran after 60 s |

**Cost.** A model that leaks in little free memory is loaded more often.

**Open.** Weights of 640 MiB leave 13 MiB, so the model is loaded for every 40 rows. That is the [edge of a nearly full worker](nearly-full-worker.md), and no limit can avoid those loads: the leak needs memory that the worker lacks.

**Tests.** `test_model_is_replaced_before_its_leak_takes_the_free_memory` in `tests/worker/test_model_eviction.py`. `test_large_model_that_leaks_processes_all_inputs` in `tests/known_issues/test_policy_budget.py` shows the edge.
