# `..` behind a symbolic link read another file

## Found

An independent test of the clients read `current/all`, with `current -> v2/lists` and the row `../clips/a`. The job
stored the bytes of `clips/a`, where `open` gives `v2/clips/a`.

## Cause

`..` was removed as text.

## Fix

`normalize_path` resolves the path up to its last `..`. It keeps the textual result if that is the same directory, or if
the other does not exist, so that ids that were right do not change. The manifest's fingerprint includes its real
directory, because the same rows name other files once the link has another target.

The first fix compared only the two parents. A second independent test showed that this changed right ids where `lists`
and `clips` are sibling links, and that a wildcard in a directory name counted as a missing directory.

## Cost

Three `realpath` calls for each local directory with `..`, per block of the manifest.

## Tests

`test_parent_of_a_link_is_that_of_its_target` in `tests/sources/test_manifest_layouts.py`
