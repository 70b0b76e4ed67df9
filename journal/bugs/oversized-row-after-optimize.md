# After OPTIMIZE, small inputs get the entry of an oversized neighbor

**Found by** an independent test of the connectors. `read_results` on 512 MiB, with one source row of 40 MB: up to nine inputs of 10 bytes got `MemoryBudgetExceeded` too.

**Cause.** Headrace gives such a row its own row group, and OPTIMIZE does not. pyarrow reads a row group only from its start, so the rows behind the large one need its memory.

**Tried,** on a compacted file of 40 rows. The peak includes 160 MiB of imports.

| Reader of one later row | Peak | Why it is not used |
|---|---|---|
| pyarrow, one row per batch, as now | 780 MiB | |
| `deltalake`'s scan with a predicate on `input_id`, which skips pages | 183 MiB | It scans a table and not a file, so each input would load the log and search all files. The footer cannot tell one large row from uniformly large ones, so every large chunk would take that path |

**Not built.** A view of the file in which a page of nulls replaces the skipped pages. The leaves of a struct have different page boundaries, and a large string can be in the dictionary page, which every row needs.

**Open.** `test_small_input_after_an_oversized_row_gets_no_entry` is expected to fail. Those inputs get entries, never wrong rows.
