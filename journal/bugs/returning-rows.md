# Rows that returned to a full worker stalled the job

**Found by** an independent test of unequal workers.

**How it showed.** A worker of 450 MiB decoded and wrote rows of 40 MiB, and another embedded them. The job stopped for 30 s at a time,
and reported that the output store did not answer.

**Cause.** The writer waited for memory that decoders and rows for the peer held, and so granted no credit. The peer accepted no rows, because
its own could not leave. Only offers to an ordered stage counted as such a mutual wait. The upload's timer ran meanwhile.

**Fix.** An offer to any stage after one for which rows must leave starts the remedies after 2 s. The peer may only be slow, so until the
30 s have passed, they restart the suspect at most once and fail nothing. The upload's timer stops while the writer waits for memory.
Six jobs that had taken 49 to 98 s, or had not ended after 100 s, took 23 to 47 s, in one run each.

**Cost.** With a slow peer, a full worker restarts other inputs after 2 s instead of 30 s. Four jobs with such a peer took no longer.

**Tests.** `test_writer_gets_memory_within_3_s_only_if_the_peer_awaits_its_credit` in `tests/worker/test_writer_memory.py`, and
`test_wait_for_memory_does_not_count_towards_a_stall` in `tests/worker/test_bundles.py`.

**Open.** With rows of 80 MiB and a peer that takes 1.5 s for each, a long input can start again every 30 s, as before. Its next row takes the
memory that a returning row needs, and no window is smaller than one row. An earlier restart would not help: the decoder would have to
leave a reserve for rows that are on other workers, which was not tried. `tests/faults/test_small_writers.py` has the job.

## The credit deadlock

**Cause.** The open case, and the same beside a large model, are one deadlock. A queued row for the peer holds the memory that a returning row, or its stage, needs.
The peer has memory for that row, but its window is full, and stays so until this worker takes its output. A trace showed a peer with 1.5 GiB free and 13 queued rows.

| Option | Result |
|---|---|
| The decoder leaves room for a returning row | Not built. In the trace it had sent 14 rows before the first returned, so no size was known, and the row that blocked was queued by then |
| Spill the queued row to disk | Not built. The supervisor would block on the disk |
| **The sender tells the peer that its offer blocks a later stage** | Chosen |

**Fix.** When no executor can work, and a stage that is not upstream lacks memory, the worker sends `ExpediteOffer`. The peer then takes one offer beyond its window, if its memory has room beside the output of its running calls.
A denied offer gets the freed memory before the decoder's next block. The deadlines of the other remedies count from the last such transfer.
Each row that the peer takes lets one return, so its backlog does not grow. A decoder that lacks memory itself sends nothing, which keeps the backpressure.

| Job, one run each on a loaded machine | Before | After |
|---|---|---|
| 20 rows of 80 MiB, and 30 s of the peer's calls | Unfinished after 55 s | 41 s |
| Rows of 30 MiB beside a model of 330 MiB | Unfinished after 35 s | 17 s |
| Four jobs with 60 to 120 rows of 45 to 70 MiB, and peers of 450 to 1,000 MiB | | 26 to 43 s, without an entry |

**Cost.** A new message between workers, and up to a tick of 0.1 s for each such row. If the peer has no memory either, the earlier remedies apply.

**Tests.** `tests/worker/test_returning_rows.py`, and the jobs in `tests/faults/test_returning_rows.py`.

## The jobs' tests were too weak

**Found by** a review. With rows of 72 MiB and 200 s, the first job's test also passed before the fix. With rows of 80 MiB, that version took 92 s, and the fixed one 39 s, in one run each.
A limit of 55 s on real processes would fail under load, and on Python 3.15 rows of 80 MiB do not fit.

`tests/simulation/test_returning_rows.py` therefore runs both jobs with their first sizes and limits, in virtual time, and with executors that copy their rows.
They take 34 and 12.5 simulated seconds. Before the fix, 5 of the first job's 6 cases exceed 55 s, and the second job does not end.

**Open.** The decoder's next row, a returning row and its copy in the next stage are in memory at once, so the input needs three rows although each stage needs two.
The supervisor cannot know that an allocation of a generator starts a row, so it would have to hold every allocation of a decoder whose rows are on a peer, which would make it run in turn with that peer. That was not built.
