# A range with the status 200 was taken for the whole object

**Found by** an independent test of the clients, whose server honored `Range` and sent `Content-Range`, but not the status 206.

**Symptom.** A manifest of 5,000 rows gave 2,731 inputs, and fetched files had only their first 64 KiB. The jobs succeeded.

**Cause.** Only the status decided whether a body was partial.

**Fix.** Both HTTP clients correct the status to 206 as soon as the headers show a partial body. In response to a request without a range, as from a cache that has stored one, that is an error.

**Rejected.** Trusting every `Content-Range` would refuse a server that ignores the range, sends the whole object, and adds that header.

**Test.** `tests/storage/test_partial_responses.py`.
