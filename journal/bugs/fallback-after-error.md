# A filter that recovers after its first error does not finish

**Found by** an independent test of the clients. It was a regression of [bug-filter-state.md](filter-state.md).

**Symptom.** The first call of a `filter` or `flat_map` class switched its instance to a fallback service, and raised. The job committed 286 of 300 inputs, and held the rest.

**Cause.** Each repetition goes to a new instance, whose first call fails again.

**Failed attempt.** After a new instance had failed too, the used one got the call. That finished, but four kinds of deduplicating filter then lost a row that had failed twice. Both stages
change themselves in a failed call and then answer differently, and only one of the answers is right.

**Rejected.** Giving a failed new instance another input: two inputs with one key can then each lose it to the other's failed call.

**Fix.** Under the [rule for processes](../stage-state.md), a used process may keep a filter's row, which loses nothing. Any other stage whose first call fails in every process fails the job with a message that says so.

**Test.** The two tests with `FallbackStage` in `tests/end_to_end/test_stage_state.py`.
