# Several jobs at once

## Problem

Jobs ran one at a time. A trial of 100 inputs waited a day behind the weekly job, and a recovered job
that lacked a resource blocked all others for ever.

## Decisions

A worker serves one job, so that its ledger and plan stay as they are. Sharing a worker would split
the budget and keep two jobs' models loaded. The alternatives below were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| What is an equal share? | Equal numbers of each class of workers. A class can run the same stages of every job. | Equal totals: of two jobs with separate decoders and models, one can get all models and the other all decoders. |
| Which jobs get any worker? | Those for which a set of free workers covers every stage | Any job that can run one stage: a job without a model would hold decoders. |
| When is a table opened? | When the job gets its first worker | At submission: 100 queued jobs would hold 100 manifests. |
| When do workers move? | Once the new job's table is open | At submission: a job that has nothing to do, or is refused, would drain the cluster. |
| How long do they drain? | 4 s, and 4 s more to commit | The 10 s of SIGTERM, which alone would use up the 10 s in which a job is to have its share. |
| Two jobs on one table | One after the other | Preemption: opening a table fences its owner, and repeats the comparison with the manifest. |

The allocation is a pure function of the jobs and the workers, recomputed about once a second. A
property test checks that a served job can run every stage and that applying the result is a fixed
point, so that workers do not oscillate. The simulator submits competing jobs as a fault.

A moved worker registers again on the same connection. When its job ended during the move, the first
version reassigned it at once, and its registration then crossed the new `StartRun` and looked like a
lost worker. It now stays unassigned until it has registered.

After a takeover, a worker names only its run, and a run's id is known only once its table is open.
The history says which jobs had started; those are opened first, and no worker moves for 5 s.

A job's demand is its pending work. With none, the first version still reserved a worker to cover its
stages, which drained a running job for nothing. `max_concurrency` and open circuits do not lower the
demand: a limit of one call says nothing about the workers that the other stages need. A measured demand
(busy workers plus one) would cover both, but is a feedback loop in which every step drains a worker and
reloads its models, and probes of an open circuit would drive it. It was later built for `max_concurrency` alone (`bugs/idle-limited-job.md`).

## Measured

Four local workers and a model that sleeps, one run: a short job had its two workers 1.8 s after its
submission, and the long job had them back in the millisecond in which the short one ended.
