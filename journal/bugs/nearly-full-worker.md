# A worker whose stages barely fit was very slow

Found by: the project's tests. `test_model_with_three_quarters_of_the_budget` timed out once on Python 3.15.

## How it showed

The job takes 4 s. With 8 MiB more weights, release a55ee90 took 5 s, 84 s and over 90 s. The engine's processes have since grown by about 1 MiB each, which moved that edge to the test's own weights. With yet more weights, both versions start over 40 processes or fail the job.

## Cause

With under 2 MiB left for rows, each row needs a stall and a trim of all heaps. If the fetching stage is evicted instead, it starts again as soon as that one request is granted.

## Fix

Only the growth is fixed. Arrow initializes jemalloc although executors use the system pool, and its thread, caches and reserve were charged to each writer. They are now disabled, which frees 8 MiB. With the test's weights and up to 4 MiB more, 18 of 18 runs take 3 to 6 s.

Still open: the edge itself.

## Failed attempt

After six stalls for small requests within 2 s, an idle earlier stage was evicted for 2 s. On a worker of 1 GiB, ten clips with 794 MiB of weights then took 12 s instead of over 30 s, but with 798 MiB still over 30 s (one run each). There the fetching stage and the decoder evict each other once per input, because each stall first discards the inputs that were already fetched. The rule was not kept: it helps within about 5 MiB, and could evict the fetching stage of any worker under pressure.

## Cost

A stage that selects Arrow's jemalloc pool has no thread cache, unless the worker sets `JE_ARROW_MALLOC_CONF`.

## Tests

That test, unchanged. `test_model_that_nearly_fills_the_budget_restarts_no_stage_in_a_loop` is expected to fail.

## An entry at the edge

`test_model_that_nearly_fills_the_budget_does_not_thrash[1024-760]` failed once, at a load average above 100: after 15 of 16 equal inputs, the last got `MemoryBudgetExceeded` in the first call of a new model.
It did not recur in 48 runs with 12 at once on eight cores, or with weights of 756 to 794 MiB.

The cause is inferred from the entry and from the sizes in those runs. An input needs about 34 MiB: 16 in the model, 12 in the decoder and one row of 6.
That exceeds `_MIN_INPUT_BYTES`, so a worker with progress blames the input once its free memory has shrunk by a few MiB. What shrank it is unknown.

Only what an input needs beyond the finished tasks of its stages now counts towards that constant. If equal inputs stop fitting, the worker reports that its stages do not fit, and no input gets an entry.
An input that needs an eighth of the budget still fails, so that it cannot fail the job. For the same reason the comparison uses the mean of the finished tasks: against their maximum, the first input that does not fit is seldom much larger.

`tests/worker/test_oversize.py` scripts those sizes, and fails without the change. The failure of the whole job was never reproduced, so its cause remains an inference.

## That rule failed jobs

**Found by** an independent test of the changes. Beside a model of 1,230 MiB in 1,536, one input of 120 MiB among 260 of 95 failed the job, because it exceeded the finished ones by under 32 MiB.

**Fix.** The worker is too small only if the mean finished task would not fit now either. An input whose excess covers the shortfall gets the entry, if it needs 32 MiB in all.
The test's case of 40 MiB after inputs of 36, with 38 free, now expects that entry.

**Open.** Before any input has finished, a worker has nothing to compare with. If its first input does not fit and needs under 1/8 of the budget, it reports that the stages do not fit.
One such input before 30 that fit got its entry in one run, and three failed the job. `test_oversized_first_input_excludes_no_worker` is expected to fail.

**Failed attempt.** Without progress, every input that needed 32 MiB got the entry. The job with three then succeeded, but so did one in which no input fitted, with 12 entries and no rows.
An entry for memory needs no canary, so a worker that is too small would reject a whole manifest. The coordinator would have to withhold such entries until that budget has had an output, which was not built.

## An ordered model in a long pipeline

Of 5,064 simulated jobs with an ordered stage, six gave a valid input a memory entry. In each, a call needed 130 MiB of 512, in a pipeline of six stages whose ordered one had a slot. All six seeds fail at 0f2602db too.
One such input with rows of 20 MiB suffices, without any fault, and 72 variants of it have the same outcomes in both versions. Without the slot it finishes.
The likely cause is that a started input keeps the executors around its ordered stage, whose heaps then add up. No fix was tried. See `tests/known_issues/test_budget_edge.py`.

Four other jobs violated the simulator's check of order. In each, its executor ran the next segment of an attempt that it had just failed. `RowRunner` skips such a segment.
