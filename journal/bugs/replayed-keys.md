# A filter that drops duplicates across inputs remembers the rows of a replay

**Found by** a review of removed tests. It is open.

A replay runs committed inputs in the executors that then get new ones. A filter that remembers all its rows drops a new row that equals a replayed one, and keeps one that equals any other committed row.

Such a filter has no single right result. Each dropped row equals a committed one, and one job with one executor would have dropped it too, while two executors would have kept it. The engine cannot tell it from a filter that remembers
only the current input, which is exact. `unique_by` removes duplicates across inputs exactly.

**Failed attempt.** An executor with a `filter` or `flat_map` asked for its replacement at the first new input after a replayed one. The test passed. But `filter(lambda row: True).map(Model)` then constructed
its model 3 times instead of 2 in a second job on one core, as would every weekly job with such a stage. The only gain was that the table held two more duplicates, which the filter was written to drop. It was not kept.

**Test.** `test_replay_of_committed_inputs_leaves_no_state`, an expected failure.
