# Rows of joined manifests and samples of shards vanished

**Found by** an independent test of the connectors. All jobs succeeded, and `verify` passed.

| Symptom | Cause | Fix |
|---|---|---|
| `cat week1.csv week2.csv` lost a short first file with fewer columns | Every line above the widest header was a title | Refused: a line above that names a key and has rows, or an adjacent line as full as the header (as after `sort`), or three adjacent lines with several values |
| A repeated header in another order swapped the following values. In another case, or with spaces, it became an input | Only an exact repetition was a header | Names are compared as the key columns are. Other columns or another order are refused |
| A quoted TSV value with tabs and line breaks was split into inputs | Such a value made the reader drop quoting for the whole file | Quoting is dropped only if the quoted reading has an error. Otherwise the file is refused |
| A byte-order mark within a joined URI list gave an error entry, and refused JSON Lines | Only the first was removed | It is removed from each line |
| A tar directory with a size hid the following samples | The reader skipped that size, although no data follows | It skips nothing. A regular member with a directory's name and a size is refused, because readers disagree on it |
| One member name that was not UTF-8 failed the job | Strict decoding | Such bytes are escaped |

Stored shard indexes now have a scan version. Their offsets cannot show whether a sample is hidden: the gap equals that of a pax header, and one after the last sample leaves no trace.

**What failed.** Refusing any row below a line that names a key refused the title `URI` above a wider subtitle. Taking any row with two column names for a header refused
`a,id,text` under `id,language,type,text`. Now its key cell must be a name, or it must have most names or both keys.

**Cost.** Each shard is indexed once more after the upgrade. An unquoted TSV file is refused if one value starts with a quote, a later one ends with one, and the whole file is also valid with quoting.
A title with as many separators as the header needs an empty row below it. One or two narrower rows without a header remain titles.

**Tests.** `test_manifest_layouts.py`, `test_text_values.py`, `test_webdataset.py` and `test_shard_scans.py` in `tests/sources/`.
