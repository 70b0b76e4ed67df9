# `unique_by` kept equal keys of two stored types

**Found by** a check of other engines' public bug reports: an int64 and an equal float64 from 10^10, as pandas writes a column with a missing value, and one time in two units.

**Cause.** Keys were hashed as Arrow's text, which depends on the type. The same held for decimals of two scales and for time zones. Durations of 1 s and 1 ms were taken for equal.

**Fix.** Each kind of value has one text: numbers in positional notation without trailing zeros, times in UTC without trailing zeros, and durations in nanoseconds.

**Cost.** A key that Arrow writes with an exponent, other than an integer below 2^63, is formatted in Python.

**Test.** `test_keys_of_two_types_match_only_if_their_values_are_equal` in `tests/sources/test_unique_keys.py`.
