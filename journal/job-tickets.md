# The order of a table's jobs is a ticket in its store

**Problem.** A job must not undo a job or deletion that was submitted later. The order was inferred from the table's epoch at the submission,
a list of the cluster's earlier jobs, and times (`bugs/job-order.md`, `bugs/job-order-gaps.md`, `bugs/late-manifest.md`). Four known issues remained:

- Between two clusters, or after an outage at `submit`, the order depended on the machines' clocks.
- `submit` returned after 5 s of an outage without its manifest, so the job missed a deleted file, or an overwrite within the lag of the store's clock.
- A job that replay refused had already fenced and failed another cluster's job (`bugs/refused-job-fences.md`).
- After a restart without `--state`, the restored order was not saved, and a late `wait()` on a succeeded job blocked its table.

## Options

| Option | Result |
|---|---|
| Keep positions, and confirm only after the table and the manifest are read | It removes the clocks, and an estimated 100 lines. But of two clusters' queued jobs the second to open fails, even the later one. Predecessor lists stay |
| Tickets, with `--state` by default and no resubmission | An estimated 450 lines less. A coordinator on a lost disk would lose the jobs of waiting clients, which works today |
| **Tickets, and a waiting client submits again with its ticket** | **Chosen** |

`submit` pins the manifest, and then creates the next number in `_headrace/tickets/` with put-if-absent. The log holds the ticket of its last writer.
Two earlier objections to this were accepted as its cost: a refused job leaves a directory, and `submit` blocks during an outage. It now prints the cause
after 3 s, and raises after the client's `reconnect_timeout_s`. The manifest comes first, so a wrong manifest path leaves nothing.

A ticket is per table, so a job with several tables can take one in each.

**Finding the next number.** A listing is linear in the number of jobs, and some stores do not sort it. The search starts at the log's ticket and doubles its step.
Each ticket stores the lowest one that was unfinished when it was taken, so no search for an unfinished job passes the same ended jobs twice.

**A restored or recreated table** hands out numbers again. So a job checks that its ticket still has its id, and otherwise fails. Taking the same number
again would be right only if no later submission had taken a lower one meanwhile, which the job cannot know.

**The end of a job.** A failure could not be a result: a superseded coordinator's job fails while it goes on under the successor. `JOB_ID.end`
stops no coordinator, is written only once `--state` has the failure, and holds only until the job opens the table again.

## A refused job

Replay and the comparison of files need workers, so they come after the fence.

| Option | Result |
|---|---|
| Replay before the fence | It races with the owner's rewrites, and must run again afterwards. Not built |
| The refused job hands the table back, and the fenced one waits 20 s | Tried earlier: it fails after a refusal that takes 120 s, and delays every rightful failure |
| The fenced job takes the table back at once | Each of the two would fence the other during its replay. Not built |
| **The log has a second ticket, `minTicket`, which only a committed outcome, a final commit or a deletion raises** | **Chosen.** The fenced job waits until the later one commits or ends, which are both facts in the store |

The wait ends after 10 minutes, for a later job whose coordinator was killed. That timeout can only fail a job. The fenced job releases its workers meanwhile,
and repeats its uncommitted work. The refused job may have committed its manifest, which reset the totals of the last job: a job with `limit=150` then processed 188 inputs.
So the summary keeps the totals of the previous job too. A local cluster ends its jobs when it stops, because an interrupted run otherwise cost the fenced job the whole timeout.

This also made it unnecessary to audit a large manifest before the fence.

## Measurements

A local directory, three runs each, on shared cores. The 100,000 jobs are generated objects: a ticket, a marker and an end each.

| Operation | 4 jobs | 100,000 jobs |
|---|---|---|
| Taking a ticket | 6 to 8 ms, 27 to 29 requests | 8 ms, 39 to 41 requests |
| The same, if none of those jobs has opened the table | | 6 to 19 ms, 59 requests |
| A whole job of one input, with a recursive listing of `_headrace/` | 40 to 47 ms | 7.6 to 8.2 s |
| The same, with a listing that omits subdirectories | 44 to 51 ms | 57 to 71 ms |

Most of the requests read the entries of the log.

## Wrong guesses

- Tickets were expected to remove hundreds of lines. The queue lost 70 and the clocks went, but the search, the end of a failed job, the wait for a later job
  and the check for saved jobs without a ticket took more. Markers stay, because workers find the table's storage by job id. The fence of a cancellation
  stays, because two coordinators of one job have the same ticket.
- The search for a ticket looked like the only cost that grows. Opening the table listed all markers and results, and had done so before.
- A submission that timed out was at first forgotten. Its read of the manifest cannot be interrupted, and that outage was then reported to every other job.
- A client that returns after a later job has opened the table was expected to be saved by its ticket. It is only if that job ends without a commit: otherwise it would undo it.

**Tests.** `test_job_order.py` in `tests/table`, `tests/coordinator` and `tests/faults`; `tests/faults/test_job_requests.py`, `tests/faults/test_upgrade.py` and `tests/simulation/test_refused_job.py`.
