# A worker that broke during a job was never excluded

**Found by** an independent test of the core.

**How it showed.** One worker ran all stages, and its model began to raise, for all rows or for a third of them. A healthy worker ran only the
model. After 170 s, 6 or 66 of 120 inputs were committed, against all in 16 s without the fault.

**Cause.** With an open circuit, checks ran only on lease holders, so none reached the healthy worker. Any successful call also cleared a
worker's failed checks, although its controls kept failing at other rows.

**Fix.** Those checks choose among all workers of the stage. Four failed checks also exclude a worker if a control has passed elsewhere between
each two, whatever its other calls do. Failures on a worker do not count from a failed check until a control passes there.

With only that change, a worker whose decoder was broken too gave 16 valid inputs entries, as the same test had once seen before. Its controls
failed in the decoder, so the model's successful calls stood in for them. Such controls now run again, with the earlier stages on other workers.

**Cost.** After an outage, failures on a worker count only once it has been checked again. Controls whose sources are gone run twice.

**Tests.** `test_controls_bypass_an_earlier_stage_that_is_broken_on_the_checked_worker` and
`test_broken_lease_holder_is_compared_with_a_worker_without_the_first_stage` in `tests/coordinator/test_rounds.py`.
