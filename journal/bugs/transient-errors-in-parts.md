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

## The causes, found later

A trace of the coordinator's messages in 20 such runs showed two causes, and reading the code a third.

| Result | Cause | Fix |
|---|---|---|
| An entry with `max_error_rate=1`, and otherwise a failed job | Without canaries, three failed probes meant that the stage had never worked, also if the third had failed at a new row or parts had been stored between them | Either fact ends the probes' verdict |
| With canaries, two crashes in a row at one part gave an entry at any time of the input | Stored parts removed each counted crash before the next was counted, so the policy never saw two different rows | A removed failure at another row than the latest shows that the error is transient |
| A first job waited for two minutes | The check of a worker on probation crashed, and its next trial awaited a commit that this worker's own bundle held | Once all remaining inputs are held, that trial starts after 15 s, like the ballots of an election |

Until the policy has seen two rows, an entry still needs only two crashes at one row, as for a short input.

**Tests.** `test_only_input_goes_on_while_its_crashes_move` and `test_crashes_that_stored_parts_have_passed_show_that_crashes_are_transient` in `tests/coordinator/test_long_inputs.py`,
and `test_worker_whose_check_has_failed_awaits_no_commit_that_it_holds` in `tests/coordinator/test_first_commit.py`.
