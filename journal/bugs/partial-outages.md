# An outage that refuses only some inputs gives them entries (open)

**Found by** independent tests of the failure policy.

**How it shows.** A quota refuses only long inputs, or a call fails that no control makes. Controls pass, so the failures count.

**Why no fix is possible.** One stage raised at row 10 of one input, either for a limited time or always. Until that time has passed, the two are the same program:
the same row, exception, line and controls. A policy that gives the invalid input its entry after some time also gives one to the valid input in any longer outage.
Only that time can be chosen, and each job with an invalid input pays it.

**Attempt.** A patched copy treated every exception as temporary, and let the deciding attempt wait 65 s instead of 5. Job durations, one run each, with nine inputs on one worker:

| Row 10 raises | Current | Patched |
|---|---|---|
| `RuntimeError` for 10 s | entry, 1.1 s | output, 16.3 s |
| `RuntimeError` always | entry, 0.3 s | entry, 15.7 s |
| `ConnectionError` for 60 s | entry, 20.5 s | output, 60.8 s |
| `ConnectionError` always | entry, 21.0 s | entry, 81.1 s |

It was rejected. Invalid inputs are the ordinary case, a wait in place idles its executor (`bugs/retry-waits.md`), and a longer outage still gives an entry, which `retry-errors` repairs.

**Tests.** `test_quota_that_refuses_only_a_long_input_for_a_minute_creates_no_entry` and `test_short_outage_of_a_call_that_all_controls_skip_creates_no_entry` in
`tests/known_issues/test_policy_failures.py`, expected to fail.
