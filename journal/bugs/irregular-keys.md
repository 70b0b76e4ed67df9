# One key with `//` stopped the listing of a Google Cloud or Azure bucket

## Found

A review of the journal, which admitted it in `fetching.md`. The job failed at every start, with the key in its message.

## Cause

`obstore` discards a page that has such a key. An empty object with such a key also failed the check for directory
markers, on S3 too if it had a `..` segment.

## Fix

The listing continues with Headrace's own requests, as on S3, and the input gets its error entry when it is read. That
works for an Azure account key or SAS token, and for public buckets.

`obstore` does not expose its OAuth tokens. An attempt to isolate the key with ever smaller pages
failed: its Google client replaces the query of the base URL, so `max-keys` cannot be set. So a second client sends one listing
to a loopback port of the same process, which reads the header. That covers each of `obstore`'s sources of credentials without a second
implementation of them. It is not done if `HTTP_PROXY` would receive that request.

## Cost

On Azure, the keys before the first such key are listed twice. With OAuth, each page from that key on needs a new token.

## Tests

`tests/storage/test_irregular_keys.py`, with Azurite and an account key, and mocks with an Azure token and a Google service account
