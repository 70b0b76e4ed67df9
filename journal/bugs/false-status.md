# False statements of a job's status

**Found by** independent tests of the dashboard and of the operator's tools. The fixes cost nothing that was measured.

| Statement | Cause | Fix | Test |
|---|---|---|---|
| Another job's store outage | Every notice went to all open jobs | It goes to the jobs whose table or manifest it names, if there are any | `test_outage_is_reported_only_to_the_job_whose_table_it_names` |
| "running" while every call timed out | The end of a step counted as progress | Not if steps take 2 s and ten times the mean call | `test_calls_that_time_out_and_are_repeated_are_no_progress` |
| No bottleneck at `max_concurrency=1`, or the wrong one | Async stages were never at their limit, and 80% of a limit outranked a saturated model | Busy executors bound the calls from below; a busier model wins | the last two of `test_advice.py` |
| "waiting" without a message | A circuit is open one check before it becomes an incident | The message names the stage and its error | `test_waiting_job_has_a_message_from_the_first_failed_control` |
| 0 deletions after a repeated `delete --address` | The count was only in memory | It includes the job's earlier records | `test_repeated_deletion_reports_what_it_has_deleted` |
| 0 commits of a job that ended while it reopened its table | Counts came only from a run | They are read from the table | `test_job_that_fails_to_open_after_a_restart_reports_its_commits` |
| Exit code 0 of `run --limit` while entries remain | Entries of changed inputs, and those beyond the limit of a retry, were not counted | Both count | `test_limited_job_counts_the_error_entries_that_it_leaves` |
| "waiting for workers, which serve earlier jobs" on an idle, new cluster (found by the video benchmark) | The [delay for resubmissions](job-order-gaps.md) had no message of its own | It has one | `test_job_that_waits_for_resubmissions_does_not_blame_other_jobs` |

The dashboard also keeps the spaces in ids, forgets its data when its key is refused, and no longer says "100% of 0 inputs".
These three have no test.
