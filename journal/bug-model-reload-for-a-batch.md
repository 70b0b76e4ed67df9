# A model was loaded again because its batch lacked a few MiB

**Found by** CI: `test_fetch_concurrency_is_reduced_for_a_large_model` saw three model loads in 1 to 2% of loaded runs.

**Cause.** A batch of two frames lacked at most 11 MiB. `_reduce_working_set` lowered the batch size and stopped the model of 710 MiB,
although an idle or blocked fetch executor held 29 MiB or more. The lower limit expires, so the same could happen again.

**Fix.** The batch size is still lowered. If fetch executors and stages without a started input hold the shortfall, they are stopped
instead, and the model finishes its task.

**Cost.** Those executors start again, and the downloads that they held are repeated.

**Test.** `tests/worker/test_model_eviction.py`.
