# A differing worker was a first job's only voter

**Found by** an independent test of the cluster.

**How it showed.** A worker that differed had the only share of `max_concurrency`, or was the job's only worker while the others served another job. All rows of the new table were wrong.
With one of two shares, the job failed on a tie although four of five workers agreed.

**Cause.** Only the job's workers with a share voted, and a worker that was alone among those committed without a comparison.

**Fix.** A worker is alone only if the cluster has no other that can run its stages.

- Workers without a share vote too. The holders vote first, and shares then move to as many others as a majority lacks. A voter gets its share back for a repetition.
- A job with one worker borrows a second as soon as a bundle or part waits, as it already did after a tie.
- A draining worker cannot give up its share before it exits. If no other worker has one, its rows are rejected and it exits at once. That also ends its [stall with empty outputs](draining-share-holder.md).

| Option | Verdict |
|---|---|
| Three voters under `max_concurrency=1`, to save two model loads | Not built. Two differing workers of five could win |
| Give each waiting voter its own timeout | Not built. A model that loads for over 120 s would be abandoned six times in a row. All voters that have not answered are late at once |
| Count the workers that have yet to reconnect as borrowable | Built first. It extended the 10 s for which a new coordinator waits for them |
| Compare a draining holder before it exits | Not built. A draining worker gets no new assignment, so its share cannot be revoked |

**Cost,** once for each table. With fewer shares than a majority of up to 7 workers, up to 3 more workers load the stage's model, one after another under `max_concurrency=1`, and the stage pauses meanwhile. A random column repeats those moves.
A borrowed worker repeats its unfinished inputs, and loads both jobs' models. That happens only with fewer than two workers for a job. If none comes within 120 s, the job commits unchecked.

An independent test of this fix found more bugs:

- A borrowed worker has the usual 4 s to finish. A series of small jobs on new tables then kept a job with inputs of 30 s from finishing any. A job now lends again only after a commit.
  A drain of up to an hour was built first. Small jobs then took 32 to 126 s instead of 4 s, a job of higher priority waited for 200 s, and simultaneous first jobs awaited each other until they committed unchecked.
- In an ordered stage, a ballot waited behind all queued inputs, so the election timed out and every worker joined unchecked. A `ReorderQueue` now opens replays first.

**Test.** `tests/coordinator/test_share_votes.py`, and the last two tests of `tests/faults/test_worker_check.py`.

## No timeout replaces a voter

A job whose lender had not committed since its last loan waited 120 s, and then committed unchecked. So did empty outputs of a stage's only worker or holder, without any wait.

- A job now commits nothing while the cluster has a second voter that it has not asked. The 120 s only count once it has excluded a worker, or it would try every worker of the cluster in turn.
- The timeout has moved to the lender, where it decides no row. A lender without a commit lends again after 120 s, and after twice as long each further time, so one of its inputs fits eventually. One that lacks a voter itself always lends.
- Empty outputs need a second voter too. They are collected first, because the table's first row releases them without running them again. They are confirmed after a quarter of the time since the last loss, or 120 s at most, at 8,192 inputs, or when their workers idle or drain.
  A single share alternates between two workers, and the stage's executors stay loaded.

**Measured** on real processes, one run each unless stated:

| Job | Result |
|---|---|
| `max_concurrency=1`; the holder, one of three workers, drops all rows | 120 of 120 rows |
| Three such jobs on three workers, without a limit | 120 of 120 rows each, after 70 to 109 s |
| Three jobs of 72 s on three workers, of which one computes other values | No wrong row and no unchecked worker, after 218 to 344 s |
| `max_concurrency=1`, three equal workers, no row at all; eight runs | 2.7 to 3.1 calls for each row. It was about 2.5 |
| Two jobs of 24 s without any row, on two workers | 60 and 87 s |

An independent test of this change found five more bugs, which are fixed:

- Only one job borrowed at a time, so one that had lost its workers blocked all later loans, and no timeout ended that. Each job now borrows among the workers that no earlier job needs.
- A job with a table without rows kept a borrowed worker until its end, also against a higher priority. It now keeps one only for the reports that have awaited it, and none if other jobs are due all its workers. The urgent job took 11 s instead of over 200.
- With a fixed interval of 120 s and a kill every minute, no empty output became due. The interval now starts at zero after each loss.
- The held inputs of a watching job counted as its demand, so its priority took both workers of a batch job again and again. They no longer count while it has or awaits a loan.
- A worker that had failed in an outage got no share for 4 minutes, so the other two tied. It now votes as soon as ballots differ.

A further test found that a job without rows could still keep a later first job from committing. A job that has lent a worker since its last commit now borrows first.
A worker also started its newest replay first, so the votes that a loan was made for starved (`tests/worker/test_replay_order.py`). The three later jobs now end after 50 to 145 s; they had no commit after 275 s.

**Open.** Empty outputs under a single share have two voters, so two differing workers can confirm each other. Hashes select them, so that they rarely share a host.
A majority of 7 would run each input three more times instead of once, in a stage that makes one call at a time.

**Cost.** Until its first row, a job with one worker borrows another again and again, which may leave the lender without any for minutes. On two workers, small first jobs beside a job with inputs of 30 s took 14 to 77 s instead of 4 s, and that job committed 17 of 40 inputs in 207 s instead of all.

**Test.** `tests/coordinator/test_second_voter.py`.

**Open regression.** On overloaded cores, the last independent test saw a later first job without a commit for 280 to 503 s beside a batch job without rows, in 4 of 4 runs.
The likely cause is that a worker which is borrowed again during its move counts as no loan. No fix was tried. The last test of that file shows this cause.
