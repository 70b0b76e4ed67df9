# A row with a random value took 201 attempts

**Found by** an independent test of the failure policy. The release a55ee90 took 3 attempts.

**How it showed.** An invalid row had a random value, and valid rows had the same error now and then. Its entry took 201 or 202 attempts
in `map`, an async `map` and `map_batches`.

**Cause.** Once a retry in place has helped, failures are compared by `row_key`, a checksum that the random value changes in each attempt.
The policy used `row_index` only in its second condition, and only `map_batches` reported it.

**Fix.** A failure gets the `row_key` of the first counted failure at its `row_index`, so such a row needs the same evidence as one
without a random value. The key 0 is never passed on, because it names no row. Row-wise and async stages report the index too.

| Three inputs of 100 rows, 5% of the calls fail | Before | After |
|---|---|---|
| `map` in its own executor | 202 attempts, 14 s | 4 attempts, 0.5 s |
| Async `map` | 202, 18 s | 4, 0.5 s |
| `map_batches` | 201, 43 s | 8 or 9, 0.8 s |

**Limit.** A row has an index only if one executor has produced all rows of its input, or an async `map` has passed them on.

**Tests.** `test_invalid_row_with_a_random_value_and_a_transient_error_takes_few_attempts` in `tests/end_to_end/test_moving_failures.py`
and `tests/coordinator/test_row_identity.py`.
