# One bad URL held a job for over 10 minutes

**Found by** an independent test of the connectors. Of 40 URLs, one always answered 502, and the job was still waiting after 14 minutes.

**Cause.** 502, 503 and 504 always counted as an outage of the host, which is retried for 15 minutes. A later stage's read of a file never asked whether
the host serves other URLs, and its failure was then repeated in place. That read's waits for a throttling store also counted against the stage's `timeout_s`.

**Fix.** After each repeated failure of an input's URL, both HTTP clients request one that the host has served. While that succeeds, a 502, 503 or 504
without `Retry-After` counts against the URL, if no other request is refused. The probe follows the failure at once: just before the next attempt, it would take each slot of a rate limit.
A refused probe starts the count again. An error that has used up its retries is not repeated in place. Manifests keep the 15 minutes, since their failure ends the job.

A read says in the status cell that it waits for its store, and the timeout excludes that time, for up to 15 minutes per request. The call still counts as stalled, so it holds up no other input.

| One of 400 URLs, default `timeout_s`, one run each | Before | After |
|---|---|---|
| 502 in file mode | unfinished after 200 s | 94 s |
| 503 or 504 in bytes mode | not run | 94 s |
| 500 for every range but the first byte | unfinished after 200 s | 95 s |

**Cost.** One more request per repeated failure. A gateway that refuses only one URL for over 90 s at the end of a job gives it a retryable entry, as status 500 already did.

**Limit.** A URL that never answers may be a slow one, so it takes its `timeout_s` four times. Several URLs with 502 to 504, and any with 429, count as an outage.
In file mode, the fetch awaits one byte, or 64 KiB from a server without ranges. A body that stops later hangs the stage that reads it, which costs an executor like any [blocking hang](../stalled-calls.md).

**That fix gave valid inputs entries.** At first, 502 and 504 counted for any number of URLs. An independent test put a cache before an origin that was down for 100 s. The cache served every probe and canary,
so the remaining 100 of 200 inputs got entries. No response tells such URLs from broken ones, so two broken URLs again hold a job for as long as an outage.

**Tests.** `tests/storage/test_failing_urls.py` and `tests/end_to_end/test_throttled_reads.py`.

## A silent URL takes two timeouts

**Failed attempt.** A fetch gave up at its first timeout unless the store was at fault. A silent URL then took one timeout per attempt, but two valid objects failed in the tests of `tests/storage`:
one whose store recovered just before the timeout, and the first object of a client whose start-up took the time. Each such failure would count against a valid input, so the change was not kept.
