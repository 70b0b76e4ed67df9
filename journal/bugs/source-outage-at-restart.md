# A job failed if its coordinator restarted while the source was unmounted or forbidden

**Found by** an independent test of the core, with shards on a lost mount and behind a 403.

**Symptom.** A job that waits through such a fault failed with "no file matches" or "HTTP 403" if its coordinator changed meanwhile. Its commits stayed.

**Cause.** The successor lists the source again, and judged the result like that of a new job, where a missing file is a typo.

**Fix.** A `ManifestError` records whether a file was missing or refused, as opposed to invalid. A recovered job then opens its source again for the 10 minutes
that its workers would wait, and its status names the cause. Each attempt also checks again that the job has not ended.

**Rejected.** Retrying every `ManifestError` would delay the report of a manifest that has changed or is invalid.

**Cost.** A job whose source was really deleted, or that was still queued with a wrong pattern, fails 10 minutes later after a restart.
A directory that is restored file by file during that time is listed as soon as it has one match, so the job must be submitted again for the others.

**Test.** `tests/coordinator/test_source_outages.py`.
