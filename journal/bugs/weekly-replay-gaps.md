# Replay of unlisted inputs accepted new weights in ordinary pipelines

**Found by** an independent test of the clients. Both forms need a manifest of only new inputs, of which release a55ee90 replays nothing.

| Symptom | Cause | Fix |
|---|---|---|
| A filter whose new weights keep 17 of 20 frames instead of 10 was accepted, if it had a local list or assigned a column | Any item assignment or `append` made it a possible deduplicator, whose replay may have more rows | `fills_lasting_container` ignores constructors, the row, local containers and a library's functions |
| With `decode_video(start_column=...)`, nothing was replayed | Only columns in the code counted as named, so the table omitted the segment's bounds | Those options name columns too |

**Cost.** An unchanged deduplicator can be refused if it adds its keys only through a helper's first parameter, or to the result of a call.

**Regression,** found by an independent test of the fix. An unchanged deduplicator was refused if it used `self.kept = np.append(self.kept, key)`, or an alias
from a loop, a tuple or an annotated assignment. These now count as filling a container.

**Limit.** A cache, a log, a dict of counters, a reused buffer or a helper that assigns to a later parameter still lets a replayed input have more rows. A column that is named only by a variable is not stored, nor are a CSV manifest's segment bounds, and the job says that it could replay nothing.

**Test.** `tests/pipeline/test_fingerprint_details.py`. `test_flat_map_with_a_cache_that_gives_unlisted_inputs_more_rows_is_refused` in `tests/known_issues` shows the limit.

A second independent test showed that `x = np.append(x, 1.0)` then made a stateless filter a deduplicator, so only an attribute or a `global` or `nonlocal` variable counts as its target.
A deduplicator that reaches its sets through `zip`, `enumerate` or `values()` is still refused.
