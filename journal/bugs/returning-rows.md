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
