# Hangs in `asyncio.to_thread` blocked valid inputs

**Found by** an independent test of the worker. With 10 hanging inputs of 600 and `timeout_s=3`, valid inputs waited for up to 100 timeouts.

**Cause.** Cancelling a call does not end its thread, and each repetition took another one, until the loop's pool of at most 32 was full.

**Fix.** The loop's default pool does not count a function that has run for an eighth of `timeout_s` (`executor/runners/thread_pool.py`).
Until its timeout, such a function adds a second thread, so a queue of hanging functions starts in a few rounds. Without hangs, the limit is asyncio's.

That was not enough. The stacks of about 50 threads looked like a leak, so the executor retired, and the stage had no other until its last call had timed out.
A retiring async executor now gets its replacement at once, unless the stage has a slot or `max_concurrency`, or fits only once.

**Failed attempt.** With only those two changes, most jobs with `timeout_s=5` had under 10 entries after 80 s. Each executor retired before a later call could show that timeouts do not break it, so they did not
count, and the inputs were confirmed one at a time. The untouched stacks of up to 1,000 threads are now no leak in an async stage. They stay charged to the budget.

A call that has timed out is also repeated once instead of twice, until such a repetition has helped in that executor.

| 100 of 400 inputs hang at one of 20 rows; one worker of 512 MiB, on a loaded machine | Before | After |
|---|---|---|
| In a thread, `timeout_s=20` | 95 valid inputs after 200 s | Valid ones at 16 and 17 s, the end at 72 and 74 s |
| The same on three workers | not run | 6 s and 85 s |
| In a thread, `timeout_s=5` | not run | 10 to 20 s, and 31 or 32 s later |
| In the loop, `timeout_s=20` | 16 s and 93 s | 14 s and 71 s |
| 2% of all calls hang at random in inputs of 2,000 rows, `timeout_s=2` | 12 s | 15 s |

With a short timeout, the 15 s that rule out an outage take a third attempt.

**Open: a pool of the stage's own.** With 16 threads and `timeout_s=5`, the same job had 261 valid inputs after 400 s. One hanging input took 32 s. That pool's size is the program's limit:
a second thread beside a pool of one would enter a library that is not thread-safe, and a `ThreadPoolExecutor` cannot shrink after an outage has enlarged it. Within the limit, two attempts at 100 inputs need 13 timeouts of one process.
Nor can such timeouts count together, since functions that wait for a lock of a hanging one look the same.

**Rejected.** A thread for each call would run up to 256 functions at once, each with its memory, in programs that work today. So could a threshold of 16 s, which the first
version had: functions of 20 s tripled the pool before the first one returned.

**Cost.** Functions that take over an eighth of `timeout_s` get more threads than before, while others are queued.

**Tests.** `tests/executor/test_thread_pool.py`, `tests/end_to_end/test_thread_hangs.py`, `tests/worker/test_async_calls.py`, and `tests/known_issues/test_async_hangs.py` for what is open.
