# Parts before an invalid row delayed its entry

**Found by** the [measurements of canaries](../long-canaries.md#measured): the tail of a model's `ValueError` rose from 19 to 35 s.

**Cause.** A failure cancels the running parts before the invalid one, so later attempts store them. Each such part cleared the input's counted failures. One trace had six attempts at the same row.

**Fix.** Exceptions at the row of the latest one stay counted after a stored part, unless the next failure is at another row. A stored part is not run again, so a row that fails again has not been passed.

| The same job, on a loaded machine | ab58ba4 | Before | After |
|---|---|---|---|
| Tail, s | 24 to 25 in five runs | 31, 32, 40 | 22, 23, 23, 26 |

**Cost.** Rows are compared by a checksum, so equal rows of one input count as one, as they do without parts. Crashes and timeouts are still cleared.

**Test.** `test_parts_before_a_failing_row_do_not_delay_its_entry` in `tests/coordinator/test_long_inputs.py`.
