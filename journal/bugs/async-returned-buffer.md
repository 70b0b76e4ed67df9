# An async `flat_map` stored the values of another call

**Found by** an independent test of the Python client.

**Symptom.** The stage returned a list of views of a buffer that it reuses. 297 of 400 rows had another input's values.

**Cause.** Each row was copied only when its turn came, and other calls ran while the earlier rows were written.

**Fix.** `copy_reusable_values` copies what the stage can still reach, before the event loop continues.

**Rejected.** Copying each row by itself multiplies a clip that all rows share, or whose windows overlap, by their number.

**Cost.** Such a list's shared arrays and its other objects, such as tensors, are in memory twice for a moment. Fresh numpy arrays are not copied.

**Test.** `tests/end_to_end/test_async_buffers.py` and `tests/executor/test_reusable_values.py`.
