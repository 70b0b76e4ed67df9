# Stored parts mixed two versions of a sidecar

**Found** by a review of the assumptions, and reproduced on real processes: after 72 inputs with sidecars, a long input's worker was killed and its sidecar rewritten. The committed input had rows of both versions.

**Cause.** A part's footer had the job's accepted observations. Those include only a stage's first 64 sidecars.

**Fix.** In a job with parts, each attempt collects the digests of the files that its input names, and of those for which the table has no room. They travel with its rows to the writer, also from peers, and each part stores them.
Once a retry is whole, the writer rejects the parts that have another version of a file than the retry or another part. A file above 16 MiB counts with its size and time, and one that the job's stages have written does not count.

**What failed.** Recording every sidecar in the table. The job committed no mixed input, but it excluded every new worker for the changed file, and still waited after 120 s. Each footer would also list every sidecar of the job:
7.7 MB for 100,000 synthetic observations.

**Cost.** A `stat` for each open of such a file, and one digest for each of its versions on each worker. Each transfer of the attempt's rows lists them, in about 60 bytes each. Not measured.

**Still open.** An attempt keeps its first 128 files. With a file per frame, an unbounded list would make the transfers and the footers quadratic, and storing no parts beyond the limit would stop such inputs from finishing under churn.
A sidecar that changes while one attempt reads it again and again still gives that attempt both versions, as it does without parts.

**Tests.** `tests/faults/test_changed_sidecar.py`, `test_parts_are_used_only_with_one_version_of_each_sidecar` in `tests/table/test_stored_parts.py`, and for the limit `tests/known_issues/test_many_sidecars.py`.
