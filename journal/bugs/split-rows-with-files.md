# Many rows of `split=` with one file exceeded the budget

**Found by** an independent test of the core. 60,000 rows that referred to a file of 240 kB held 523 MiB, and the input got `MemoryBudgetExceeded`.

**Cause.** The rows of one call of `split` were limited by their encoded size, but were kept as objects. Each had its own copy of the file, with a buffer.

**Fix.** They are kept encoded, and decoded one at a time when they are queued or run.

**Cost.** Each row is encoded and decoded once more. Not measured.

**Test.** `test_split_rows_that_refer_to_one_file_hold_no_open_files` in `tests/end_to_end/test_split.py`.
