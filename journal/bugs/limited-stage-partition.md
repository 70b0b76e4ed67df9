# A partition stalled a job under `max_concurrency` although a route existed

**Found by** an independent test of the core.

**How it showed.** The worker with the only share of a stage could not reach the next stage's worker. The share moved to a worker with a route,
but no input was committed.

**Cause.** A worker restarts its attempts when a stage is disabled, because that stage's output cannot leave it. It inferred this from a new index in
`AssignPeers.call_limits`, which always has the index of a limited stage.

**Fix.** `AssignPeers.disabled_indexes` names the disabled stages. A limited stage appears only once its share is revoked, or the new attempts
could block again. The accounting of shares is unchanged.

**Cost.** The uncommitted inputs with rows on that worker run again, as for a stage without a limit.

**Tests.** `test_rows_of_a_limited_stage_are_computed_again_on_a_worker_with_a_route` in `tests/faults/test_partitions.py`, and
`test_limited_stage_is_announced_as_disabled_once_its_share_is_revoked` in `tests/coordinator/test_partitions.py`.
