# A nearly full worker failed its job only on a loaded machine

**Found by** the project's tests. `test_writer_is_restarted_for_its_memory_while_replay_delays_its_commit` failed in 1 of 17 runs under load.

**How it showed.** The job failed with "stage 'Model' needs at least 337.6 MiB". With a sleep of 1 s in the constructor, 4 of 4 runs did.

**Cause.** A worker gives up after four loads of a model without progress, or 32 starts of another stage. Any stage that had once taken
0.4 s to start counted as a model.

**Fix.** For this count, a model has a resource or takes 5 s to start. With the same sleep, 2 of 2 runs succeed.

**Cost.** A stage without resources that starts within 5 s and does not fit is started up to 32 times before its job fails.
In an independent test that took 19 loads and 52 s, instead of 4 and 11 s.

**Test.** `test_start_that_load_has_delayed_does_not_count_as_a_model_load` in `tests/worker/test_evidence.py`.
