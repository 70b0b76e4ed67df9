# `unique_by` no longer matched a typed key with its text

**Found by** an independent test of [the fix for two stored types](unique-key-types.md): `1.50` in Parquet and in CSV gave two inputs, as did times and floats with an exponent.

**Cause.** Only typed values were normalized.

**Fix.** Each fragment records the types of its keys. Text that spells a value of a type that the column has in any fragment gets that value's encoding.
Normalizing all text would merge the versions `1.1` and `1.10`. Text beside durations of two units is refused.

**Cost.** Up to two regular expressions for each type run on the text keys of a manifest with mixed types.

**Tests.** `test_typed_key_equals_its_text_in_another_file` and the two after it in `tests/sources/test_unique_keys.py`.

**What failed.** The first version took the type from a column that had only nulls or NaN, so `1.10` was left out as a duplicate of `1.1`, and a zero date failed the job.
Now only a value establishes a type, and text that is no valid time stays text. The last two tests of that file cover both.
