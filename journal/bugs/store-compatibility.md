# Jobs failed or hung with ordinary stores and HTTP hosts

**Found by** a test of public bug reports of similar engines against mock services, and an independent test of the connectors.

| Symptom | Cause | Fix |
|---|---|---|
| A glob lost 191 of 1,500 inputs, and a table with two checkpoints did not open | Listings were taken to be sorted | [No result depends on their order](../listing-order.md) |
| A job waited without limit on a private certificate authority | `AWS_CA_BUNDLE` was ignored, and the refusal counted as an outage | Each client gets the bundle, and an invalid certificate is a fault |
| Each job took 28 s longer where a key may be written once per second | The losers of the put-if-absent probe were repeated | They are not, once another put has won |
| Inputs and the table could not be in two S3 regions | One region applied to all buckets | The region is taken from S3's reply |
| A prefix without a final slash was denied under a policy for `prefix/*` | A 403 for the object of that name was final | The prefix is listed too |
| A valid video got "the object changed" | Size, time and ETag all had to be equal | An equal ETag suffices, and a mismatch is repeated |
| International host names, cookies, ten redirects, a required `Accept` and a non-ASCII password failed in one or both modes of `fetch` | Each HTTP client built its own requests | One `RequestChain` builds all |

[The design](../http-clients.md) has the options that lost, and their costs.

**Tests.** `tests/storage/test_listing_order.py`, `test_real_services.py`, `test_http_requests.py`, and `test_non_ascii_password_is_sent_as_utf8`.
