# A job ran a manifest that was overwritten during an outage of its store

**Found by** an independent test of `bugs/overwritten-manifest.md`.

**How it showed.** With the manifest's store down, `submit` returned after 5 s. The job ran whatever the manifest held at the
coordinator's next successful read. If the manifest was under a table's URI, `submit` instead blocked for 600 s.

**Cause.** Nothing related a late read to the time of the submission. An outage notice that contained a table's URI was taken for that table's.

**Fix.** A job that is confirmed without its manifest records that. After the late read, each file's modification time must precede
the submission plus 2.5 s, or the job stops. Any notice that names the manifest now ends the wait.

**Rejected.** Blocking `submit` for the whole outage needs no clock, but hangs `run --detach`. The time check alone would fail every job whose
HTTP server sends no `Last-Modified` and is down for 5 s, so `submit` waits 11 s for HTTP. A first version waited 30 s, which failed
the test that `submit` returns during an outage.

**Cost.** After an outage at submission, a job fails needlessly if the store's clock is over 2.5 s ahead and the manifest is that new, or if the outage
exceeds 11 s and the server sends no `Last-Modified`.

**Not fixed.** The check misses the deletion of one file of a pattern, and an overwrite within the lag of a store's slow clock.
No later read can show either: a bucket keeps no trace of a deleted object, and its clock's lag during the outage is unknown. Three attempts were undone:

| Attempt | Result |
|---|---|
| `submit` waits 45 s for a glob or a name without a suffix, and a late read of any pattern stops the job | It detected the deletion. It also failed unchanged jobs that succeed without it: a glob after 60 s of HTTP 503, and after 8 s a directory named `m.csv`, which cannot be told from a file while the store is down |
| A file must be 15 minutes older than the submission, which is the skew that S3 accepts | An unchanged manifest that was written just before `submit` failed after an outage of 7 s. `obstore` does not expose the `Date` header, with which the lag could be measured |
| `submit` waits through the outage, for up to 600 s | This closes both gaps for that long, but `submit` and `run --detach` block without a message. It failed six tests that require the confirmation during an outage |

Two tests in `tests/known_issues/test_job_lifecycle.py` show the gaps.

**Tests.** `tests/faults/test_job_requests.py`, and `test_job_fails_if_its_manifest_changes_during_an_outage` in `tests/coordinator/test_job_order.py`.
