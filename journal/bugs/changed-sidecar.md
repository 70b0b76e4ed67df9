# Stored parts mix two versions of a sidecar (open)

**Found** by a review of the assumptions, and reproduced on real processes: after 72 inputs with sidecars, a long input's worker was killed and its sidecar rewritten. The committed input had rows of both versions.

**Cause.** A part's footer has the job's accepted observations. Those include only a stage's first 64 sidecars.

**Attempt.** Without that limit the job committed no mixed input, but it excluded every new worker for the changed file, and still waited after 120 s. Each footer would also list every sidecar of the job:
7.7 MB for 100,000 synthetic observations. It was not kept.

**Not tried.** Storing no parts of an input with such a sidecar would stop long inputs from finishing under churn. The bug can be fixed: each segment would carry the stamps of the sidecars that its
stages have opened, also from other workers, to the writer. That would store them with the part, and reject the parts of an input whose stamps differ.

**Test.** `tests/known_issues/test_changed_sidecar.py`.
