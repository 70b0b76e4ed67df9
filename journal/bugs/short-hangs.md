# A hang of a few seconds gave an entry

**Found by** an independent test of the cases that `failure-policy.md` admits.

**How it showed.** A blocking call with `timeout_s=1` hung for 8 s, and its input got a `TimeoutError` entry after two attempts.

**Cause.** Only a stage that used the network could have an outage. A mount hangs without a socket. A `StorageError` was exempt too.

**Fix.** The failures of any timeout or `StorageError` must span 15 s, or 10 minutes while the job has other work
(`Failure.may_be_temporary`). The time for which the first call hung counts. They still need two failures and not the six of a
network error, because each has already waited.

**A regression of this fix.** The workload `dirty` took 35 to 38 s instead of 21 to 25 s, and promise checks without faults had tails
of 16 to 27 s. A trace of each attempt showed three causes besides the 15 s:

| Cause | Change |
|---|---|
| The deciding attempt started only after all other inputs had outcomes | It starts when a worker has run out of inputs, and decides if the other work ends within 15 s of its failure. Otherwise it is repeated |
| Up to 4 of 6 timeouts did not count, because an invalid input of the same round had just raised in that executor | `AttemptOptions.timeout_stage_index` has such an executor replaced first |
| All hanging inputs of a round went to one worker | Up to eight are spread |

**Failed attempt.** The deciding attempt started one timeout earlier, so that it failed after 15 s. An independent test then gave a valid
input an entry with an outage of 13 s, whose calls never returned. The 15 s are now measured between the starts of the calls.

**Concurrent copies.** The same test gave a valid input an entry with `timeout_s=20` and an outage of 5 s. Its copy had started after 2.5 s,
and a timeout of 15 s or more counted in full. That exception is gone. An input is now copied only after it has hung for 16 s, so the
copy still saves a second long timeout. With a shorter timeout there is no copy: it could not decide, and it blocked a second decoder.
A hanging input with a `timeout_s` of 15 to 160 gets its entry up to 15 s later.

**Result.** `dirty` is no faster: 39.8, 39.5 and 38.2 s at ebaa630, against 40.4, 35.7 and 38.2 s at f8a8f83, in turn on 16 idle cores
with seed 9284. Its 20 s of other work probably cannot hide the 20 s that a hanging input needs.

A later trace of three runs each gave 38.5 to 42.0 s at 28d3f9a and 23.4 to 23.9 s at a55ee90. The other work ends after 21 to 25 s in both.
The last of seven hanging inputs first times out after 21 to 25 s, and its entry follows 15.2 to 15.5 s later, which ends the job.

**Cost.** A job ends no sooner than 15 s plus one timeout after the first call of a hanging input. A job with a long last input gives it one more
attempt. A hang of over 15 s that ends within the job's last 15 s can give an entry where one more attempt would have succeeded.

**Tests.** `tests/coordinator/test_hanging_inputs.py`, `tests/worker/test_evidence.py`, and
`test_failure_without_network_use_must_outlast_a_short_outage` in `tests/coordinator/test_rounds.py`.
