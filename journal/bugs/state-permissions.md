# Two tests failed at random

**Found by** a run of the whole test suite.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A file of a local `--state` had mode 644 | It was restricted only after its write. Its directory was private | It is created with mode 600 | `tests/coordinator/test_state_permissions.py` |
| An unchanged script with `str(time.time())` was refused. The test failed in about 1% of its runs, and an independent test saw 1,519 of 2,000 such texts rejected | A Unix time with no, two, four or seven decimals was parsed as a date | It is tried as a Unix time first | `test_unix_start_time_with_the_form_of_a_date_is_a_process_value` |

**Cost.** None was measured.
