# One throttled request restarted a whole upload or deletion

**Found by** an independent test of the operator's tools, whose store answered a random share of requests with 503. At 15%, a compaction of 240 MiB
had not ended after 180 s. On Google Cloud at 5%, neither had the deletion of 180 records within a commit.

**Cause.** The clients retry nothing, because a hidden retry of put-if-absent would report its own write as a conflict. So the caller repeated the whole
operation, which needs one success per part, or on Google Cloud per key, in a row.

**Fix.** Multipart uploads and deletions of several keys are unconditional, and now use a client that retries each request five times, as listings do.
A table deletes 1,000 keys at a time.

**Cost.** One more client per process. Such an operation notices an outage up to 2.5 s later. S3 no longer gets several bulk deletions at once.

**Tests.** `tests/storage/test_throttled_requests.py`
