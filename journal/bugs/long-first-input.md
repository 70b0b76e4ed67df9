# The progress deadline stopped a first job whose long input was healthy

**Found by** an independent test of the failure policy, with an input of 690 s that yields a row every second.

| How it showed | Cause | Fix |
|---|---|---|
| After 40 invalid inputs, the job failed at 601 s if a fused `filter` or `flat_map_groups` emitted only at the input's end | A running attempt was awaited only while rows left an executor | Rows between fused stages count too |
| Outages of 8 s at the start and at 640 s failed the job | Without canaries the circuit stays open during the probe. Its failure stopped the job before the next check could see that it was at another row | Such a stage is not down until that check |
| With that fix, the same job failed for 20 restarts | A worker also restarts attempts during an outage | Like failures, restarts do not count against an input while a circuit is open |

**Cost.** A first job whose probes fail at varying rows stops only after 20 failures of one input, as it did if its attempts were short.

**Tests.** `test_first_job_awaits_an_input_whose_rows_stay_between_fused_stages` and `test_two_short_outages_do_not_stop_a_first_job_with_a_long_input`

**Open.** If an executor's first call has failed, a second process computes its next valid input again, and no row is emitted meanwhile (`tests/known_issues/test_first_call_check.py`).
Ending that check at the first row was not built: it would miss a stage whose first call fails after some rows in every process, and valid inputs would get entries.

**Open.** The second outage can still stop the job. With the deadline lowered to 30 s, a real job failed at that outage after all three changes, probably because the worker restarted the long probe, which reports no row.
`test_restart_of_a_long_probe_does_not_stop_a_first_job` scripts that. The last change was not run with the real deadline.
