# A shared `filter` loses rows if one table has stored more parts

**Found by** the author of the fix for [concurrent parts](concurrent-parts.md), who looked for the same mistake in jobs of several tables. It is open.

**How it showed.** That workload got a second, slower table behind its `filter`, and its only worker was killed once. In 1 of 8 runs, the faster table had no row for 1 of 1,800 keys.

**Cause** (from reading). The first attempt drops a key in unit 10 because unit 11 has come first, and only the faster table stores unit 10. The retry computes unit 10 for the slower table alone, and unit 11 for both.
The filter now keeps the key in unit 10 and drops it in unit 11, so the faster table has it in neither.

**Designs that were considered.** None was implemented.

- Use only the ranges that all tables have stored. Each table groups its units by its own timing, so the bounds differ, and discarding one part can cascade to all. A table with an ordered stage stores none. A long input on preempted workers might then never finish.
- Let the writer reject a part whose units an attempt has computed for another table. `PartOrigin` could express that, but the markers do not tell a table what the others lack, and each table's rejection recomputes units that the others have stored.

**Workaround.** Drop duplicates after the fork, or with `flat_map_groups`.

**Test.** `tests/known_issues/test_shared_filter_parts.py` is expected to fail. It checks the retry's plan: a test with processes could not fix the order in which parts reach the filter.
