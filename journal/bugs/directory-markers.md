# Directory markers became inputs, and hid the files below them

## Found

An independent test of the connectors read an Azure directory that had an `hdi_isfolder` blob: the job succeeded with
the marker as its only input. A review found that a key `week1/` with content got an error entry.

## Cause

Any object at the pattern was a file, and only empty objects were checked for being markers.

## Fix

An empty object is a directory if Azure marks it so, or if objects exist below it. An object with content is looked up
if the next listed key is below it.

## Cost

One more request per empty object, and two on Azure.

## Tests

`tests/sources/test_manifest_layouts.py`, `test_directory_marker_with_content_is_no_file`
