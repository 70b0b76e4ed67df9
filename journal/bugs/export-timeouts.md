# One stalled request, or a slow link, failed an export

**Found by** an independent test of public bug reports. At 10 Mbit/s, an export never copied a file of 16 MiB. The other table commands shared the limit.

**Cause.** A command's 30 s included the first attempt, whose own timeout is 30 s. So the second attempt, which has twice that time, never ran.

**Fix.** The limit starts at the first failure, and its purpose is only to report a wrong endpoint. Once the store has responded, each request is retried for 15 minutes.
An upload of a data file has no limit, as in a job and in `compact`. Ctrl-C ends the retries of concurrent requests. The coordinator keeps 30 s for a job's result, so a cancelled job still ends in an outage.

Starting the limit at the first failure alone was rejected: two stalls in a row, or a link that needs a third attempt, still fail.

**Cost.** A command whose store goes down midway fails after 15 minutes instead of 30 s, and reports the outage meanwhile. On a slow link each file first loses the attempts that were too short.

**Test.** `tests/export/test_outages.py`.
