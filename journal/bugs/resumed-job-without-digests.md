# A job of release 477185e left a table that refused its pipeline

**Found by** an independent test of the upgrade.

**How it showed.** After such a job had resumed, every later job failed with "differs in kind". One without a commit failed at once
with a false takeover.

**Cause.** That release stored no fingerprints, so the resumed job recorded empty digests, which match nothing. Its empty marker was
read as epoch 0.

**Fix.** Digests that are all empty match any, like those of format version 1, which also repairs tables that have them. An empty
marker is replaced by the job's position. It costs nothing.

**Tests.** `test_pipeline_is_accepted_after_a_job_without_digests` and `test_empty_marker_of_an_earlier_release_is_not_epoch_0` in
`tests/table/test_job_order.py`.
