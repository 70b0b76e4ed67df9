# A clip of 43 MiB exceeded a budget of 2 GiB as tensor views

**Found by** an independent test of values.

**Symptom.** `for frame in clip: yield {"frame": frame}` with a torch tensor of 300 frames got `MemoryBudgetExceeded`.

**Cause.** The pickle of a view holds its whole storage, so each row had the size of the clip.

**Fix.** The pickler of rows copies a tensor that is smaller than its storage, at any depth of the row.

**Cost.** In an executor that has imported torch, each object of a row that is no built-in value costs one more Python call.

**Test.** `tests/batch/test_tensor_views.py`.
