# A vote counts the cluster, not the job's members

**Problem.** Ballots and worker checks counted only the workers that a job had at that moment. With two healthy workers and one that differs, the one decided alone in two situations.

| Situation | Other library version | Other weights | NaN |
|---|---|---|---|
| The coordinator restarts, and the excluded worker reconnects first | 220 of 280 new rows were wrong, and the job succeeded | The job failed. With `"reprocess"`, all 300 rows were rewritten with the wrong weights | Right |
| A first job has excluded it, so it is the only idle worker for a second job | All 280 new rows were wrong | A false refusal | A false refusal |

**Decision.** The table's record names the job that accepted each observation, so a new coordinator takes those of the same job as accepted. All other verdicts count the workers outside the job as voters that have not answered yet.

| Question | Options | Choice |
|---|---|---|
| What a resumed job has accepted | The whole record once the job has a commit; only what names the job | A library that only some inputs import may be upgraded and not yet imported, so the first option would exclude all workers |
| How another job's worker votes | A query outside a run; it joins the job | A constructor and a replay need the job's code and executors. So the job borrows the fewest workers that can complete a majority, whatever its priority and size, and keeps its members until the verdict |
| When a job borrows | For each first verdict; only if something contradicts the votes | A move restarts the inputs that take over 4 s, and reloads models. Each new table, and each file that a call opens first, would do that to half of the cluster. So a job borrows only if a vote differs from the record or from another vote, or if other jobs have excluded all its voters |
| Two jobs borrow | Both; one at a time | Two majorities overlap, so they would take each other's voters for ever |
| Workers of the previous coordinator | Wait by id; count them | A restarted worker has a new id, so each new one replaces an absent one. They count for 15 s, and for any stage, since the history has no resources |
| Members without a share of `max_concurrency` | Ignore them; count them | The worker with the only share would refuse the job alone. It loses its share when it differs, so they are checked in turn. After two minutes the rest abstain |

**Wrong guess.** Keeping the accepted values seemed enough for a restart. The job then failed 10 s later, because its only worker was excluded. It now waits four minutes for the workers of its history, as it does without a restart.

**A table's first job.** Workers that agreed with each other, and that no job had excluded, still decided without the busy rest of the cluster. All rows then came from their stale files.

| Option | Verdict |
|---|---|
| Borrow a majority for each first verdict | Rejected above |
| Workers report their files when they register | No worker knows which files a later job will read |
| **A survey** | The winning paths and modules go to as many busy workers as a majority needs. They hash the files and read the versions without leaving their jobs. If the answers give no majority, the ballot is contested and borrows |

A survey never decides for another value, so a wrong answer against the winner costs only the move. One voter is asked too: a version from `requirements`, or a pinned revision of a model, differs on the voter itself, and would otherwise make each such job borrow. In the Hugging Face cache the file of `refs/main` is compared, since an upgraded cache still has the stale one.

**Wrong guess.** A worker that lacks a constructor's file could abstain. On real processes the stale worker then still won: each worker opened `weights` in its own directory. A relative path is now surveyed as such, and a missing file confirms nothing. So a first job borrows once if most of the cluster has yet to download its model.

An answer names only its key. When the voter left during a survey and a stale worker replaced it, late answers for the first value confirmed the stale one. A run therefore surveys one value per key, and a second value is contested.

A coordinator without `--state` knows no previous workers, so only committed observations hold under it.

**Tests.** `tests/coordinator/test_cluster_majority.py`.
