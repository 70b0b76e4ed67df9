# The encoding of a manifest decided the coordinator's memory

**Found by** an independent test of the connectors, and a check of public reports.

| Symptom | Cause | Fix |
|---|---|---|
| 70,000 rows that repeat 16 KiB took 2.3 GB, from a file of 206 KB | Blocks were sized by the encoded bytes of their row group | Each value counts as the longest entry of its dictionary, by the estimate that tables already used. Steps of that size are joined by their actual bytes, so one long entry does not shrink all blocks |
| The same with `DELTA_BYTE_ARRAY`, an extension type, or long rows among short ones in a large chunk | No metadata bounds such rows | Steps of 256 rows |
| Row groups of 100 values of 1 MB took 2.1 GiB | Arrow writes them as one page, and each of 8 cursors held it three times | While Arrow holds over 192 MiB, a cursor writes its next blocks to a scratch file and ends |
| Copying a Delta table with 15,000 values of 100 KB took 3,188 MiB | Its scan returned 8,192 rows at a time | It returns 256, which takes 664 MiB |
| Runs of 2,000 values of 300 KB among short rows took 3,961 MiB | A lease has up to 8,192 rows, and is sized by those of the previous one | Reading stops after 16 MiB, and the other inputs are returned as a worker returns its excess |
| A replay read up to 65,536 whole rows for their ids | | It reads them block by block |

Peak RSS of the coordinator in whole jobs, in MiB, one run each:

| Manifest | Before | After |
|---|---|---|
| 70,000 × 16 KiB: dictionary; categorical; `DELTA_BYTE_ARRAY` | 2,329 in the report; not measured | 422; 394; 495 |
| 2,000 × 1 MB in a dictionary | 3,511 | 295 |
| 20 row groups of 100 × 1 MB | 2,642 | 529 |
| 15,000 × 100 KB among 285,000 short rows | not measured | 578 |

**What failed.** Closing cursors without keeping their blocks still took 1,168 MiB, and the job had not ended after 40 s, because four stripes decoded a page again for each block.
Measuring a dictionary of 100 MB takes four copies of it, which left the peak at 1,095 MiB. So rows of 64 KiB and more are decoded singly.
Sending the rest of a lease without rows was not built: its worker would request them singly, largest first, and rewind the reader for each.
Small steps for every file or lease were not built: each takes the GIL, for which the thread waits up to 5 ms beside a busy event loop.

**Cost.** A pass over 2 million rows of ids, URIs and labels takes 0.44 CPU-s instead of 0.26 with row groups of a million rows, and 0.81 instead of 0.33 with 10,000 (best of three on a busy machine).
Copying them from a Delta table takes 2.0 CPU-s instead of 1.35; batches of 64 rows took 7.6.
Scratch space can grow by 2 GiB. A remote manifest reads the dictionary of each further column twice.

**What stays open.** Arrow decodes a page whole. A copied Delta table with values of 1 MB takes 1.2 GB. The dictionaries of ids, and of a remote manifest's URIs, are not measured.

**Tests.** `tests/sources/test_manifest_memory.py`, and the last in `tests/coordinator/test_lease_size.py`.
