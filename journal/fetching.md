# Fetching: hundreds of requests in a process that pays for every thread

## Problem

The fetch executor must hide 100 ms of store latency, which takes hundreds of open requests for small objects. Its
writable virtual memory (`VmData`) is charged to the worker's budget, so a thread with a default stack costs 8 MiB. The
same stage also reads tiny cached files, where any fixed cost per object dominates.

All figures come from shared cores while other work ran (load average near 10), so CPU times are high. The remote store
was simulated: one asyncio process on loopback that delays each response by 100 ms, without TLS.

## Remote objects

One run each, with the bodies discarded:

| Client | Objects | Objects/s | CPU per object | VmData | Threads |
|---|---|---|---|---|---|
| `obstore.get_async`, defaults | 10 kB, 512 at once | 622 | 5.0 ms | 1,146 MiB | 529 |
| The same, one Tokio worker, 256 KiB stacks | 10 kB, 512 at once | 563 | 5.1 ms | 216 MiB | 514 |
| **`obstore.sign`, then aiohttp** | 10 kB, 512 at once | 3,089 | 0.3 ms | 37 MiB | 2 |
| `obstore.get_async`, defaults | 5 MB, 16 at once | 76 | 19.0 ms | 172 MiB | 36 |
| The same, one Tokio worker, 256 KiB stacks | 5 MB, 16 at once | 96 | 13.0 ms | 67 MiB | 20 |
| **`obstore.sign`, then aiohttp** | 5 MB, 16 at once | 96 | 6.3 ms | 32 MiB | 2 |

The wrong guess was that the Rust client would be the cheap one, and that `TOKIO_WORKER_THREADS` would bound its threads.
It started about one thread per request, presumably because each completion waits for the GIL on a thread of its own.

So `obstore` only resolves credentials and signs, and S3 and HTTP share one download path. The cost: a bucket policy can
forbid presigned URLs, and a skewed clock arrives as `AccessDenied`, which only its message tells from a forbidden object.

The finished fetcher, with a 32 MiB limit, three runs each, imports and ramp-up included:

| Objects | Objects/s | VmData |
|---|---|---|
| HTTP, 10 kB | 2,047 to 2,332 | 32 to 33 MiB |
| S3, 10 kB | 1,679 to 1,965 | 36 to 38 MiB |
| S3, 5 MB | 98 to 106 | 64 to 65 MiB |
| S3, 2,000 of 1 kB, then 700 of 2 MB | 495 to 515 | 97 to 119 MiB |

Latency alone would allow 5,120 small objects per second; at 0.4 to 0.6 ms each, one core is the limit. The last row is
the worst case for memory. A size is known only from the headers, and by then the client has read part of the body, so 512
waiting responses held up to 50 MiB outside the limit. That is why the number of open requests follows the mean size.

## Files

| Method | Files | Result, three runs |
|---|---|---|
| `open`, `fstat`, `read`, `close` in a bare loop | 1 kB, cached | 6.4 µs (best of five) |
| Always a pool of 32 threads | 1 kB, cached | 343 to 354 µs, and 501 to 531 µs of CPU |
| **Inline, pool after a slow read** | 1 kB, cached | 15 µs, no thread |
| **Inline, pool after a slow read** | 1 kB, `open` delayed by 20 ms (simulated) | 1,389 to 1,398 per second; 32 threads allow 1,600 |
| **Inline, pool after a slow read** | 5 MB, cached | 1.2 to 1.3 ms; 5.0 to 5.7 ms with the default `malloc` thresholds |

`RWF_NOWAIT` was considered and not built: it does not cover `open`, where a network mount blocks. Instead a read that
is slow, and during whose batch the thread slept, moves work to the pool for 20 times its duration. The driving thread is
then blocked about 5% of the time, and preemption on a busy machine does not trigger the pool. A hard mount that hangs
does block the driving thread.

## Rules that came from reasoning, not measurement

- A request never waits while it holds bytes. A chunked body that outgrows its reservation and cannot extend it starts
  again with four times as much. Two growing bodies would otherwise deadlock.
- Servers drop responses that stall under backpressure. Such a failure is not counted, and the retry keeps its
  reservation. Otherwise a slow model could send valid inputs to the error table.
- At the end of a job no other request shows whether a host is healthy, so a failing URL triggers a one-byte request for
  the last URL that the host served. Without it, one URL that answers 500 would hold the job for 15 minutes.
- The retries of `obstore` are off. After a lost reply, a hidden retry of put-if-absent reports its own write as a conflict.

## A deadlock that single-fault tests missed

The retry that keeps its reservation first went back into the queue for a request slot, while all slots were held by
responses that waited for its bytes. Every test of one fault passed. A random mix of faults, sizes and cancellations
stalled after about 110 objects. The retry now keeps its slot, and that mix is a test.

## Connections after a conflict

On MinIO, 85 of 200 reads that directly followed a refused put-if-absent failed on the pooled connection, against 0 of 200
after a successful put. Put-if-absent now uses a new connection each time, at the cost of one handshake per commit.

## Timeouts

`timeout_s` never fired, because the supervisor's step timeout sees a fetch executor that is always making progress on
something. A plain deadline per request would blame inputs for outages and for backpressure. So the clock stops while a
request waits for a slot or for bytes, and at its end the last object that the store served is requested as a control. If
that fails, or if other failed requests have recovered meanwhile, the timeout starts again.

The first version failed the request as soon as the control succeeded. A test whose outage ended just before the deadline
got a false failure. The second allowed one more attempt, and still failed one run in a few, because the backoff delay was
longer than the timeout. The last attempt now waits only for `Retry-After`.

## Error codes

A list of the codes that are the store's fault missed `TokenRefreshRequired` and every `KMS.*` code, and the three clouds
document hundreds. The list is now of the ten or so that concern one object. An unknown code stops the job, which can be
resumed, instead of marking valid inputs as bad.

## Keys that obstore refuses

One key with `//` or a tab makes `obstore` discard its whole page of 1,000 keys, and it cannot address that object either.

| Option | Result |
|---|---|
| Resume after the key that the error names | Loses the keys before it in the page. |
| `pyarrow.fs` | Not built: its listing has no ETag. |
| `botocore`, or our own signing | Not built: a second chain of credentials. |
| **Put the query or the key into the endpoint, and let `obstore` sign it** | MinIO accepts the signatures. Used only after an error. |

Google Cloud and Azure cannot sign with their usual credentials, so their listings still stop at such a key.

## One copy of a large object

An object was in memory twice: in the fetch executor and the arena, then in the arena and the receiver, whose `bytes`
cannot be a view. Reading straight into the arena would have removed only the first. An object above an eighth of the
budget now travels as a reference that reads it when it is unpickled: 520 MiB fit a budget of 1,024 MiB. Its download no
longer overlaps the previous input's work, for which there was little room at that size.

## Google Cloud and Azure

Signing there needs a private key or a request per URL, so `obstore` downloads the objects. A job of 4,000 objects of
10 kB from Azurite, on four cores, one run each:

| Client | Wall time | Fetch executor's CPU | Supervisor's CPU |
|---|---|---|---|
| `get_async` (commit ba3c350) | 13.8 s | 9.9 s | 8.0 s |
| Blocking `get` on up to 512 threads | 5.0 s | 5.4 s | 1.2 s |
| **On 64 threads** | 3.6 s | 3.5 s | 0.9 s |
| On 32 threads | 4.3 s | 4.7 s | 0.9 s |

A benchmark of the fetcher alone showed no difference, at 1.0 to 1.7 ms per object for both, and led to the wrong choice
first. Most of the cost appeared only inside a worker, presumably because the gate handles the mappings of every new
thread. The same job on MinIO, through presigned URLs, took 2.8 s of the fetch executor's CPU.

## Ranged reads

A decoder gets an object of 32 MiB or more as a file. The readahead used to double and to reset at any seek, but a
demuxer seeks over every audio chunk. It is now half the length of the current run, and a run survives short forward
seeks. Ten seconds (10.1 MB) of a 2.0 GB MP4 made MinIO send 15.7, 18.5 and 18.9 MB. The rest is the index, the
frames since the previous key frame, up to 4 MiB of readahead, and what the first response had sent when its size
became known. A HEAD request would avoid the last, at the price of one more round trip for every small object.

## What is left of the cost of a small file

The fetcher takes 8.0 µs for a cached file of two bytes, and a bare loop of `open`, `fstat`, `read` and `close` takes 5.5
(best of seven on an idle core). That difference is 1% of an input of `million-inputs`, so it was left alone.

## The window beside the planner

The plan now sizes the number of submitted fetches and starts them slowly, so the window's limit on growth looked
redundant. Without it, 20 fast responses opened the window fully, and 312 requests were still open after 200 congested
responses, instead of 4. It stays.

## Whole jobs on the three emulators

A whole job that lists and fetches objects, and writes its table to their bucket:

| Objects | `s3://`, MinIO | `gs://`, fake-gcs-server | `az://`, Azurite |
|---|---|---|---|
| 10 of 10 kB | 0.3 (0.3–0.4) s | 0.4 (0.3–0.4) s | 0.4 (0.4–0.5) s |
| 100 of 10 MB | 1.8 (1.5–2.2) s | 3.3 (3.1–4.1) s | 3.3 (3.2–3.7) s |
| 5,000 of 10 kB | 3.0 (2.7–3.0) s | 7.3 (6.2–13.8) s | 40 (40–56) s |
| The worker's CPU time for those | 5.2 (4.6–5.4) s | 8.5 (7.2–8.5) s | 12.4 (10.7–12.6) s |
| `take(5)` of those | 0.25 (0.23–0.53) s | 0.14 (0.14–0.16) s | 0.97 (0.72–1.02) s |

The real services were not measured. With 5,000 objects, Azurite uses a whole core for the length of the
job, and a plain loop of reads is no faster.
