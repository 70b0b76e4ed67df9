# One key with `//` stopped the listing of a Google Cloud or Azure bucket

## Found

A review of the journal, which admitted it in `fetching.md`. The job failed at every start, with the key in its message.

## Cause

`obstore` discards a page that has such a key. An empty object with such a key also failed the check for directory
markers, on S3 too if it had a `..` segment.

## Fix

The listing continues with Headrace's own requests, as on S3, and the input gets its error entry when it is read. That
works for an Azure account key or SAS token, and for public buckets.

It stays open for OAuth tokens, which `obstore` does not expose. An attempt to isolate the key with ever smaller pages
failed: its Google client replaces the query of the base URL, so `max-keys` cannot be set.

## Cost

On Azure, the keys before the first such key are listed twice.

## Tests

`tests/storage/test_irregular_keys.py`, with Azurite and an account key, and a mock of Google Cloud
