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

## Checks

The page was driven in Chromium at 1,280 and 375 pixels, light and dark, against a real cluster with
three jobs, error entries and a killed worker. axe-core reported no violation. The test for clipped
text found one case that the screenshots had not: a long stage name in an error's badge.
