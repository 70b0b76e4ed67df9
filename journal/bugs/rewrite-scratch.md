# Rewrites of a remote table ignored `--scratch-limit`

**Found by** an independent test of the core. With an S3 table and a limit of 100 MiB, `compact --address` used 253 MiB, and a replacement or
deletion after a compaction 505.

**Cause.** A rewrite downloaded its whole source, and wrote its whole copy before the upload.

**Fix.** A worker's rewrites share a quarter of the limit. A source above half of a task's share is read in ranges. A copy above it
is uploaded after each row group, and its local file becomes a hole. If that upload fails, the task starts again. The same commands
then used 13 to 22 MiB.

That quarter is not taken from spilled rows, which would refuse inputs that fit today. So the limit can still be exceeded by a quarter if
spilled rows and pending uploads fill it during a rewrite.

**Cost.** A streamed copy uploads one part at a time. Smaller files take the same path as before.

**Test.** `tests/table/test_rewrite_scratch.py`
