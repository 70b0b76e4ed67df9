# A model was loaded again because its batch lacked a few MiB

**Found by** CI: `test_fetch_concurrency_is_reduced_for_a_large_model` saw three model loads in 1 to 2% of loaded runs.

**Cause.** A batch of two frames lacked at most 11 MiB. `_reduce_working_set` lowered the batch size and stopped the model of 710 MiB,
although an idle or blocked fetch executor held 29 MiB or more. The lower limit expires, so the same could happen again.

**Fix.** The batch size is still lowered. If fetch executors and stages without a started input hold the shortfall, they are stopped
instead, and the model finishes its task.

The model was then still loaded twice in 5 of 150 loaded runs: 8 to 26 MiB that it had retained counted as a leak. Growth below 1/8 of
a model's initial heap now sets no leak limit, and cheap executors are stopped, twice per input, before the model is replaced for it.
In 133 further runs it was loaded once. Before both changes it was stopped in 6 of 24 runs.

A model of 768 MiB in 1,024 MiB was still loaded again under CPU contention, on Python 3.15, where the four executors leave about 4 MiB. Its inputs had been retried, so its rows were obsolete,
and such an executor was stopped first, for 1 MiB, beside two idle ones. A model that has not grown now finishes that task too. Stalled calls and spares were suspected, but
226379c has neither, and reloaded it in 3 of 14 runs. With the fix it was 1 of 50, in which the four executors did not fit at all.

**Cost.** Those executors start again, and the downloads that they held are repeated. A large model that leaks is replaced later.

**Test.** `tests/worker/test_model_eviction.py`.

## The remaining 1 in 50

CI failed `test_model_with_three_quarters_of_the_budget` on Python 3.15 again. With a model that is 2 MiB larger and 16 copies on three cores, it failed 3 of 48 runs, and a trace of each stop showed three causes.

| Cause | Fix |
|---|---|
| Two ticks in a row sampled no working executor, although the model had finished tasks between them. That counted as a stall, and the model was stopped for the start of a fetch executor | A tick in which any call has finished is no stall |
| The writer lacked 1 MiB, and was stopped beside a decoder of 30 MiB without work. A new writer needs 40 MiB more while it loads pyarrow, and only the model could free that | An executor that is smaller than the writer and loses no work is stopped first |
| On a saturated machine a decoder started slowly enough to count as a model, so it was not stopped in the model's place | A stage without slots and with under an eighth of the largest heap is cheap to restart |

All have a test without processes in the same file.
