# An earlier submission undid a later confirmed write

**Found by** independent tests of the cluster under faults, of the operator's tools, and a design review.

**How it showed.** A job replaced newer outputs with older ones, or restored deleted inputs, and reported success:

- a higher priority or a missing resource reordered the queued jobs of one table;
- a job that was queued before `delete_inputs` opened the table after it;
- a superseded coordinator, or one on an old copy of `--state`, ran a job that had been cancelled;
- `get_status()` submitted a cancelled job again once the coordinator had forgotten it.

**Cause.** The epoch is a correct fencing token, but a job got its starting epoch when it first opened the table.
Whoever opened a table late became its newest writer.

**Fix.** Before it confirms a submission, the coordinator reads the table's last writer. That and the ids of the earlier
jobs are the job's `JobPosition`, which is kept in `--state` and by the submitting client, and becomes the job's marker.
`OwnedTable` refuses the job if the last writer is neither from before the position nor a predecessor. A table's jobs run
in submission order and inherit the priority of those behind them. Only `wait()` submits again, with the old position.

**Options that were rejected.**

- Writing the marker at submission. It leaves a directory behind for a job that is refused, possibly inside the listed inputs.
- Blocking `submit()` until the table answers. One unavailable bucket would block a client for the whole outage. After 5 s the
  job is saved without the table's state. When the store returns, a writer whose marker is newer than the submission
  counts as later. That compares two clocks, and is the only place where the order does. Jobs in the `--state` of earlier
  releases take the same path, with the time from their history or their marker.

**Cost.** Each submission reads the table's logs and record chain once more, and the job opens only after its record is saved.
A queued job now fails after a local deletion. A job that lacks a resource holds back the later jobs on its table.

**Tests.** `tests/table/test_job_order.py`, `tests/coordinator/test_job_order.py`,
`test_queued_job_fails_after_a_deletion_and_a_later_one_runs` in `tests/coordinator/test_server.py`, and
`test_only_wait_submits_a_forgotten_job_again` in `tests/client/test_client.py`.
