# A job was "running" while none of its workers could get an input

**Found by** an independent test of the worker checks.

**Cause.** The job waited only once every candidate had a verdict. While any was being compared, as again after each exclusion, the status kept the ETA and the advice of the workers that had left.

**Fix.** After its replay, a job waits whenever a stage has no admitted worker, which is the fact that already pauses its routes. It costs nothing.

**Test.** `tests/coordinator/test_differing_status.py`.
