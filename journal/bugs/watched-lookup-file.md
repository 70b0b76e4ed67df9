# A watching job mixed two versions of a lookup file

**Found by** an independent test of the core.

**Symptom.** A lookup file was replaced while a long first input ran. That input got 19 rows of the old file and 21 of the new. With six concurrent async calls, three inputs had each.

**Cause.** A watching job accepted a new content whenever the file's readers so far included a running input. It never asked whether that input had changed.

**Fix.** Only an input that [names the file](lazy-weights.md) is its reader, and the observation carries that input's position. A new content needs another position, which only a new version of the input has.

**Cost.** A sidecar that is replaced while the old version of its input still opens it now excludes the worker, as in a finite job.

**Test.** `test_sidecar_changes_in_a_watching_job_only_with_a_new_position` in `tests/coordinator/test_agreement.py`.
