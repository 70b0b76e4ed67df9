# A worker with noisy output that joins a later job first is admitted

**Found by** an independent test of untried leads. It is open.

**How it showed.** The only worker at a job's start added random noise to its embeddings. All 400 new rows were wrong, and two healthy workers that joined after the first commit were excluded.
If a healthy worker was admitted first, or all had connected before the job, the noisy one was excluded.

**Cause.** Without an admitted worker, a candidate's own repetitions decide which fields are random.

**Why it stays.** Until another worker joins, the coordinator gets the same messages from a healthy worker whose model samples, and that job must commit.

| Option | Verdict |
|---|---|
| Fail the job once a later worker reproduces such a field | Not built. It comes after the wrong commits, and a field that only sometimes varies, such as a sampled label, is reproduced by chance |
| Record in the table which fields an earlier job found reproducible | Not built. It would work for tables whose jobs have compared rows, but changes the format, and would refuse a pipeline whose field varies only for some inputs |

**Test.** `tests/known_issues/test_noisy_first_worker.py`, expected to fail.
