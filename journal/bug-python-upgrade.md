# A move to Python 3.15 refuses an unchanged script

**Found by** an independent test of the fingerprint. Release a55ee90 has it too.

**Symptom.** A table of Python 3.11 refuses its script under 3.15 with "differs in code", if a stage's function or a local module has an `import` statement.

**Cause.** `describe_syntax` includes the field `is_lazy`, which 3.15 adds to those statements.

**Not fixed.** Ignoring the field would refuse the unchanged scripts of all such tables that 3.15 has written. The refusal needs `on_change="keep"` once.

**Test.** `tests/known_issues/test_python_upgrade.py`.
