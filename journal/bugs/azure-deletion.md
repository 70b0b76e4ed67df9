# A repeated deletion on Azure stalled the job

**Found by** an independent test of the stores, whose proxy lost one reply to a deletion. The job then waited with "cannot delete ...: HTTP 404". a55ee90 passes.

**Cause.** Since [bug-gateway-responses](gateway-responses.md), a 404 without an error code is an outage once the service has sent one with a code. `obstore` deletes Azure's
blobs in batches, and reports a missing one without its code.

**Fix.** There, as for a service without codes, the blob is missing if the container is reachable and the 404 repeats.

**Cost.** A few more requests for each such deletion.

**Test.** `tests/storage/test_clouds.py::test_missing_objects_can_be_deleted_after_one_was_read`.
