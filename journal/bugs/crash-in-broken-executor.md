# Crashes that an earlier input had caused, or that moved between rows

**Found by** independent tests of the failure policy and of stored values.

**How it showed.** An invalid input left a session open, and the next call in that process aborted: 61 of 67 valid inputs got
`ExecutorCrashed`. Separately, an async stage that crashed once at each of five rows gave its input an entry after 2 attempts.

**Cause.** The supervisor reported every crash and timeout as that of a healthy executor, and each round ran an invalid input just
before a valid one. An async executor never wrote its row to the status cell, so all its crashes were at row 0. So were all
failures after a retry in place.

**Fix.** The status cell names the first attempt that has failed since its stage's last success. A crash or timeout of another
attempt does not count, and a control or probe starts again. In a retry, an async call writes its row's key before each step.
A call that was repeated in place reports its row once such an error has ever passed in that executor.

**Rejected.** Always reporting the row after a retry in place: concurrent calls reach several invalid rows in any order, and such an
input would take up to 200 attempts.

**Cost.** An input that hangs directly after an invalid one needs one more timeout. The first crash of a long input in an async stage does not count.

**Tests.** `tests/worker/test_evidence.py`, and `test_async_crashes_count_only_at_the_same_row` in `tests/end_to_end/test_executor_crashes.py`.

**A regression of this fix,** which a second independent test found: the key was that of whichever call had resumed last. A crash in
one row's thread, or in every row, so had another key in each attempt, and took up to 200 attempts instead of 2. A row's key is now
written only during its own step, and only once a call of the attempt has succeeded. Otherwise the key is a range of 256 rows.
`test_async_crash_beside_calls_in_random_order_needs_few_attempts` shows it.

**The crash also lost the report of the failure before it,** which an executor delayed for up to 50 ms. The invalid input then ran
again, and made the next valid one crash: 856 crashes for 20 invalid inputs of 200. A process now sends its first 16 failures at once.
The same job has 48 crashes. `test_first_failures_are_sent_before_the_next_call_can_crash` in `tests/executor/test_context.py` shows it.

**Two unrelated crashes in threads within one range still gave an entry.** A crash now also has an `exact_row_key`, which counts the
finished calls in steps of 16. An entry needs three crashes with one such key, or that all had it (`bugs/moving-failures.md`). Three runs each on a shared machine:

| Crashes in `asyncio.to_thread` | Before | Key of the oldest running call (rejected) | Steps of 16 |
|---|---|---|---|
| Once at every 20th of 200 rows, with 2, 16 or 256 calls | 9 entries in 9 runs | none | none |
| Always at one row, 4 calls | 3 attempts | 3 to 7 | 3 |
| The same, 256 calls | 2 to 3 | 26 to 44 | 3 to 10 |
| The same, 1,000 rows in random order | 3, 3 and 52 | 34 to 37 | 10 to 18 |

With 250 rows in random order, the median of 100 runs rose from 2 attempts to 11, and the maximum from 15 to 23. If the first two counted crashes are unrelated and fall in one step,
they still give an entry: the process leaves no trace of which thread ended it. `test_unrelated_crashes_in_threads_of_an_async_stage_create_no_entry` shows the fix.

**Not enough.** With two workers, an independent test of the steps of 16 got an entry from crashes 40 rows apart in 4 of 8 runs, probably because each executor counts its own calls.
[Barriers between rows](thread-crashes.md) ended that.
