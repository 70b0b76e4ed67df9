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
