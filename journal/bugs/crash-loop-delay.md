# A larger worker in a crash loop delays a job's end by three minutes

**Found by** an independent test of the fixes for [oversized inputs](larger-worker.md). It is open.

**How it shows.** A stage has `max_concurrency=1` and one oversized input, and the only larger worker dies at each first call. The other 299
inputs are committed after 31 s, and the job ends after 177 s. The last release gave the entry at once, without trying that worker.

**Cause.** The entry needs six losses. After each, the share stays reserved for 18 s, because a closed connection may be half-open.
The delays between the last three attempts add 35 s.

**Failed attempt.** With two losses instead of six, the job ended after 68 s. But then two unrelated kills gave a valid input an entry in the
coordinator's state machine, so the change was not kept. A shorter reservation would let a partitioned worker exceed `max_concurrency`.
The delay is below the 4 minutes that such an input waits for a worker that never returns.

**Test.** `tests/known_issues/test_crash_loop.py`.
