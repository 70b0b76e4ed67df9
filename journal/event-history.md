# One event history per job

## Problem

In the morning, an operator could see that a job had finished, and nothing else. A store that
answered 503 for 27 s left no message, a killed worker vanished from the page, and only the last 10
errors were shown.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The bound | The newest 100 events of each kind, and exact totals | One ring: 1,000 joining workers would displace the one outage. Merging neighbors: a line that was already streamed cannot be changed. |
| Who reports an outage? | Every retry loop logs one notice. The coordinator turns those of all processes into one incident, which ends when they stop. | A commit that is slow: it gives no cause, and misses the input store. A field in the heartbeat: it would pass through four packages. |
| A dead peer or a partition? | A partition only if the unreachable worker sends a heartbeat a second later | Every failed link: each kill would be reported as a partition too. |
| All errors | The dashboard reads the error table, for at most 5% of the time | A copy in the coordinator: unbounded, and empty after a restart. |
| Where is it saved? | Beside the job's record, at most every 5 s | In the record, which can have 250 MiB. |
| Advice | The gains that the workers' plans predict, from the workers that the busiest limiting stage limits | The old rule, by which a stage with resources needs slots: wrong on one-core workers. The mean over all workers: a worker that only decodes always gains from a core. |

Routine events are not streamed to a waiting client, where they would be noise in every local run.

## A status that does not mislead

Advice was checked by applying it. Each figure is inputs per second in two runs of 300 inputs, on
workers that shared two cores.

| Limit | Unchanged | Old advice: a second worker | New advice |
|---|---|---|---|
| `max_concurrency=2`, calls of 50 ms | 38.0, 38.5 | 38.3, 38.8 | A limit of 4: 73.5, 73.2 |
| The same, async | 38.6, 39.1 | 37.8, 38.6 | A limit of 4: 75.8, 75.9 |
| One of two models fits in 512 MiB | 48.9, 47.6 | Not measured | One more GiB: 93.2, 91.0 |

The plans predicted +54% and +46% for that GiB, and it gained 91%.

During a 30 s outage of a stage's service, the status showed a falling rate, an ETA, and "add
workers" for a stage that was 4% busy. The plans name a limiting stage even on an idle worker, so
their verdict now counts only for a stage that is busy.

| Question | Chosen | Rejected |
|---|---|---|
| How does a job say that it waits? | `is_waiting`, beside the state "running" | A new state: programs that poll for "running" would break. |
| How does a page find the next coordinator? | Each coordinator lists its dashboard in `--state`, and the page remembers the list | The active one's address in the lease: a page whose coordinator has died cannot ask for it. |
| Who counts the inputs that a drain cuts short? | The worker that owns them | The coordinator: it cannot tell started from unstarted returns, and never sees a peer's restarts. |
| When has an input started? | When a stage has emitted for it, or its executor's status cell has reached it | When it is dispatched: a task has several inputs, and that counted 32 repeats for 22. A message per call: too costly for tiny inputs. |
| Which query values does an id show? | Only plain forms, such as numbers and file names | All but long values: that showed short signatures and hid long file names. |
| Are ids redacted in `errors --json`? | No, and the manual says so | Yes: `delete` and `debug` could not use them, and the table has them anyway. |
| When is the error table read again? | For each request | A cache by job status: it missed the repairs of later jobs. |
| An id that `delete` does not find | Delete the others, list it, exit with 1 | Delete nothing: one typo would delay a whole takedown. |

## Checks

The page was driven in Chromium at 1,280 and 375 pixels, light and dark, against a real cluster with
three jobs, error entries and a killed worker. axe-core reported no violation. The test for clipped
text found one case that the screenshots had not: a long stage name in an error's badge.

## Wrong records after SIGTERM

A rolling restart with `flat_map_groups(max_concurrency=1)` recorded that a worker could not reach itself. While the stage
had no host, the coordinator withdrew every worker's writer so that no attempt would start, and workers took that for a lost
writer. The assignment now says that the host is missing.

The 73,000 to 97,000 repeats for 50,000 inputs looked like double counting, but the repeats are real. Without the false losses,
two runs had 59,000 and 40,000; in the second, the first stage had already been called again 28,749 times. Stages that take
microseconds fill every queue to its 8,192 segments ahead of a stage that takes 150 ms, and a drain restarts those. The count says
nothing about the time lost: the limited stage was 0.90 and 0.94 busy.

Whether a draining worker finished could be guessed from its leases, but a worker that only runs a model has none. It sends
`ReportDrained` instead.
