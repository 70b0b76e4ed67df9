# Workers of unequal sizes moved between two jobs for ever

**Found by** an independent test of the cluster under load.

**How it showed.** With workers of 600, 1,200 and 2,400 MiB, a second job never got one. Two workers drained in turn and rejoined the first job.

**Cause.** Ties between classes of workers were broken by the order of registration, and a worker that moves registers again.

**Fix.** The allocation sorts the workers by id. It costs one sort per allocation. That exposed another tie, which the order of
registration had hidden in a test: a job without a model could keep the only model worker. It now prefers the class that other jobs need least.

**Test.** `test_moves_end_although_unequal_workers_register_again_in_any_order` in `tests/coordinator/test_allocation.py`. Of 20,000 drawn
clusters, 2,044 never settled before the fix, and none after it.
