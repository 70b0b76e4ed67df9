# One worker that could not read the inputs stalled a job's replay

**Found by** an independent test of the rows. One of two workers lost the bucket of the inputs, and a table's second job committed nothing in 720 s.

**Cause.** A replay shares its sample among the admitted workers, and waits for every share. Its copy, which starts when it is stuck, shared the inputs again, also with the stuck worker.
No copy could start on the first trial's route.

**Fix.** A copy shares its inputs only among the workers without an unfinished replay, or else runs them on its own route. That may be the route of a trial that has shared its inputs.

**What failed.** A copy that used only its own route put 16 long inputs in front of that worker's share of the first trial.

**Cost.** None known. If the first copy lands on the stuck worker, the second starts 60 s later.

**Test.** `test_replay_ends_although_a_worker_with_a_share_of_its_inputs_hangs` in `tests/coordinator/test_long_replays.py`.
