# WebDataset ids dropped the query and kept the password

## Found

An independent test of derived outputs read `download?shard=a` and then `download?shard=b` into one table: the second
replaced the first. After a change of the URL's password, every sample was stored twice.

## Cause

The id was the URL without its query.

## Fix

`build_shard_id` removes the userinfo and the parameters that are known to authorize a request, and keeps all others. A
value that may be a secret is dropped if the path names a tar file, and is otherwise replaced by its digest.

No rule on the URL alone keeps existing tables intact: a single shard with a constant query had the right outcome under
its old id. So for a URL with userinfo or a kept query, the coordinator reads the table's index, and keeps an old id if
it differs only in its userinfo, or if it has the shard's version. Equal ETags were rejected as a general proof that two
queries name one shard, since nginx derives them from size and time.

If a shard with an old id and a kept query is rewritten, it cannot be told from another shard. It gets new ids, and the
old rows remain, which loses nothing.

## Cost

One pass over the table's index per job that has such URLs.

## Tests

`tests/sources/test_shard_ids.py`
