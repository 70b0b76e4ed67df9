# A filter that drops duplicates across inputs remembers the rows of a replay

**Found by** a review of removed tests. It is open.

A replay runs committed inputs in the executors that then get new ones. A filter that remembers all its rows drops a new row that equals a replayed one, and keeps one that equals any other committed row.

Such a filter has no single right result. Each dropped row equals a committed one, and one job with one executor would have dropped it too, while two executors would have kept it. The engine cannot tell it from a filter that remembers
only the current input, which is exact. Replacing every executor of a `filter` or `flat_map` after a replay would make this case repeatable, at one more construction per worker and job for all those programs, with the models that are fused to them.
That was not built. `unique_by` removes duplicates across inputs exactly.

**Test.** `test_replay_of_committed_inputs_leaves_no_state`, an expected failure.
