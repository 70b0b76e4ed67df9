# A replay could hold all commits for ever

**Found by** an independent test of the cluster, and a review of the code.

**Symptom.** A job of 200,000 small inputs on a worker of 700 MiB never committed, if a slow sample had to run a second time. By
reading, a job also waited for ever if the one worker with its sample hung or could not reach the store.

**Cause.** The job's own outputs await the replay, and filled the worker's limit of attempts, so the sample could not start. And no
other worker got a sample whose holder stayed connected.

**Fix.** Controls and replays do not count against that limit. An unfinished group also goes to another worker after 15 s, and to further
ones at intervals that grow fourfold. The first complete result counts.

**Cost.** A sample that takes an hour runs on up to five workers.

**Test.** `test_sample_that_one_worker_never_finishes_goes_to_another` in `tests/coordinator/test_replay.py`, and
`tests/worker/test_control_admission.py`.
