# Stored parts of concurrent attempts lost rows behind a `filter`

**Found by** an independent test of earlier leads.

**How it showed.** One input had 60 parts of `split=` and a `filter` that keeps the first row of each key. Its holder was paused until the input was copied, and both workers were killed later.
In 4 of 16 runs the job succeeded, and 2 to 13 of 1,800 keys had no row.

**Cause.** Parts reach the filter in any order. One attempt kept a key in part 10 and dropped it in part 11, and the other did the reverse. The third attempt took part 11 of the first and part 10 of the second.
A worker that counts as lost and keeps storing parts has the same effect.

**Fix.** A part's footer names its attempt, and the units that this attempt has taken from stored parts. A set of parts is consistent if its attempts have an order in which each has skipped the parts of all earlier ones:
a dropped row then always leads to a kept one. If a user's `filter` or `flat_map` is at or after the split, the writer checks the downloaded parts once the attempt is whole, and rejects those that conflict (`table/writing/part_origins.py`).
It first reports the attempt's own parts, so the retry computes only the rejected ones. A conflict does not count toward the two rejections after which a worker ignores an input's parts.
The script then lost no key in 8 of 8 runs.

**Rejected.**

- A copy that stores no parts: a lost worker would still store them, and the copy's work would be lost with its worker.
- Checking each download at once: a decoder with one pass would find one conflict per attempt.

**Cost.** After concurrent attempts, the parts of all but one are computed again, which takes another attempt. That also holds for a `flat_map` with `split=` that remembers nothing.
Of the parts that an earlier release has stored for such an input, only one is used. Pipelines of decoders, `map` and `map_batches` use their parts as before.

**Limit.** A user's stage is recognized by `StageSpec.observes_files`, so a saved job of a release without `volatile_files` is not checked. A [filter that several tables share](shared-filter-parts.md) can still lose rows.

**Tests.** `tests/table/test_part_origins.py` and `tests/worker/test_part_conflicts.py`.
