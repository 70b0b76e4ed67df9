# A sorted batch gave its results to other rows

**Found by** two independent tests of the Python client.

**Symptom.** A stage returned a pandas Series that it had sorted, and 389 of 400 rows got another row's score. Another sorted batches of four
rows and returned only computed columns: 130 of 600 rows went to another input. Both jobs succeeded.

**Cause.** A Series was converted by position. And the check of the order looked only for returned copies of input columns.

**Fix.** `executor/order_probe.py` calls the stage again with the batch rotated by one row. A column is reordered if the same values come back
for other rows, and copies of one row get one value, repeatedly. The second condition accepts positions, ranks and rounding that
depends on the position; the repetition accepts random labels. The real call comes first, so a stage's state cannot change the stored result.

**Wrong guesses.** Always following a Series' index corrupts `names.loc[batch["label"]]` whenever the labels happen to be a permutation, and a
sort that was undone by position. So the same probe decides between index and position. Reversing the batch misses a stage that reverses it.

**Cost.** Each executor makes one more call for its first two or three batches whose results differ between rows, and for the 8th, the 64th and so on.
Side effects repeat for those rows.

**Limit.** A batch above 5% of the budget is not probed, and a reordering that only other batches trigger passes.

**Test.** `tests/executor/test_order_probe.py`, and two tests in `tests/end_to_end/test_stage_values.py`.
