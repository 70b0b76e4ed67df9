# A gateway's responses were taken for the store's

## Found

A review of assumptions about services, and an independent test of derived outputs, both with mock servers:

- Five seconds of 404 gave up to 2,701 of 3,000 valid inputs an entry, and failed a job on its output bucket.
- A 409 without an error code made `store_files` commit a row for an object that was never written.
- `fetch(mode="file")` committed the body of a 202.
- A multipart completion with status 200 and an error, or only whitespace, failed the job.

## Cause

An empty error code counted as `NoSuchKey` or as a conflict, any earlier success proved that a host was up, `urlopen`
and `obstore` accept every 2xx, and an unlisted response was a permanent verdict.

## Fix

A response that the API does not define is an `UnexpectedResponseError`, which `Backoff` repeats for a limited time.

A 404 without a code cannot simply be an outage, because emulators and HTTP hosts report missing objects so. `fetch()`
accepts it after two checks, in each of which the host serves a known object and then answers 404 again, and not within
5 s of a 404 that proved false. Other reads accept it if the bucket has never sent a code, answers another request, and
repeats it.

An independent test of the clients then found that the same outage failed a `read_webdataset` job. A worker now repeats
a 404 for an indexed shard for 2 minutes, so a deleted one is reported that much later.

An independent test of the failure policy found that a writer that started during such an outage gave up after 20 s, because
its process had not used the bucket yet. Its first read now waits 15 minutes. A later independent test found the same
for a coordinator that restarts, which now waits as long, because a job with a position has reached its table before.

An HTTP manifest or shard that got one 404 at a job's start failed the job. It is now retried for 20 s. A path that the job has never
reached cannot be told from a wrong one, so the limits stay short: 20 s for a manifest or table, and 15 s if all inputs get 404.
Jobs of 1, 5 and 300 inputs that started in 8 s of 404 finished without entries in both modes of `fetch`, without a change.

Open: a longer outage fails such a job. Until it ends, its responses equal those for a mistyped URL, byte for byte. So any rule that reports the
mistake after some time also fails in an outage of that length, and one that never does leaves a mistyped job waiting forever.

Both HTTP clients accept only 200, and 206 for a range. Requiring an ETag from S3 failed: simple servers omit it. Such a
response is requested again through a presigned URL, whose status is visible.

## Cost

A missing HTTP object takes five requests instead of one. A wrong endpoint, or a wrong URL of a manifest, is reported after 20 s instead of at once.

## Tests

`tests/storage/test_gateway_responses.py`, `tests/storage/test_gateway_at_start.py`. `test_manifest_is_read_after_a_long_gateway_outage` in
`tests/known_issues/test_storage.py` is expected to fail.
