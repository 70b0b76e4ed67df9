# Valid but rare responses hung or failed a job

## Found

A review of assumptions about services, and independent tests of the connectors, with mock servers. The symptoms are in
the table.

## Cause

| Symptom | Cause | Fix |
|---|---|---|
| An upload of over 30 s never ended | The read timeout of `obstore` includes the upload | It doubles for a key after each attempt that reached it |
| A response after 35 s gave an entry | A fixed socket timeout | The same, in both HTTP clients |
| A listing looped at an empty page | It continued after the last key | It uses the continuation token |
| `read_delta` failed after 2 s of throttling, and quoted the response | A later listing was taken as proof of no outage | The error's status is classified like any other |
| A 206 with a part of the range was requested for ever | The end of `Content-Range` was ignored | The rest is requested |
| A header of 9,000 bytes gave an entry | aiohttp's default limit | 64 KiB, as in `http.client` |
| A redirect with a space failed, or lost the password | Each client followed redirects in its own way | Both use `resolve_redirect` |
| A response that ended within its headers failed the job | `http.client` takes the end of the stream for their end | A body must have a first byte |
| A chunked shard was refused | Its version needed `Content-Length` | Its ETag, or else a checksum |
| `.csv.gz` with `Content-Encoding: gzip` was refused | It was decompressed twice | Over HTTP the magic number decides |

## Fix

See the table.

## Cost

Each slow request first loses the attempts with shorter timeouts. A chunked shard without an ETag is downloaded for each
check of its version.

## Tests

`tests/storage/test_gateway_responses.py`, `tests/sources/test_shard_ids.py`, `tests/sources/test_manifest_layouts.py`
