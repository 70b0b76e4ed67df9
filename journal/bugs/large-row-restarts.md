# Transient errors restart an input with large rows

**Found by** an independent test of earlier leads. It is open, and gives no wrong row.

**How it showed.** A `flat_map` without `split=` yielded 250 frames of 60 MiB on workers of 768 MiB, and the next `map` raised `ConnectionError` in 2% of its calls. After 150 s and 39 starts, the input had no commit.
With frames of 30 MiB it took 27 s and 4 starts.

**Cause.** A stage may modify its row, so a call is repeated only from a copy. `RetryingFunction` takes none above `max_copy_bytes`, which is 1/16 of the budget. Each error then restarts the input, and an attempt passes with a probability of 0.6%.

**No fix was attempted.** A larger copy would take the memory that the stage needs. A retried attempt could write the copy to scratch instead, which costs one write of each large row and needs a share of `--scratch-limit`.

**Workaround.** Pass `split=`, so that a restart keeps the finished parts, or raise `--memory`.

**Test.** `test_transient_error_at_a_large_row_does_not_restart_its_input_again` in `tests/known_issues/test_ordered_restarts.py` is expected to fail.
