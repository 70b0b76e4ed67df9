# Entries although no control had reached the stage

**Found by** an independent test of the core, and for workers without the first stage by an audit.

**How it showed.** A model behind a selective filter was down for 10 s in a second job, and all 40 inputs that passed the filter got
entries. So did 200 of 200 inputs when last week's sources had been deleted, and 1,000 when a job with a broken model was submitted again.

**Cause.** Any earlier output marked a stage as proven, also one without rows. Three controls that did not reach the stage then
counted as no evidence to be had, and three failed probes gave every held input an entry. Controls could also not be sent to a
worker without the first stage, so its failures counted after 20 attempts.

**Fix.** A stage is proven only by a success in this run. `ControlSearch` tries up to 4,096 earlier outputs, in groups that double,
until one reaches the stage. Without any, the job stops and names `max_error_rate=1`, as on a new table. With 32 or more held inputs
a proven stage without controls is treated as down. Controls name their worker in `AttemptOptions.hosts`, and the limit of 20 is gone.

**Failed attempt.** Using only the controls that were known to reach the stage left one per check. With 80% random refusals, 10 of 12
simulated jobs then had not ended after 1,200 s, against 400 to 850 s.

**Cost.** A job whose new inputs are all invalid, and none of whose earlier outputs can run again, fails where it recorded entries.
The search repeats up to 4,096 committed inputs.

**Tests.** In `tests/coordinator/test_rounds.py`: `test_job_stops_without_entries_if_no_control_reaches_the_stage`,
`test_outage_behind_a_selective_filter_creates_no_entry_in_a_later_job` and `test_controls_are_routed_to_a_worker_without_the_first_stage`.

**A regression of this fix,** which a second independent test found: before a filter without matches, one input that crashed or hung
failed the job. The supervisor knew of a stage's successes only from the output rows of its fused pool. Each `TaskDone` now has them
by stage. `test_invalid_input_before_a_filter_without_matches_gets_an_entry` in `tests/end_to_end/test_executor_crashes.py` shows it.
