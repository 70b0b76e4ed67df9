# A data row became the header of a CSV file, and valid files were refused

## Found

An independent test of the connectors saved a pandas frame with its index and a cell `id`: the rows above that cell were
lost, and the ids came from another column. A line break in a header cell, or a space after a closing quote, refused the
file. Files joined with `cat` gave an input with the id `id`.

## Cause

The header was the physical line with the most non-empty cells, and `csv` allows nothing after a closing quote in strict
mode.

## Fix

Candidates are parsed as rows. An earlier candidate wins if it, or a row before the other, is as wide as that one. If
only the position of the keys differs, the file is refused. Spaces after a closing quote are removed before parsing;
strict mode stays, because it detects unclosed quotes. A row that equals the header is skipped.

An independent test of the clients then found the same with a value such as `music|id|live`, which was split at another
delimiter. An earlier candidate now also wins if that line fits it as a row.

## Cost

One more Python call per line.

## Tests

`tests/sources/test_manifest_layouts.py`
