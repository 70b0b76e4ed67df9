# A partition stalled a job although a working path existed

**Found by** an independent test of partitions, in 5 of 32 drawn layouts.

**How it showed.** No input finished if a worker could not reach an attempt's writer, its ordered host or any worker of the next stage,
or if the only share of `max_concurrency` was on a worker that was cut off from its peers or from the store.

**Cause.** `Pairing` avoided only the peers that a worker itself could not reach, so rows kept flowing into dead ends. Shares ignored
connectivity. A writer reports a stall only while it has rows, so it looked healthy again once its inputs were copied, and took those copies back by revocation.

**Fix.** Workers report the failed dials that blocked rows. If that lasts for 8 s, one of the two is excluded like a broken worker, provided
that the others can run all stages: preferably workers that all reach each other, or else a chain. If neither can be spared, one that cannot send
its own inputs on gives them up, and for 120 s it runs no stage after which its rows reach no writer. A writer counts as stalled until its next upload, for at most 120 s, and gets no inputs, and shares last.

**Tried first.** Exclusion alone left 2 of 32 new layouts stalled, and two later sets of 32 had one each. These led to the other rules. An independent test of them found that a stage stayed disabled after its other worker had died, so the loss of any worker now ends those 120 s.

**Chains and several jobs.** A segment without rows went straight to the writer or the ordered host, so it waited although each worker
reached the next. After a failed dial it now goes to a peer that runs a stage in between, also one that the sender has but no share of. The allocation among jobs ignores partitions, so
a job without any route now excludes a worker that one of another job could replace, and the allocation then exchanges them.

If no other route exists, a disabled stage may be one that the worker fuses with earlier ones, or one with a `max_concurrency`. One of 32 new
layouts stalled because the only decoder wrote its own inputs, and the last stage could not reach it. Such a worker now gets another writer for the rest of the job.
An independent test moved a partition to the substitute worker, which stopped commits for 60 s. Suspensions now end once no route remains.

**An input without rows in fused stages.** A test of chains stalled in 6 of 46 runs under load, with up to 50 inputs without rows repeating on the first worker.
The guess that the stage was never disabled was wrong. A job in which no input has a row stalled every time, and showed two causes. An executor sent a segment without rows to the queue of the
last *row* that it had emitted, and a new executor to the queue after all fused stages, from which no relay exists. The task's split now sets the destination at the start of each input.
And a relay needed an open link, which only an offer of rows opened. It now dials the assigned peers itself (`test_job_without_any_row_finishes_if_its_fused_stages_cannot_reach_the_writer`).

**A decoder's own writer.** An independent test of chains found that a job waited if its only usable decoder also wrote and could not reach the store,
although another writer could. If the writers of all usable lease holders are stalled and another is not, they now get that one, which restarts their
uncommitted inputs. They keep it until it stalls or leaves, since a return on a timer would restart long inputs for ever.
A first attempt seemed to fail, but its test had no working path: the decoder had to fetch its inputs from the store that it could not reach.

A redirection is now forgotten once no substitute is usable. Before, an old partition redirected a worker again whenever a writer joined,
and in an independent test of the core inputs of 50 s committed nothing for 280 s. That gap is now 88 s.

**An isolated worker.** The same test found that two jobs passed a worker that reached nobody back and forth, so the job that had had healthy workers committed nothing for 304 s.
Now only the job that gets workers first exchanges them freely, and any other once in 15 minutes. That gap is now 66 s.

That limit also stalled a later job at a second, unrelated partition. It now applies per worker: to both of the exchanged pair, and after the job's next upload only to the one that left.
With two isolated workers and uploads that trail an exchange by 30 s, the first of three simulated jobs has a route 95% of the time instead of 99%.
A worker that returns within 15 minutes and is partitioned again still stalls a later job, because the coordinator cannot tell it from one that has stayed isolated.

**Cost.** An excluded worker is idle for 30 s to 15 minutes, and its uncommitted inputs run again. If a worker writes but cannot run the first stage,
an outage of the whole store for over 30 s also repeats the uncommitted inputs.

**Tests.** `tests/coordinator/test_partitions.py`, and `test_job_finishes_while_two_workers_reach_no_worker_of_their_next_stage` in
`tests/faults/test_partitions.py`, with `test_inputs_without_rows_finish_if_each_worker_reaches_only_the_next` and
`test_only_decoder_uses_another_writer_while_it_is_partitioned_from_the_store`.
`test_two_jobs_exchange_the_workers_that_they_cannot_reach` and `test_later_job_exchanges_another_worker_once_the_remaining_one_has_had_a_route` in
`tests/coordinator/test_several_jobs.py`. `test_later_job_exchanges_the_same_worker_twice` in `tests/known_issues/test_job_lifecycle.py` is expected to fail.
