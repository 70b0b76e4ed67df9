# A start time as text changed the fingerprint, and `singledispatch` could not be sent

**Found by** an independent test of the Python client.

**Symptom.** A script with `STARTED_AT = datetime.now().isoformat()` was refused at its second run. One with `functools.singledispatch`
failed at submission.

**Cause.** Only numbers and date objects were recognized as start times, and only as a whole variable. The cache of `singledispatch` is a
`WeakKeyDictionary`, which pickle refuses.

**Fix.** Text that is entirely a time since the start of the process counts too, also as one of several arguments. A time inside other text
still counts, since a path such as `models/2027-01-09/` names new weights. The pickler copies a `WeakKeyDictionary` by its items.

**Cost.** A setting that is today's date in both of two runs is left to replay. A table that a55ee90 wrote from such a script needs one `"keep"`.

**Test.** `tests/pipeline/test_fingerprint_details.py`.
