# Hangs in `asyncio.to_thread` blocked valid inputs

**Found by** an independent test of the worker. With 10 hanging inputs of 600 and `timeout_s=3`, valid inputs waited for up to 100 timeouts.

**Cause.** Cancelling a call does not end its thread, and each repetition took another one, until the loop's pool of at most 32 was full.

**Fix.** The loop's default pool does not count a function that has run for 16 s and twice as long as any other, or for an eighth of `timeout_s` (`executor/runners/thread_pool.py`).
Until its timeout, such a function adds a second thread, so a queue of hanging functions starts in a few rounds. Without hangs, the limit is asyncio's.

That was not enough. The stacks of about 50 threads look like a leak, so the executor retired, and the stage then had no other until its last call had timed out.
A retiring async executor now gets its replacement at once, unless the stage has a slot or `max_concurrency`, or fits only once.

**Rejected.** A thread for each call would run up to 256 functions at once, each with its memory, in programs that work today.

**Cost.** Functions that take over an eighth of `timeout_s` get more threads than before, while others are queued.

**Tests.** `tests/executor/test_thread_pool.py`, `tests/end_to_end/test_thread_hangs.py`, and `test_rows_do_not_wait_for_the_calls_of_a_retiring_executor`.
