# A job ran a manifest that was written after its submission

**Found by** two independent tests of the cluster: one overwrote the manifest and restarted the coordinator, and one
overwrote it while the job was queued.

**How it showed.** The job succeeded, and none of its own inputs had an outcome.

**Cause.** The job's record named the manifest, and each start read whatever was there.

**Fix.** The coordinator lists the files at submission. Up to 16 MiB it keeps their content in the job's position, which is
in `--state` and in the submitting client. Of larger ones it keeps size and version, and the job stops if those change.
A manifest that does not exist at submission is read when the job starts, as before.

**Rejected.** A fingerprint from the first start misses the queued job. Hashes of the ids would allow a manifest to grow, but
need a full scan at submission and 320 MB for 40 million inputs.

**Cost.** Up to 16 MiB per unfinished job in the coordinator and in `--state`, and a listing and a read at submission. A large
manifest that is extended or touched during a job now stops that job at the next restart.

**Tests.** `tests/sources/test_pinning.py`, and `test_job_runs_the_manifest_of_its_submission` in `tests/coordinator/test_server.py`.
