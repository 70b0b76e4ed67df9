# A rewrite failed its job while the only large worker restarted

**Found by** an independent test of the core.

**How it showed.** With rows of 100 MiB, a replacement or a widening failed with "10 writers exited" while the worker of 3 GiB was away for 40 s.

**Cause.** `RewriteLeases` ignored budgets, so two writers of 350 MiB used up all ten interruptions.

**Fix.** At the tenth, a task waits for the largest writer if a larger one is connected, serves another job or has left within 240 s. It then has ten more.

**Cost.** A task that no worker can run fails up to 240 s later, or once the other job releases its larger worker.

**Test.** `test_task_that_ends_small_writers_waits_for_a_large_one_that_has_left` in `tests/coordinator/test_rewrites.py`.
