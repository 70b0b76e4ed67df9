# Null vectors exhausted the memory of a Lance export

**Found by** an independent test of the operator's tools.

**How it showed.** The export of a compacted table whose embedding is `None` in most rows failed with `MemoryBudgetExceeded` on the worker that had written it.

**Cause.** Batches were sized by their stored bytes, and each null then became a whole vector.

**Fix.** A batch is converted in slices of at most its own size, or 4 MiB, after that cast. Batches without nulls stay whole.

**Cost.** None measured. Lance still stores each null as a vector.

**Test.** `test_null_vectors_are_converted_in_slices_of_bounded_size` in `tests/export/test_copying.py`.
