# Exports that their readers could not open, and a misleading error of the Lance writer

**Found by** an independent test of public bug reports and specifications, and one of the operator's tools.

| What happened | Cause | Fix |
|---|---|---|
| PyIceberg could not read an export to `az://` | The metadata had a scheme that Iceberg's readers lack | It has `abfss://` with the account. An earlier export counts as moved, so no file is copied |
| `box.area` beside a struct `box` gave a traceback after all copies | Iceberg's full names must be distinct, and nothing checked the schema | PyIceberg builds the metadata before the target is claimed |
| `decode()` raised for each sample with a binary column `id` | A member's extension selects the decoder | A value that this decoder would reject becomes `COLUMN.bin` |
| Columns that start with `__` stayed undecoded | The reader takes them for its own | The first underscore is escaped |
| A full Lance target was reported as an unreadable file of the table | Lance's `OSError` has no `errno`, like Arrow's for a corrupt page | The writer's errors are translated apart from the reader's |

Renaming or refusing every column with a decoder's name was rejected: `cls`, `json` and `txt` of `read_webdataset` are bytes that are meant for those decoders.
Members for `npy`, `npz`, `pth` and `ten` are judged by their signature, a pickle by its opcodes, and `cbor` is not checked.

A first version selected the values with `if_else` and a null scalar, which returns other memory for a slice of bytes before pyarrow 24. An independent test found wrong members with versions 21 to 23.
It now uses `take`, and the two other such calls on strings, for empty CSV cells and the ids of a watched source, use an array of nulls. No wrong row was seen there. The test with 10,000 captions can fail only with those versions.

**Cost.** Each value of such a column is parsed once in Python. A WebDataset export of an earlier release is copied again if it has such a column.

**Test.** `tests/export/test_readers.py`.
