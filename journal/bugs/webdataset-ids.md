# WebDataset ids dropped the query and kept the password

## Found

An independent test of derived outputs read `download?shard=a` and then `download?shard=b` into one table: the second
replaced the first. After a change of the URL's password, every sample was stored twice.

## Cause

The id was the URL without its query.

## Fix

`build_shard_id` removes the userinfo and the parameters that are known to authorize a request, and keeps all others. Those
that may be secrets are replaced by one digest. If the table has an id that differs only in that digest and has the
shard's version, the shard keeps it. For such URLs the version includes a digest of the first MiB and of the tar index.

The first fix dropped such a value if the path named a tar file, and stored it if its name ended in `id`. An independent
test of the clients showed both to be wrong: `export.tar?dataset=clips-2027-week-2` replaced week 1, and `?sessionid=`
was stored and duplicated every sample. It also found that `verify` and `debug` did not look ids up in the table.

No rule on the URL alone keeps existing tables intact: a single shard with a constant query had the right outcome under
its old id. So for a URL with userinfo or a kept query, the coordinator reads the table's index, and keeps an old id if
it differs only in its userinfo, or if it has the shard's version. Equal ETags were rejected as a general proof that two
queries name one shard, since nginx derives them from size and time.

If a shard with an old id and a kept query is rewritten, it cannot be told from another shard. It first got new ids, and the
old rows remained. An independent test showed that for `?inline` and `?download_token=`, which the earlier releases replaced correctly.
Now the job is refused if a shard has keys of an id without a query in another version, and no listed shard keeps those samples.
Deleting them once moves the shard to an id with its query.

A shard gets new ids, and the old rows remain, if its content and an unknown credential change together,
unless its name (`md5`, `hm`, `mac`, `st`) and an expiry time beside it show it to be a signature. Dropping any single
opaque parameter beside an expiry time, any session id and any Unix time lost rows in an independent test of that rule:
`export.tar?dataset=...&expires=...`, `?session_id=` and `?time=` select shards. They are now part of the digest.

An old id has no content digest, so a shard of the same size under another query inherited it and was skipped if the server sent no validator.
And of several shards with different keys that shared one old id, only the first kept it, which stored the others twice. Inheritance now goes by key.
Without a validator it needs more evidence: the table's last manifest had the same fingerprint, which covers the whole URLs, or the job lists several shards of
that path whose first keys differ. Otherwise the job is refused, as it is if two shards fit the same keys. Refusing every such job was rejected, because unchanged
pipelines must resume; those of all three releases did. A shard with opaque parameters and no validator is now digested whole.
A parameter without a value (`export.tar?train`) and unknown tokens (`?file_token=`) were dropped, and are now part of the digest.

Open: a shard inherits an old id if it also has the same validator, or if that id has no version. `?token=` of a tar file counts as a credential even if it selects the shard.
A shard that is rewritten while an opaque or a short parameter changes keeps its old rows too.

These cannot be decided. Take `a.tar?x=A` with one content, and later `a.tar?x=B` with another. On one server `x` is a signature
and the shard was rewritten. On a second, `x` is an expiring link to one of two shards. Both answer 403 to the old URL and to one without `x`, so no
request tells them apart, yet the old rows must go on the first and stay on the second. Keeping them is the choice that loses nothing.
Requesting the old URL, where the id has all of it, would not help `?v=2` either: a versioned URL goes on serving the old content.
A list without validators that an earlier release stored is refused once it grows, because only the fingerprint of the whole list has the old queries.
An id of an earlier release has neither its query nor a digest, so the same holds for two shards with equal keys, sizes and validators.

## Cost

One pass over the table's index per job that has such URLs, or two if it has ids to inherit. Each job downloads a shard with opaque parameters and no validator once more.

## The redesign: record the URL, and refuse what is open

Since the open cases cannot be decided, the engine no longer tries. The rules for ids stay, but only to keep credentials out of them.
`_headrace/shards.json` has digests of each shard's parameters and of its whole content, and `shard_registry.py` compares those.

| Option | Verdict |
|---|---|
| Require `id_parameters` for every URL with a query | Sound, but it refuses `?download=true` in a job that is never repeated |
| Put every parameter but a cloud's signature into the id, and keep no record | One digest of several opaque parameters cannot be reduced to the one that the user names later. It also changes stored ids |
| Keep the ids, and put the content's digest into the version | The table cannot tell that `?token=` has changed, so week 2 still replaces week 1 |
| A record per shard, with a digest per parameter (chosen) | Ids are only labels, and `id_parameters` applies to shards that were stored without it |

The first design refused any new URL at a known path. But if the new shard has none of the stored keys, both answers give the same rows, since
a sample that leaves its shard keeps its outcome anyway. So only a shared key is refused, and a weekly `?shard=N` with unique keys needs no option.

An id of an earlier release has no record. Taking it over for equal keys, size and ETag was the guess that lost rows, because nginx derives an ETag from size
and time. It is now taken over if it shows the whole query, if `id_parameters` says so, or if the listed shards reproduce the fingerprint of the table's last
manifest, which covers the URLs. `released_shards.py` computes that fingerprint as each earlier format did. It covers the bytes of a Parquet file, so
another release of pyarrow may give the refusal instead. Tables that each of the four releases wrote from five kinds of URL, with and without a validator,
finished or stopped after three samples, resumed with no sample stored twice (20 combinations, run by hand).

Wrong guess: that an id is fully explained once one shard has taken it over. Earlier releases gave one id to all queries, so week 1 would have been stored again
after week 2 took the id. An id with further samples therefore stays without a URL too.

The code did not shrink, as had been expected: the inheritance went, but the records and the proof for earlier tables are larger. The digest is computed in the pass that reads
the headers, so it costs a download only for shards with large members. `id_parameters` does not save it: an ETag applies to one URL.

## Tests

`tests/sources/test_shard_ids.py`, `tests/sources/test_shard_registry.py`
