# A forked process hung in its first request to a bucket

**Found by** a user test, whose `DataLoader` workers called `take` after their parent had read from S3.

**Cause.** `obstore` has one Tokio runtime, in a static of its extension module. A forked process inherits the runtime without its threads, so no socket is polled.
New clients do not help, and the library has no way to start another runtime.

| Option | Result |
|---|---|
| Raise an error in the child | No hang, but `fork` is the default of `DataLoader` and of `multiprocessing` up to Python 3.13 |
| Read S3 through presigned URLs with the blocking HTTP client | Covers neither writes, nor Google Cloud and Azure, nor the renewal of a role's credentials. Not built |
| Send the child's requests through a helper process | A second protocol for every operation. Not built |
| **Load a copy of the extension from a memfd** | The copy has its own statics. It covers all clouds and operations, and costs 15 MB in a child whose ancestor has used a bucket |

**The same kind.** Clients and HTTP pools are cached by process id. A file ignores a prefetch, or an open response, of another process: the first would never
complete, and the second would take bytes from the parent's socket. `deltalake` has a runtime of its own, which this does not cover.

**Tests.** `tests/storage/test_real_services.py`, `tests/storage/test_http_requests.py`

`deltalake` panics in such a child. A panic is no `Exception`, so it ended a pool's worker and left the pool waiting. `read_delta` now raises a `ManifestError` that names the start methods which work (`tests/sources/test_delta_fork.py`).

Catching the panic alone failed that test when freed memory was overwritten: the library first starts a thread, which can crash, also without Headrace. So a fork now records whether its parent has imported `deltalake` and has a Tokio thread, and `read_delta` then does not call it.
A parent whose only such threads are those of `obstore` is refused needlessly.
