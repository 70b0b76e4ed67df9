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

**Regressions,** found by an independent test of the clients. A Series of sorted ids was restored by its index, but an array beside it was not, so 90 of 2,000 rows had
another input's value. Columns without an index now follow the ids. And a renamed width was refused as a reordered height: a new column that equals any input column is now accepted.

**Large batches** were not probed at all, since their copies could pass the budget. Their first 8 rows now are, and only the columns that the stage can overwrite are copied.
A batch is also probed if it has twice the rows of any probed one, because a stage may sort only above some size.

**Cost.** Each executor makes one more call for its first two or three batches whose results differ between rows, and for the 8th, the 64th and so on,
and for each doubling. A compiled model sees one more shape. Side effects repeat for those rows.

**Limit.** A reordering passes if only other batches trigger it, or only more rows than 5% of the budget holds. So does one whose two rows, or whose objects and reused
buffers, exceed that share. [Probing every batch](undetected-changes.md) nearly doubles a job's time.

No cheaper check exists. One call on a batch cannot show a reordering, because some row-wise function gives exactly that result, so each checked batch needs a second call.
For rows too large to hold twice, the stored result would have to be dropped and computed again after the probe. A stage that marks the rows which it has seen would then store wrong values, where it is right today.

**The order is a contract, and the probe is frozen.** A stage maps n rows to n results. It need not return a hidden id, and could return one unsorted beside sorted values, so only computing each row alone proves the
order. The probe stays because it catches the realistic mistake, an unconditional sort; deleting it, the runner-up, makes that silent. The matching of renamed text and numbers is deleted: the cases about order passed
even without any comparison of columns. Once one executor of a worker has passed its first probes, only the first executor of the stage goes on probing. Probing only in that one from the start would let
the others commit sorted rows while it is still loading its model.

**Test.** `test_order_probe.py`, `test_batch_call.py` and `test_row_order.py` in `tests/executor`, and three tests in `tests/end_to_end/test_stage_values.py`.
