# Before a table's first commit, a drain or a loss discarded a worker's inputs

**Found by** the project's own tests, after [the comparison of a first job's workers](first-commit-check.md) was added.

| Symptom | Cause | Fix |
|---|---|---|
| A worker that got SIGTERM committed nothing, although its input finished in time | `AnnounceDrain` ended its probation, so it counted as lost | It stays a voter and a host of checks (`Membership.draining`), and runs them during its drain. It asks before it exits, and may do so once it has matched, is alone, or no input is leased |
| The loss of a peer made a first job compute its only input twice: 201 s of model time instead of 100 (simulated) | The election began with the first bundle or part | The writer reports the first rows of a running input, and the election uses that input. Now 102.5 s. If a worker of those rows differs or leaves, the attempt restarts at once instead of at its end |
| A new coordinator used a part of a differing worker, if both had died before the check | The part's file does not name its workers | No part is stored with rows of a worker on probation, until the coordinator has answered that report. |
| The only worker that returned after a takeover repeated the first rows of an input | The election began while the others were awaited, and ran although none came | None begins during that wait |

An input is reported 2 s after its writer has 16 rows, or one row if the table has parts, and then also when [its attempt fails](first-rows-failed-attempts.md). So the original attempt leads the ballots, and a fatal row is unlikely to kill the voters.

Without parts, nothing waits for such an election, and a ballot may wait for an executor until a whole input ends. So it has no timeout and blocks no joining worker until a bundle is held.
With the usual 120 s, one idle differing worker would outvote all busy ones.

| Option | Verdict |
|---|---|
| Commit the rows of a draining worker unchecked | Not built. If all workers drain, a differing one writes the table |
| Name the workers in a part's file | Not built. A new coordinator would also need a durable list of those that have matched |
| Distrust listed parts while the table has no rows | Not built. A first job on one worker could not resume a long input after a restart |
| Report first rows also before an ordered stage | Built first. The ballots' rows waited for the stage's only executor, and took so much memory that the long input restarted (simulated). Such a job elects at its first bundle or part |

**Cost.** Until the first rows exist, an idle worker that gets SIGTERM stays for up to its `--drain-timeout`. With several workers, the first parts are stored only after the election.

**Limits.** The rows of a worker that is lost before its comparison can be trusted by nobody, and run again. A worker that moves to another job does not wait for its comparison.
A comparison needs two results of one row, so it always uses some of a service's quota. A ballot also computes the rows that are in flight when its 16th is written: a job of 200 rows under a quota still takes 1.59 times its bound (simulated).

A worker without peers in its job did not have to ask. An independent test of the core then got 35 of 600 rows from a differing worker that awaited a borrowed voter. Every worker now asks, so a lone one stores its first part 2 s later.
The last test of `tests/worker/test_failed_parts.py` shows it.

**Test.** `tests/simulation/test_first_rows.py`, `test_sigterm_commits_the_started_input` in `tests/deploy/test_split_workers.py`, and the tests of drains and first rows in `tests/coordinator/test_first_commit.py`.
