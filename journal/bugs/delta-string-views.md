# `read_delta` failed for small tables with pyarrow 21 to 23

**Found by** an independent test of the inputs: "Extracting byte ranges not supported for type string_view". No release has the bug.

**Cause.** The scan's batches were [grouped by size](manifest-blocks.md) before their cast, and `RecordBatch.nbytes` supports views only from pyarrow 24 on.

**Fix.** Each batch is cast first. `get_total_buffer_size` would count the whole parent of each slice that other callers pass to `group_batches`.

**Cost.** Copying 2 million rows takes 1.31 CPU-s instead of 1.23 (best of three on a busy machine).

**Test.** `test_string_views_of_a_delta_scan_are_cast_before_their_size_is_read`. The tests of Delta sources and selections were also run with pyarrow 21.
