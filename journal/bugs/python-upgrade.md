# A move to Python 3.15 refuses an unchanged script

**Found by** an independent test of the fingerprint. Release a55ee90 has it too.

**Symptom.** A table of Python 3.11 refuses its script under 3.15 with "differs in code", if a stage's function or a local module has an `import` statement.

**Cause.** `describe_syntax` includes the field `is_lazy`, which 3.15 adds to those statements.

**Fix.** Ignoring the field in the stored digests would refuse the unchanged scripts of all such tables that 3.15 has written, so the bug stayed open at first.
The digests of [the whole state](../fingerprint-without-exemptions.md) omit it, and decide once a table has them.

**Test.** `test_import_has_one_digest_in_every_version_of_python` in `tests/pipeline/test_fingerprint_state.py`.
