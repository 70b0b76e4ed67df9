# Throttling gave valid inputs timeout entries

## Found

An independent test of the connectors let one of two buckets answer SlowDown from its first request, with
`fetch(timeout_s=5)`.

## Cause

A timeout was the store's fault only if a request for an object that it had served earlier failed too. A bucket that has
served nothing, or that throttles one prefix, never met that.

## Fix

The timeout starts again after a 429 or 503 with a bucket's error code, when a host that has served nothing is
unavailable, and when several URLs of a host are. A single URL that gets a bare 503 beside working ones still times out,
because such a defect may never end.

An object from a host that has served nothing now also gets one more attempt after its timeout. The client's start-up
counts against the first, which once failed a test under load.

## Cost

A host that is down from the start delays its inputs for 15 minutes, whatever `timeout_s` is. A bucket delays them
without limit.

## Tests

`test_throttling_is_not_counted_by_the_timeout` in `tests/storage/test_gateway_responses.py`
