# Crashes in threads of an async stage were attributed to the wrong row

**Found by** independent tests of the failure policy.

**How it showed.** An input whose row always crashed in `asyncio.to_thread` took 23 to 202 attempts, where a55ee90 took 2. Unrelated
crashes gave a valid input an entry if they were within 16 rows or, with two workers, 40 rows apart.

**Cause.** A process leaves no trace of which thread ended it, so the key of a crash was a guess. About a third of the crashes happened
during the step of an unrelated call and got its key, and each new key raises the failures that an entry needs by three. The others got a
count of finished calls, which varies for one row and is often equal for two.

**Fix.** A retry publishes the range of rows whose calls are running (`Failure.running_rows`). A crash among several calls does not count.
It adds barriers that split the range in eight (`AttemptOptions.row_barriers`), and an executor never overlaps calls from both sides of
one. After three splits the row runs alone, and its crash has its own key. Barriers accumulate, so the search also ends with several
invalid rows and executors. A crash during a call's step still counts at once, unless no call has succeeded yet or the keys have differed.
Beyond 256 barriers, crashes count as before.

| Inputs of 300 rows, on four loaded cores | Attempts before | After |
|---|---|---|
| Five that crash at one row, one worker | no end in 150 s; 50 and 58 for two inputs | 3 to 5, in 9 s |
| The same, two workers | 2 to 202, in 85 s | 7 to 10, in 12 s |
| Two that crash at every row | not measured | 4 to 7 |

On a loaded machine, 96 jobs of the end-to-end test took 3 to 22 attempts, so that test allows 50; the state machine's allows 20.
Forty invalid inputs took 7 to 14 attempts and 30 s, against 2 and 6 s in a55ee90. None of 48 valid inputs that crashed once at every 3rd, 20th or 40th row got an entry. In a55ee90, 15 of 18 such inputs did.

Eleven later jobs, whose one long input crashed once at each of 50 to 300 rows, gave no entry on one or two workers. Two were stopped after 100 s, and the others took 19 to 254 s.

**Rejected without a trial.** One call at a time for the whole input multiplies its duration by up to 256. One thread in the loop's default
executor makes calls time out in its queue, and misses the stage's own threads.

**Cost.** Each such crash adds the latency of up to nine calls to the input's later attempts, and up to about 256 in all. Four valid inputs
with ten crashes each took 14 s on two workers and 50 s on one. Three messages have one more field.

**Tests.** `tests/end_to_end/test_thread_crashes.py`, `tests/coordinator/test_row_identity.py`, and
`test_unrelated_crashes_in_threads_of_an_async_stage_create_no_entry` in `tests/end_to_end/test_executor_crashes.py`.
