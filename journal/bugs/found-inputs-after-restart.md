# A restart dropped the found inputs of a watching job

**Found by** an independent test of the core.

**Symptom.** A producer replaced the manifest with its next batch once `input_count` showed the previous one. After a restart of the coordinator, the 10 unfinished inputs of the first batch got no outcome.

**Cause.** Their rows were only in the run's spool, and each new run started from the current listing.

**Fix.** `FoundInputs` saves the live rows in `--state`, or in the coordinator's memory without one, before the status counts them. A new run appends those whose ids the listing lacks.
The rows are in immutable segments that are merged like the digits of a binary counter, and an index says which rows are live. A row leaves the index before a later version of it is appended,
or a restart could put the older version back.

The table's directory would have needed no new key in `--state`, but a row can have a signed URL, which no table may store.

**Cost.** Up to two writes of `--state` for each poll that finds a difference, and a second copy of the live rows: 0.6 s of CPU time and 34 MB for 1,000,000 URIs. While `--state` is unavailable or full, the job finds no further inputs.

**Tests.** `tests/coordinator/test_found_inputs.py`, and `test_found_inputs_run_after_a_takeover_although_they_have_left_the_source`.
