# Transient errors in parts gave a valid input an entry

**Found by** an independent test of the core. With 400 rows of `split=` whose calls fail at 5%, the input got an entry after about 203 attempts.

**Causes.**

1. Only a stage after a `flat_map` repeated its calls in place, although a `flat_map` with `split=` also gets many rows of one input. No stage repeated a call whose row had a file of `fetch`.
2. A failed attempt dropped the parts that had finished in its last 4 s, which were all of them.
3. Failures still counted after later attempts had stored the parts in which they had occurred.

**Fix.** Such a stage repeats its calls, and a file of `fetch` is copied for that like any value. The writer stores the whole parts of a failed attempt at once,
above 2.5 MB/s per core once the job has had a transient error. When an input's first missing unit advances, the failures of the attempts before the one that stored it are removed.
That covers decoders and crashes too, which cannot be repeated in place.

**What failed.** The first version stored the parts only after a crash or a peer's failure, and without the rows that still waited for the writer. The case passed through its retries in place.
Parts of 30 MB that fail at 8% after their second row still took 203 attempts. They now finish with about twice the calls. With crashes, 300 parts take 542 calls instead of 1,288.

**Rejected.** Counting any new part as progress: the parts after an invalid one are stored too, so its entry would wait for the whole input.

**Cost.** The case takes 5 s. An invalid row of `split=` is now called three times in each attempt. A failed attempt stores one object for each run of adjacent parts, and the next attempt may start before it is reported.

**Not fixed.** A stage without parts that cannot repeat its calls, such as an ordered class, still restarts its input: see [ordered restarts](ordered-restarts.md).

**Tests.** `test_transient_error_repeats_only_its_call` in `tests/end_to_end/test_split.py`, `test_input_whose_attempts_each_store_a_part_gets_no_entry` in `tests/coordinator/test_long_inputs.py`,
`tests/worker/test_failed_parts.py`, and `test_failed_attempt_stores_its_whole_parts_before_they_are_due` in `tests/table/test_stored_parts.py`.

## Still open: crashes on several workers

An independent test of the fix ran one input of 300 parts, of whose calls 5% crash, on three workers under load. Of 14 first jobs, 6 committed it, 3 gave it an entry and 5 had not ended after a minute.
On a table with rows, 2 of 13 gave an entry after 6 attempts, although parts were stored. Before the fix, 5 of 5 first jobs gave an entry. The cause was not found.
