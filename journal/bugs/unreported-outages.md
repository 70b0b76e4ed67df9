# Outages that the status missed or misdated, and cut tracebacks

**Found by** an independent test of the dashboard. [bug-false-status.md](false-status.md) has its other finds.

| Statement | Cause | Fix | Test |
|---|---|---|---|
| "running" while a service refused every call | An executor that waits to repeat a call looked idle | Its status cell names the stage, and heartbeats count that time | `test_stage_that_only_backs_off_is_reported` |
| "running" for 30 s while the output store hung | A writer counts as stalled only then | An upload is reported after 5 s and four times the recent ones, if the writer uses no CPU | `test_upload_is_overdue_if_earlier_ones_were_far_shorter` |
| An outage "lasted" less than it did | It was dated from its detection | It is dated from its first evidence | `test_calls_that_hang_are_one_incident` |
| "fails for every input" with 2% invalid inputs | Before the first commit there is no control, so the circuit opens | No event is recorded while calls succeed | `tests/coordinator/test_circuit_reports.py` |
| A traceback without frames or type | Only its end was kept | Its middle is cut, with a mark | `tests/end_to_end/test_long_messages.py` |
| One cause counted as 55 | The message had the id without its query | That form is replaced too | `test_message_with_an_id_that_has_lost_its_query_has_one_cause` |

The dashboard also says where to find the exact form of a redacted id, which has no test.

**Rejected.** A shorter limit for a stalled writer would also move its inputs to other workers.

**Cost.** Two more numbers in heartbeats.
