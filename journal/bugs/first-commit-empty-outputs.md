# A differing worker committed empty outputs before a table had rows

**Found by** an independent test of the cluster.

**How it showed.** The workers of a first job agreed on one input without rows. A worker that dropped all rows then committed empty outputs for inputs that have rows.

**Cause.** That one vote exempted all later bundles without rows, although it showed nothing about any worker.

**Fix.** The exemption is gone. Until the table has rows, another worker runs up to 4 inputs of each bundle without rows. If it finds none, only that bundle is released.
If it finds some, an election on those inputs decides.

| Option | Verdict |
|---|---|
| Hold all such bundles until some input has rows | Not built. A job whose filter drops everything would commit nothing until its end, and stall at its workers' limit of attempts |
| An election of 7 voters for each bundle | Not built. They would run one after another, and each costs 7 inputs |
| One confirmation for each worker | Not built. Its first inputs may really have no rows |

**Cost.** An input without rows has no prefix, so it runs whole. Until the first row, each bundle costs one more long input or up to 4 short ones. A first job of several workers whose long inputs all have no rows computes each twice.

**Limits.** It is a sample, as is each check. A differing worker still commits a bundle whose sampled inputs really have no rows, if no worker has had a row by then.

## The cases of one voter remain

A differing worker can still [write a new table alone](first-commit-check.md). Nothing was built for them this time.

| The other workers | Why |
|---|---|
| Fail, load a model or are lost | The coordinator gets the same messages from a healthy worker beside two broken ones, and that job must finish. `test_only_working_voter_commits_and_counts_as_unchecked` and the `outage` case of the `xfail` test differ only in values that nobody else has computed. Any timeout has such a pair |
| Have no share of `max_concurrency` | A fix is possible: the share must move to a voter, and back for each repetition. The stage would stop for each model load, and a ballot whose helper loses its share would be lost |
| Serve other jobs | A fix is possible: each first job with one worker would have to take a second from another job, which drains it and loads both models again |

**Test.** `test_differing_worker_commits_no_empty_output_after_an_input_without_rows` and the two tests after it in `tests/coordinator/test_first_commit.py`.
