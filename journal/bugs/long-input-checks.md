# Checks and replays outlasted short-lived workers

**Found by** an independent test at the limits, and by reading for its leads.

| Symptom | Cause | Fix |
|---|---|---|
| With one row per input, five pairs of workers that each lived for 3.7 inputs committed nothing | A check ran inputs until they had 16 rows, up to 4 at once | It runs them in turn, and stops once its stages have computed for 1 s. The heartbeats' `busy_s` excludes the model's load |
| Three candidates that died during their checks made an input unsafe, and without a safe input workers joined unchecked | A death counted like a lost executor | Deaths only reorder the sample. A candidate is exempt only after losses that it has survived itself |
| A job's replay ran up to 16 whole inputs on one worker, and started again after each loss | One lease, and no result was kept | The admitted workers share the inputs. Finished outputs are kept, and after a loss each input has its own lease |
| A later job admitted 29 workers per second at 50 ms from the store | `read_output` opened each file twice, with several range requests each time | It opens a file once, and loads one of up to 512 KiB with one request. Files with equal digests were already read only once |
| A changed worker that alternated with an unchanged one made the number of rows look random, and its rows were committed | The two whole repetitions resumed from the parts of either worker | A repetition's parts are named after its route |

**What failed.**

- Stopping every check after one input. A random field with few values then looks stable in a quarter of the checks, which refuses an unchanged pipeline.
  So only a match is accepted after one input. A difference still needs 4, and those of earlier candidates count.
- Choosing the replay's routes when it starts. Only the first worker is admitted by then, and it got all inputs. They are now assigned in rounds.
- Not built: letting a candidate work while its commits are held. Its check takes the same time of its model, and a faulty one would spoil the files of its peers.

**Cost.** A check of inputs that take over a second compares only one of them. A check of short inputs with few rows takes up to 4 round trips instead of 1.
A replay fails after 20 losses if both a column and the number of rows are random and no worker lives long enough to repeat an input twice.
A check uses no stored parts, so a worker must live long enough for the first 16 rows of an input.

**Test.** `tests/coordinator/test_long_replays.py`, `test_file_of_a_replay_is_opened_once` in `tests/table/test_output_cache.py`, and
`test_row_count_of_alternating_workers_is_not_random` in `tests/faults/test_changed_environment.py`.
