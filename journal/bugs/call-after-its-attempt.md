# A call that outlasted its attempt recorded its sidecar as shared

**Found by** the test of [changed sidecars](changed-sidecar.md), which had to tolerate an excluded worker.

**Symptom.** A worker was killed, and a call for the same input went on elsewhere and opened that input's sidecar. The table recorded the file as one of no input, so its next change excluded workers or refused the job.

**Cause.** The supervisor looked the running input up among its live attempts, and found none. A file without a reader counts as shared.

**Fix.** It keeps an ended attempt for as long as an executor has a task with it. A row that another executor has taken over counts too.

**Rejected.** Ignoring such an open, because its rows are discarded: the call may load a model that later calls use. Replacing the executor instead would cost a load for each retry.

**Cost.** One pass over the executors' tasks when an attempt fails or a canary ends.

**Tests.** `tests/worker/test_ended_attempts.py`, `tests/faults/test_changed_sidecar.py`.
