# "keep" without new inputs did not adopt a changed file

**Found by** an independent test of weekly use.

**Symptom.** The job succeeded, and the next one was refused for the same file.

**Cause.** No constructor ran, so the table kept its record.

**Fix.** If the table records files or code, such a job runs the replay's sample, and ignores the verdict. If the workers have then accepted a value that another job would refuse, the table starts the revision of "keep" with it.
Otherwise nothing is committed, so the next job is still replayed.

**Rejected.** Dropping the record, or marking it as not binding: the next job could then bring any weights.

**Cost.** That job needs a worker and loads its models. If no committed input can run, its message says that the record is unchanged.

**Tests.** `tests/end_to_end/test_idle_keep.py`.
