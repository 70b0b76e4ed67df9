# Stored parts mixed two versions of a sidecar

**Found** by a review of the assumptions, and reproduced on real processes: after 72 inputs with sidecars, a long input's worker was killed and its sidecar rewritten. The committed input had rows of both versions.

**Cause.** A part's footer had the job's accepted observations. Those include only a stage's first 64 sidecars.

**Fix.** In a job with parts, each attempt collects the digests of the files that its input names, and of those for which the table has no room. They travel with its rows to the writer, also from peers, and each part stores them.
Once a retry is whole, the writer rejects the parts that have another version of a file than the retry or another part. A file above 16 MiB counts with its size and time, and one that the job's stages have written does not count.

**What failed.** Recording every sidecar in the table. The job committed no mixed input, but it excluded every new worker for the changed file, and still waited after 120 s. Each footer would also list every sidecar of the job:
7.7 MB for 100,000 synthetic observations.

**Any number of files.** An attempt first kept only 128, because each transfer and each footer had the whole list. Storing no parts beyond that limit would have stopped an input with a file per frame from finishing under churn.
The list is now a log of 16 bytes per file. Each link and each table's writer gets only what it lacks. Beyond 128 entries, a footer has only those after the last part whose upload had succeeded, with the log's id and its offset.
The retry joins the ranges of each log, and rejects the parts from the first outdated entry on, and those behind a gap. Starting a range at the previous part, stored or not, would leave a gap whenever a worker dies between two concurrent uploads.

**Cost.** A `stat` for each open of such a file, and one digest for each of its versions on each worker. A supervisor holds about 110 bytes per file of a running attempt, and its writer 16. Checking 1,000 parts with a million files took 0.5 s of CPU time.

**Limit.** A sidecar that changes while one attempt reads it again and again still gives that attempt both versions, as it does without parts.

**Tests.** `tests/faults/test_changed_sidecar.py`, `test_parts_are_used_only_with_one_version_of_each_sidecar` in `tests/table/test_stored_parts.py`, `test_part_depends_on_the_sidecars_of_all_earlier_parts` there, and `tests/worker/test_sidecar_log.py`.
