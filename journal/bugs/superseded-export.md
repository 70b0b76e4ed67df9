# A cluster export waited for 10 minutes beside another export

**Found by** an independent test of the operator's tools.

**Symptom.** A second export of a target finished while a worker of the first was slow. The first blamed that worker's mount, and ended after about 11 minutes.

**Cause.** The second export deleted the table of the first one's job, and a worker that cannot read its job's marker counts as faulty.

**Fix.** The client checks its generation with each status, and cancels its job once another export has published. A worker skips the copies of a superseded task.

**Cost.** One check of the target for each status.

**Test.** `test_cluster_export_cancels_its_job_once_another_export_has_finished`.
