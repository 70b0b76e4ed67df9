# A job succeeded while changed samples kept their old rows

**Found by** an independent test of the core.

**Symptom.** A WebDataset shard was rewritten, and the workers' connections were reset during the last bundle of a short job. It succeeded
with 0 inputs committed and 3 remaining, in 8 of 8 runs with 2 to 4 workers. `verify` passed.

**Cause.** Success was inferred from empty containers. `CommitQueue.is_empty` ignored the outcomes that a growing manifest withholds, and the
step that releases them was skipped while a reconnection extended the recovery period. A cancellation in that period discarded them too.

**Fix.**

- `is_empty` counts withheld outcomes, and their release no longer depends on the recovery period. Only new scans do.
- `TableProgress.remaining` follows the snapshot, the manifest's extensions and finished commits, and no lease or queue. A commit is final
  only if it has all of those positions, and `FinishRun` is issued only if none remains in any table. Otherwise the job fails and says so.

**Cost.** One union of bitmaps per commit, once every input has an accepted outcome.

**Tests.** `test_replacements_are_committed_if_a_worker_reconnects_with_the_last_bundle` and
`test_job_fails_without_a_final_commit_if_an_accepted_outcome_is_lost` in `tests/coordinator/test_growing_manifest.py`.
