# A differing worker committed empty outputs before a table had rows

**Found by** an independent test of the cluster.

**How it showed.** The workers of a first job agreed on one input without rows. A worker that dropped all rows then committed empty outputs for inputs that have rows.

**Cause.** That one vote exempted all later bundles without rows, although it showed nothing about any worker.

**Fix.** The exemption is gone. Until the table has rows, other workers run up to 4 inputs of each bundle without rows: as many as make a majority with the bundle's worker, of at most 7 voters.
If none finds a row, only that bundle is released. Otherwise an election on those inputs decides.

| Option | Verdict |
|---|---|
| Hold all such bundles until some input has rows | Not built. A job whose filter drops everything would commit nothing until its end, and stall at its workers' limit of attempts |
| One voter for each bundle | Built first. An independent test showed that two differing workers of five confirm each other: 17 of 60 rows in 2 of 4 runs. Now 60 in 4 of 4 |
| Trust a voter that has once been in a majority | Not built. A differing worker also agrees on inputs that really have no rows |
| An election of 7 voters for each bundle | Not built. They would run one after another, and each costs 7 inputs |
| One confirmation for each worker | Not built. Its first inputs may really have no rows |

**Cost.** An input without rows has no prefix, so it runs whole. Until the first row, each voter runs one long input or up to 4 short ones of each bundle. A first job whose long inputs all have no rows computes each twice with 2 or 3 workers, and 4 times with 6 or more.

**Limits.** It is a sample, as is each check. A differing worker still commits a bundle whose sampled inputs really have no rows, if no worker has had a row by then: 11 to 16 of 20 rows remained when every 10th input had one.
That is a known issue, and nothing was built for it. Running all inputs of such a bundle would fix it, at the cost above for short inputs too. So would retracting the empty outputs of a worker that is excluded later, which needs a durable record of their producers.
With over 7 workers, the voters are a sample too, and all of them may differ.

## Every input is confirmed

The sample of 4 inputs is gone. Each voter runs all inputs of the bundle, in groups that double, so a table's first row ends the work early. Inputs that fail on a voter run again after the others.
A voter that is outvoted, cannot run the remaining inputs, or returns no call for 15 s and three mean calls, gets a substitute among the same 7 workers.
With every 10th input having a row and one of three workers differing, 3 of 3 jobs of real processes have 20 of 20 rows; they had 14 to 16.

**Cost.** Until a table's first row, each input runs twice with 2 or 3 workers, and 4 times with 6 or more. If the stages have different workers, each vote runs it once for each such set.
A job that has no row at all pays that throughout: 60 inputs behind `max_concurrency=1` took 30 s for 12 s of calls.

A stage's only worker in a job, or its only holder of `max_concurrency`, [gets a second voter too](first-commit-only-voter.md#no-timeout-replaces-a-voter).

## The cases of one voter

A differing worker can still [write a new table alone](first-commit-check.md). The last two are [fixed since](first-commit-only-voter.md).

| The other workers | Why |
|---|---|
| Fail, load a model or are lost | The coordinator gets the same messages from a healthy worker beside two broken ones, and that job must finish. `test_only_working_voter_commits_and_counts_as_unchecked` and the `outage` case of the `xfail` test differ only in values that nobody else has computed. Any timeout has such a pair |
| Have no share of `max_concurrency` | A fix is possible: the share must move to a voter, and back for each repetition. The stage would stop for each model load, and a ballot whose helper loses its share would be lost |
| Serve other jobs | A fix is possible: each first job with one worker would have to take a second from another job, which drains it and loads both models again |

**Test.** `test_differing_worker_commits_no_empty_output_after_an_input_without_rows` and the five tests after it in `tests/coordinator/test_first_commit.py`.

## Model loads under a single share

An independent test counted 27 loads for 20 inputs in `map(f).flat_map(Model, max_concurrency=1)` on four workers, while a table had no row. It is open, and the code before the second voters has 28 for 26.
Giving all votes the same voter for that stage changed nothing: 27 loads in each of two runs. So the moves of the share are probably not the cause, which is untraced. See `tests/known_issues/test_empty_table_loads.py`.
