# A job's end was reported before it was saved, or never saved

**Found by** independent tests of takeovers and of a full `--state` disk.

**How it showed.** `cancel` printed "cancelled", and a later restart ran the job. A takeover turned a succeeded job into a
failed one, and failed the next job on its table too. `run --detach` exited with 0 for a job that `--state` had refused.

**Cause.** A success was reported at once, and a cancellation after 3 s, saved or not. A write that `--state` refused was
dropped. The table's next job opened before the end was saved, so a successor resumed the ended job, found a later writer,
and failed that writer as well.

**Fix.** The write of a final record is repeated until it succeeds. A succeeded or cancelled job's status is also stored in
`_headrace/results/`, which every coordinator reads before and after it opens the table for a job. Either copy suffices to
report the end and to start the next job. A failure is not stored in the table, because a superseded coordinator's job
fails while it goes on under the successor. A submission that cannot be saved is refused. Results are evicted in the order
of their end. The rule that failed a fenced job's successors is gone, because each job now has its own position.

**Rejected.** Waiting for `--state` alone: a full disk would then stop the queue of every table, and an old copy of `--state`
would still run a cancelled job on a table without later writers.

**Cost.** One small object per job in its table, two reads per open, and up to 3 s per job end while one of the two stores is
down. If both are down, the end is reported when one returns.

**Tests.** `test_old_copy_of_state_changes_no_result` and `test_refused_write_of_a_result_is_repeated` in
`tests/coordinator/test_server.py`; `test_unsaved_end_is_not_reported_and_holds_back_the_next_job` in
`tests/coordinator/test_job_order.py`.
