# A worker could not rewrite what it had written

**Found by** independent tests of the budget and of the table commands. In both cases the job ended with "10 writers exited while rewriting".

**Widening huge rows.** Three `uint8` rows of 60 MiB had to become `float64` on a worker of 1 GiB. A column of huge rows was copied as pages only if its type stayed, and Arrow
decodes a row whole. `StoredColumn` now converts each page's values and keeps its levels.
The first version read only version 1 pages. A second independent test found that Arrow writes version 2 pages for a huge row of floats with a null or an empty list.
The second version handled only columns of lists, so a worker of 512 MiB wrote 8 MiB of `uint8` inside a dict and could not widen it. Now all Parquet columns of such a field are
copied, and a dictionary is converted in place of the pages that refer to it.
A key that the dict had gained since sent the row through Arrow too, because its new column needs levels. A copy now omits such keys, as the original file does.
So did a key's first value after `None`, and any decimal type, because one Parquet column that could not be converted disqualified its whole field. The choice is now made for each
Parquet column: Arrow decodes only those that get a first value, which have levels and no values. Pages of decimals are converted like those of other numbers.

**Merging a dict that has gained a key.** In an independent test, `compact --address` failed on 512 MiB once a dict with a row of 64 MiB had gained a key. A merged file has one
schema, so it cannot omit that key. `AddedColumn` derives its levels page by page from another column of the same struct: it drops those that continue a list within the struct, and limits
the others to the struct's. That compaction now takes 0.7 s on the same worker (one run).

**Sparse columns.** `compact` merged 157 files of a struct with 600 sparse keys, 17 MB in all, into one file with 413 row groups of 602 columns. A copy holds both footers.
Compaction now also ends a group at an estimated 32,768 column chunks. On that table, on a shared machine and one run each:

| | Merged files | Peak of `compact` | Peak of a `delete` afterwards |
|---|---|---|---|
| Before | 1 | 417 MB | 676 MB |
| After | 12 | 225 MB in its largest process | 216 MB |

A file that an earlier release has merged still needs the memory. `headrace delete` without `--address` has no budget.

**Cost.** Tables with hundreds of columns keep more files.

**Tests.** `tests/table/test_rewrite_memory.py`.
