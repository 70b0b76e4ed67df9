# Valid columns and lists of images failed their inputs

**Found by** two independent tests of values.

**Symptom.** A Polars `Categorical` or `Enum`, a chunked Arrow column of lists with a null, and a pandas column of objects with NaN gave entries
or failed the job. A list of PIL images reached `map_batches` as an array whenever the images had one size.

**Cause.** Arrow cannot decode a dictionary of string views. `pa.array` iterated the chunked column. Only `pd.NA` and `pd.NaT` counted as
nulls. And `np.asarray` converts any object with an array interface.

**Fix.** Each kind has its conversion in `batch/foreign.py`. A list is stacked only if all its leaves are numbers, arrays or tensors.

That first left a list of pandas Index objects or Arrow arrays unstacked, as an independent test of the clients noticed. They count as arrays again. Images stay objects, as
the manual always said: their form depended on their sizes, and a palette image became its indexes.

**Cost.** NaN in a pandas column of dtype `object` is now a null, as pandas defines it. A `window` over PIL images holds the images.

**Test.** `tests/batch/test_foreign.py`.
