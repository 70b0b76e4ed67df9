# A timed-out async call could not clean up

**Found by** a reading of `AsyncRunner._monitor_calls`.

**How it showed.** An `await` in the `finally` block of a call that had exceeded `timeout_s` was cancelled after 20 ms.

**Cause.** The monitor cancelled every overdue call on each tick, and a failed attempt's calls were cancelled again when the
supervisor discarded it.

**Fix.** A call is cancelled once, and again only after 5 s.

**Cost.** A call that ignores its cancellation keeps its slot for 5 s longer.

**Test.** `test_cleanup_of_an_async_call_that_has_timed_out_is_not_interrupted` in `tests/end_to_end/test_executor_crashes.py`.
