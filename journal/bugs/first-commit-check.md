# A worker that differed committed rows before the table's first commit

**Found by** an independent test of the cluster. [The check of a joining worker](../worker-check.md) left it as an assumption.

**How it showed.** One worker of a table's first job had another environment variable. 108 of 1,200 rows were wrong, and the job succeeded.

**Cause.** A worker was compared only with committed rows, so those that joined before the first commit were never compared.

**Fix.** Such a worker is admitted *on probation*, and works at once. Its probation id follows its rows to the writer, which reports the ids with each
bundle and stored part. The coordinator accepts one only after all of those workers have matched, and rejects it if one differs or leaves.

1. The first held bundle or part names an input. Up to 7 workers of each stage compute its first rows as a *ballot*, and a majority decides.
2. Every other worker is checked against the winning rows, like one that joins later. It has run the input meanwhile.
3. A field is random only if it varies for most voters, because a faulty device can vary too.
4. Without a majority the job borrows a worker of another job, waits 15 s for a new one, or fails.

A worker that is alone in its stages commits without a replay. The same probation applies after `on_change="keep"`, and if no committed input can run again.

| Option | Verdict |
|---|---|
| Let all workers run one new input first, and admit the majority | Not built. It delays the start, and an input that kills its worker would kill all of them |
| Admit one worker, and check the others against its first commit | Not built. They would idle, and a faulty first worker would decide |
| Hold the first commit, and reopen the run after a difference | Not built. Without each bundle's workers, any worker that dies before its check voids the work of all |
| Use the first bundle as the reference | Not built. Two faulty workers of five would match each other, and its writer cannot tell who computed one input |
| Check the other workers after the vote | Built first. With long inputs they committed two inputs later than the voters, which short-lived workers do not reach |
| Leave out a voter whose ballots have failed for 15 s | Built first. After an outage, the first worker to retry won alone. Failures now count from the first ballot that succeeds |

**Cost.** Each of several workers runs the first rows of one input again, or of up to 4 short ones, and the first commit waits for that. A random column costs each voter
one more run, and a model load if it is random per process. A worker that is lost or drained before its check loses its work so far.
A column that depends on the machine needs `volatile_columns` from the first job on. A voter that never answers delays the first commit by at least 120 s.
In the simulator, a peer that was lost before any bundle or part made a first job compute its only input twice (201 s of model time instead of 100).
Under a quota of 50 calls per 30 s, a first job of one input of 200 rows on two workers took 1.58 times its bound instead of less than 1.2. An election that starts at an input's first rows would shorten the first case, and is not built.

**Limits.** With more than 7 workers in a stage, the voters are a sample. Outputs without rows are committed unchecked once most voters agree that an input has none.
A part's file does not name its workers. If a differing worker and the coordinator both die between its first part and its check, the next coordinator uses that part.

Later entries end some of these costs and limits: [drains, losses and parts](first-rows.md), and [outputs without rows](first-commit-empty-outputs.md).

A second independent test of the cluster found four ways in which a differing worker is the only voter. All rows of its table were then wrong. The second is fixed, and the others have `xfail` tests.

| The other workers | Cause |
|---|---|
| Have no share of `max_concurrency` | Only holders vote, and shares do not rotate for an election. With two shares, a tie fails the job although four of five workers agree |
| Reconnect to a new coordinator 2 s later | The first worker to reconnect counted as alone. Now no worker is alone, and no election advances, for up to 10 s while a worker of the saved history is absent. That history can lack the workers that joined in the last 5 s |
| Fail for 15 s, load a model for 120 s, or are lost | They are not counted, so one ballot is a majority. Its worker now counts as unchecked, and the election records an event |
| Serve other jobs | A job borrows a voter only after a tie |

One attempt at the third failed: failing voters kept their votes for 120 s if they were most of a stage. The state machine's test passed, but on a cluster the failure policy
excluded the failing workers, and all 3,000 rows were still wrong. Waiting for lost voters was not tried, because it delays each first job that loses one of two workers.

That test also failed jobs with a healthy majority under `--stages`: later rounds adopted the ballots that `prepare_checks` had built with the first round's routes.
A new round now keeps its voters. Of 60 sets of worker ids, 19 failed the state machine's job before, and none does now.

**Test.** `tests/coordinator/test_first_commit.py`, `test_worker_that_is_faulty_before_the_first_commit_commits_no_row` in `tests/simulation/test_faulty_worker.py`,
and `test_worker_that_differs_before_the_first_commit_is_excluded` in `tests/faults/test_worker_check.py`.
