# A body in raw deflate got an entry

**Found by** an independent test of the connectors.

**Cause.** Some servers send `Content-Encoding: deflate` without the zlib header, and the decoder required one.

**Fix.** The first byte tells the formats apart.

**Test.** `test_content_encoding_is_decoded` in `tests/storage/test_fetch_responses.py`.
