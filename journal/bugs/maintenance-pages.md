# A gateway's page with the status 200 ended a listing, and was committed as content

**Found by** an independent test of the clients, whose gateway in front of MinIO served an HTML page for 3 s, directly or after a redirect.

**Symptom.** The jobs succeeded with 1,000 of 1,500 inputs, or with up to 447 rows that held the page.

**Cause.** `obstore` parses any well-formed markup as an empty last page. A fetch from S3 accepted any 200, because simple servers omit the ETag.

**Fix.** After a sorted listing of a source at a custom endpoint, the objects from its last one are listed again. An empty result repeats the listing, and one that has lost all its objects is an unexpected response.
So is HTML from S3 without an `x-amz-` header, a digest as its ETag, or any ETag and a name that ends in `.html`.

**Rejected.** The client that globs use checks the root tag, but does not support all proxies of `obstore`, so directories would have become unreachable for some users.

**What stays open.** `obstore` shows neither the body of a listing nor the headers of an object. So a page with an ETag still passes for a manifest or an object of a table, and any page for an empty listing
of a table or of one alternative in braces. Checking those would add a request to each of a table's.

**Cost.** Up to three more requests for each listing of 32 or more objects at a custom endpoint. An HTML object of a server without ETags is refused.

**Test.** `tests/storage/test_maintenance_pages.py`.

A second independent test ended a listing at 1,000 of 2,100 objects with pages for three of its requests. One of them made the service seem unsorted. An empty answer to that question is now an error that is retried.
