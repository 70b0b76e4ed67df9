# Signatures and passwords of URLs reached the error table, logs and the dashboard

## Found

An independent security test used URLs with a raw space or quote, or with `/` in the password. A test of the dashboard
found that redaction also altered ids that are no URLs, and dropped text after any `?` on a line with a URL.

## Cause

A URL was searched as free text, which ended at a space or a quote, even in a field that is one URI.

## Fix

`redact_uri` parses such a field. In free text, a password may have any character, a query starts only at a `?` that
touches a URL or precedes `name=`, and it continues after a space if another parameter follows. A query without a host,
as `urllib3` prints it, loses its credentials too. Only the part of an id from `://`, `?` or `#` on has parameters.

An independent test of this fix found that a subprocess's stderr was truncated to 2,000 characters first, which left the
end of a longer URL unrecognized. Its last 64 KiB are now redacted before that truncation.

## Cost

One more regular expression for texts with a `?`.

## Tests

`tests/storage/test_redaction.py`
