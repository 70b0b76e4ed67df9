# A replay could hold all commits for ever

**Found by** an independent test of the cluster, and a review of the code.

**Symptom.** A job of 200,000 small inputs on a worker of 700 MiB never committed, if a slow sample had to run a second time. By
reading, a job also waited for ever if the one worker with its sample hung or could not reach the store.

**Cause.** The job's own outputs await the replay, and filled the worker's limit of attempts, so the sample could not start. And no
other worker got a sample whose holder stayed connected.

**Fix.** Controls and replays do not count against that limit. An unfinished group also goes to another worker after 15 s, and to further
ones at intervals that grow fourfold. The first complete result counts.

**Slow runs.** The job later passed its time limit in 4 of 13 runs on shared cores. That did not repeat in 45 runs, with busy loops on the same core, up to ten
copies on three cores, or a killed writer. Ten copies took 41 to 98 s, and no wait showed besides the expected ones. The sample runs twice, in batches
of 5 s, and a worker of 700 MiB is full after 72,000 outputs. The other inputs thus start after 20 to 53 s, and the job needs 15 s of CPU time.

**Cost.** A sample that takes an hour runs on up to five workers.

**Test.** `test_sample_that_one_worker_never_finishes_goes_to_another` in `tests/coordinator/test_replay.py`, and
`tests/worker/test_control_admission.py`.
