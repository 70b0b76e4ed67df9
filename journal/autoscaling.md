# Scaling from and to zero

## Problem

A job failed after 30 s if workers were connected and none had its resource, so a GPU pool could not start from zero. Failed and cancelled jobs kept
`headrace_job_remaining_inputs` above 0 (14 such series after one day of use), so a rule on the backlog never scaled down. No metric said how many workers would help.

The timeout is deleted, not raised: the time to get a machine has no bound. `run()` computes its own resources, and refuses too few before it starts a process.

## The count

`coordinator/scheduling/desired_workers.py` is a function of the status, so a new coordinator has the same answer as soon as workers report.

| Option | Why not |
|---|---|
| The backlog, with a target per worker in the autoscaler | Inputs differ 1,000-fold in cost between jobs, so each pipeline would need its own target |
| Remaining inputs / measured rate per worker / deadline | The rate covers two minutes, in which the worker count may have been 0, and commits come in bursts of 45 s. Both errors ask for too many machines. Executor time per started input has neither |
| The remaining work / 5 minutes, in both directions | The count then decays exponentially: the last 5 minutes of 100 workers take 5 × ln 100 = 23 minutes (calculated). Busy workers therefore stay until fewer inputs than workers remain |
| A deadline as an option | Machines are paid by the hour, so a job costs the same on any number that each get enough work. The pool's maximum is the only real limit, and the autoscaler has it |
| Each resource by its own work alone | With 10 GPUs available and work for 1,000, the CPU pool would grow to feed 1,000. A resource now grows to 1.5 times what the other stages can use. Two balanced pools grow by that factor per step |

A stage with `max_concurrency` counts as one that no worker speeds up. Without that, the count would be at its maximum for the 30 s that `WorkerLimit` needs to measure.

Counting all leased inputs as started never overshoots, but a model of 1 s per input behind a fast stage had 707 leased after 22 commits, and got 1 worker where 10 had work. They now count only until the first commit.

The first version gave 0 for a job whose table took over 5 s to open, as the allocation does. After a takeover of a large job, that would have removed the whole fleet.

## Idle workers

`--idle-timeout` counts the time without an attempt, a rewrite, a scan or a constructor. "Without a job" was the first idea, but a worker that no job needs joins a running one, and would never exit.
A lost coordinator does not count by itself: a short timeout would then end all workers during a takeover.
