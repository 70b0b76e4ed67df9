# Retry waits that fed on themselves

**Found by** the project's own `tests/end_to_end/test_random_failures.py`, and traced in an independent design review.

**How it showed.** Seed 12 (an outage of 2 s, and one invalid input of 300 rows) took 26 to 131 s in 24 parallel copies, and
once passed the test's 240 s. Seed 282 (200 rows, an error that breaks its executor, no outage) took 643 to 874 s.

**Cause.** The coordinator estimated the duration of an outage and sent it to every executor, which deposited four times that
value as retry tokens. So controls, invalid inputs and all calls of a broken executor waited in place, and so did each
replacement executor. Those waits delayed the checks, and the time between checks was the estimate. Before the first commit an
open circuit of over 2.5 s was presumed to last 35 s, so on a loaded machine the invalid row of seed 12 could wait 70 s, in each new executor.
A lower estimate revoked the tokens, also during the attempt that decided about an entry.

**Fix.** There is no estimate. Executors keep only the tokens that their own recoveries earn. The coordinator grants a wait to one
attempt (`AttemptOptions.retry_timeout_s`, `coordinator/attribution/timeouts.py`), and nothing revokes it:

- An input that lost work in two outages may wait for twice their interval, up to 150 s. A failure after which a control passes resets that.
- The attempt that decides about a possible outage waits 5 s. A stage gets 40 s of those, plus 5% of each worker's time, and the
  allowance is restored when a failed input proves valid. Without it, 2,000 invalid inputs would occupy executors for hours.
- An executor that an earlier failure may have broken skips the wait, since its failure would not count.

**Failed attempts** (the review's, on patched copies). Exempting controls left seed 282 above 240 s. Dropping only the measured term
of the estimate took seed 242 above 240 s. Dropping all waits failed the quota tests.

**Cost.** An input that is too long for one window of a quota restarts twice before it waits, instead of once.
Each invalid input with several rows in a stage that uses the network costs one wait of 5 s, within the allowance.
The protocol version is 3.

**Result.** Seed 282 takes 20 s and seed 242 takes 30 s, in one run each on a loaded machine.

**Tests.** `tests/coordinator/test_rounds.py` (the three tests that use `run_expanded_job`), and
`test_call_waits_only_for_the_timeout_of_its_attempt` in `tests/executor/test_retries.py`.

## An async input that needs two windows

Before a job's first commit, the coordinator grants twice the outage that it has seen, and a recovery in the executor earns twice its own wait. A call took the larger of the two.
Each is only a piece of the window: with windows of 20 s, a grant of 17 s and a recovery after 7 s, the calls that the second window refused needed 27 s and gave up after 17.
The input then started again, and used another window. The two are now added. Restarting a call's clock at each recovery was the first idea, but gives 24 s there.
