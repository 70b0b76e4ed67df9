# A job that resumed across an upgrade forgot its error entries

**Found by** an independent test of upgrades.

**Symptom.** `--limit 300` processed 356 inputs, and the summary counted some of the job's error entries as skipped inputs. The tables were right.

**Cause.** The manifest's fingerprint changed with the release. A new manifest cleared the positions of the job's entries, which may mean other inputs in it.

**Fix.** They stay if the new manifest has its outputs and entries at the same positions as the previous one. An independent test of the core then lost them with one new file that sorted first, and a restart.
If inputs have moved, the job's total now stands in for the positions. With `retry_errors` those inputs run again.

The final status of a job that was cancelled or failed after such a move still counted the positions, so it reported 0 of 62 entries.
It now uses the same total, which each commit limits to the manifest's current entries.

**Open.** An independent test found that a stopped `retry_errors` job now counts a moved entry twice if its input fails again, up to the number of current entries.
The total cannot tell that entry from an earlier job's. The fix stays, because the previous error needed no `retry_errors`.
An entry does not name its job, and the previous manifest is gone, so only new data in the table's records could decide it.
A hash of each failed id in every summary would, at an estimated 3 bytes per entry for all jobs; it was not built. Forgetting the moved entries of such a job would report too few.

**Tests.** `tests/table/test_resumed_counts.py`, and `test_cancelled_job_counts_the_error_entries_whose_positions_have_moved` in
`tests/faults/test_job_requests.py`.
