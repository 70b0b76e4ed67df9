# A signed URL was stored whole as its input's id

**Found by** a review of the documents, which admitted it. Both tables held the signature, and a manifest that was signed again
stored every input twice.

**Cause.** The default id was the URI.

**Fix.** `remove_credentials` drops the password, and the parameters of a signing scheme if its identifying parameters are present.
The user name stays, and a bare `token=` or `sig=` becomes a digest, because those can select the object. The rule for shards was
not reused: it sorts the query and drops `versionId`, which would change valid ids and merge two versions of an object.

`UrlIds` keeps any id with credentials that the table already has for the same object, so earlier tables resume, also with new
signatures. Those ids go to a temporary SQLite database, since a million of them take hundreds of MB. A flag per table was rejected:
such a table would go on storing new signatures. Versions still cover the whole URL, so the stored ones stay valid.

The client cannot read the table, so the coordinator also converts the ids of `from_items`, and appends the new id to the pickle.

An independent test of the clients found two faults in this fix. Of two signatures in one manifest the first, expired one was fetched;
now the last is. `delete` missed an id of an earlier release under a new signature; it now searches the index, as does `read_outputs`.

A second independent test lost rows in a table with several signed ids for segments of one object: a repeated `delete` removed the others, and
a new signature replaced the first. Another signature now stands for a stored id only if the table has just one for that object, counting deleted ones.

**Cost.** One pass over the ids of a million presigned URLs takes 5.7 s, against 0.04 s without a query and 0.13 s with a plain one (one run
each). Such a job also reads the table's index once. Two different rows with separately signed URLs of one object now need `id_column`.

**Tests.** `tests/sources/test_url_ids.py`. Tables that a55ee90 wrote from a manifest and from items were also resumed by hand.
