# One value that could not be unpickled failed the job

**Found by** an independent stress test.

**Symptom.** The last stage returned a proxy with `__getattr__` for one input. Every worker was excluded with "stage 'write' raised KeyError".

**Cause.** Unpickling runs the user's code, but `decode_records` converted only five exception types to the error that fails one input.

**Fix.** It converts all, except those that concern the worker or the program: `ImportError`, `MemoryError` and Headrace's own.

**Cost.** None.

**Test.** `test_value_that_cannot_be_unpickled_fails_only_its_input` in `tests/end_to_end/test_stage_values.py`.
