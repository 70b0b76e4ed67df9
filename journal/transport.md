# Transport

## Problem

One transport serves three loads. A supervisor receives 2 GB/s of 1 to 4 MiB batches in about half a core, into memory that
its ledger has reserved. A coordinator holds over 1,000 connections, which all return at once after a restart. Executors
exchange small messages with their supervisor. Every TCP connection proves the token, and is encrypted between hosts.

## Options

A spike before the implementation measured these on loopback with 1 MiB batches. CPU is that of both processes, and
differences under 30% were noise. The last column is the memory growth when 1 GiB was offered to a receiver that did not read.

| Option | GB/s | CPU-s/GB | Memory outside the ledger |
|---|---|---|---|
| Blocking thread, `recv_into` | 3.1 | 0.48 | none |
| Blocking thread with TLS | 0.99 | 2.0 | none |
| asyncio transport, `BufferedProtocol` | 2.8 | 0.58 | 1,020 MiB in the sender, ignoring `pause_writing` |
| uvloop transport, `BufferedProtocol` | 2.7 | 0.55 | none |
| asyncio `StreamReader` | 0.33 | 3.4 | not measured |
| pyzmq | 4.1 | 0.48 | 541 MiB in the receiver; 24 MiB with a high-water mark of 2 |
| Arrow Flight | 1.4 | 1.9 | 11 MiB |

The plan was uvloop's transport. We drive non-blocking sockets through `add_reader` and `add_writer` instead, because:

- uvloop's TLS layer takes 287 KiB of data segment per connection (31 KiB resident while idle), against 25 KiB (24 resident)
  for a plain `SSLSocket`. One run each, 1,000 endpoints in one process.
- A transport does not report when one particular buffer has been sent. Arena space must be released at exactly that point,
  and a stream offset per payload gives it.
- In the spike a saturated uvloop server had accepted only 450 to 624 of 1,000 connections after 4.5 s. Our listener accepts
  up to 128 per event.
- The handshake is a generator over a socket, so the blocking client and the event loop share one implementation.

## Result

`python -m benchmarks.transport`, TLS off and on alternately, median (range) of 3 runs. CPU is the receiver's alone. The 16
cores were shared with other test runs (load average 20 to 30), so these figures are pessimistic.

| Scenario | Plain | TLS |
|---|---|---|
| 64 KiB payloads, GB/s | 1.44 (1.44 to 1.54) | 0.53 (0.52 to 0.58) |
| CPU-s/GB | 0.63 (0.61 to 0.63) | 1.62 (1.42 to 1.67) |
| 1 MiB payloads, GB/s | 2.49 (2.49 to 2.60) | 0.73 (0.68 to 0.75) |
| CPU-s/GB | 0.27 (0.26 to 0.27) | 1.29 (1.27 to 1.41) |
| 4 MiB payloads, GB/s | 2.00 (1.82 to 2.16) | 0.73 (0.69 to 0.76) |
| CPU-s/GB | 0.29 (0.26 to 0.30) | 1.29 (1.24 to 1.39) |
| Round trip, 1 in flight, CPU µs | 47 (40 to 59) | 89 (83 to 104) |
| Round trip, 64 in flight, CPU µs | 3.1 (2.9 to 3.8) | 3.1 (3.1 to 4.3) |
| 2,000 connections at once, s | 0.89 (0.82 to 1.06) | 12.7 (11.5 to 12.9) |
| Resident KiB per connection | 5.4 (4.8 to 5.5) | 26.4 (26.3 to 26.9) |

An earlier series on the same data path gave 1.96 GB/s at 0.31 CPU-s/GB for 1 MiB, and 2.25 GB/s at 0.26 for 4 MiB. So
2 GB/s costs 0.52 to 0.61 of a core. A lone message costs 15 times as much as a pipelined one, which is why all sends of one
event loop iteration share a system call.

TLS costs about 4.5 times the CPU per byte; the `ssl` module moves one 16 KiB record per call. On loopback it protects nothing,
so `force_tls` is off by default. One supervisor saturates at about 0.7 GB/s with TLS, and `--no-tls` is the remedy on a
trusted network. Kernel TLS was not tried.

## Threads do not make TLS faster

A model that takes 20,000 frames of 224×224 per second needs 3 GB/s, four times what one supervisor decrypts. OpenSSL runs
without the GIL, so we expected one thread per link to scale. f6e6cb3 built that, with an event loop in each thread, and
b873656 removed it. All figures are from virtual machines of 8 cores, on loopback.

| `benchmarks feeding` with 4 s of model time, 3 alternating runs | Supervisor's loop | Threads |
|---|---|---|
| Efficiency with TLS | 0.21 to 0.22 | 0.22 to 0.23 |
| CPU-s/GB of all supervisors | 3.4 to 3.6 | 5.0 to 5.2 |
| Efficiency without TLS | 0.41 to 0.45 | 0.36 to 0.41 |
| CPU-s/GB of all supervisors | 1.5 to 1.6 | 2.0 to 2.2 |
| Efficiency of `disaggregated` with half the cores and slots and 300 clips; bare 0.98 | 0.82 to 0.84 | 0.84 to 0.85 |

The `ssl` module returns one record per call, so 3 GB/s means taking the GIL 180,000 times a second, in competition with
the supervisor. A spike with only sockets shows the ceiling (one or two runs each):

| Receiver | GB/s | Its CPU-s/GB | The sender's |
|---|---|---|---|
| One thread, no encryption | 3.0 | 0.17 | 0.34 |
| One thread, TLS | 0.72 | 1.0 | 1.4 |
| Three threads, TLS | 1.7 | 1.4 | 1.1 |
| The same, beside a thread that runs Python 30% of the time | 0.8 to 1.0 | 1.8 | 1.2 |
| The same, through `MemoryBIO` with reads of 256 KiB | 0.9 | 1.5 | 1.0 |
| The same, with `cryptography`'s AES-256-GCM on records of 512 KiB instead of TLS | 3.8 | 0.43 | 0.67 |

| Other option | Outcome |
|---|---|
| **Read a payload's records in one short loop** | Efficiency with TLS 0.19 to 0.22, against 0.17 to 0.19 (3 s of model time, 3 alternating runs) |
| Threads, and up to 6 links per peer while payloads queue | One decoder of 6 cores: 0.19, against 0.18 without that and the short loop. Three decoders: 0.14 and 0.19, against 0.17 and 0.22 without threads on the same machines. Single runs; not kept |
| `TCP_CORK`; also `SO_RCVLOWAT` | 0.244 and 0.235, against 0.239 |
| Large AES-GCM records, under a key that is sent inside TLS | The only option that carried 3 GB/s. Rejected then, because the record layer would be our own code. See the next section |
| A process per link | Not built. It would avoid the GIL, and take 3 cores on the receiver and a process's memory per link |
| Kernel TLS | Not tried: the development machine's kernel lacks it |
| `sendfile` from the arena | Not built: it helps only a sender without TLS, and a block could be reused while the peer still reads it |

Without TLS, a transfer is one copy in the kernel at each end: in `disaggregated`, `recv_into` is 85% of the receiving
supervisor's samples. In `feeding` the model then hardly lacks rows. Its calls have about 74 rows, or 3.7 ms, and it waits
for output blocks 13 to 32% of the time.

## One key per payload

**The roofline.** At 3 GB/s, the `ssl` module costs the supervisors 2.1 CPU-s/GB, and the receiver's one thread 0.95 of
that. So it needs 2.9 cores in one process. Copying frames into the arena and into batches takes 1.1 more cores in all.
`cryptography` brings a newer OpenSSL, whose AES-GCM runs at 18.8 GB/s in cache on one thread, and at 38.8 on three.

**Chosen: each payload gets a random AES-256-GCM key, which travels through TLS** (bd8caa2). That answers the objection
to large records: there are no nonces to count, no sequence numbers and no rekeying, and TLS still decides order and replay.
The ciphertext follows on the same socket, so it stays ordered with `SettleAttempts`. That relies on OpenSSL not reading
ahead, as `SSLSocket.unwrap` does. If it did, a tag or a record would fail and the link would close. The tests pass with
Python 3.11 and OpenSSL 3.0, with 3.15 and 3.6, and with `cryptography` 43 and 51. No cryptographer has reviewed it.

Each step, with 10 s of model time and all four workers on 8 cores of a busy machine. All runs are listed.

| Step | Efficiency with TLS | Without |
|---|---|---|
| Before | 0.33 | 0.69 |
| One key per payload, on the supervisor's loop | 0.62 | |
| Payloads above 512 KiB are received by four threads | 0.69 | 0.71 |
| Batches of 192; 384; 768 rows instead of 64, with 3 to 11% of the cores stolen | 0.72; 0.66, 0.79; 0.64 | |
| 384 rows, one buffer per payload instead of one per block, and memory sampled every 3 s instead of 0.2 s | 0.84, 0.90 | |
| Blocks of 256 KiB; of 1 MiB, instead of 512 KiB | 0.87, 0.84; 0.81, 0.88 | |
| The planner chooses the batch (64d27c9) | 0.87, 0.85 | 0.87 |

Threads gain now, because they take the GIL once per block and not once per record. Decrypting in place would save the
buffer, but `cryptography` refuses overlapping buffers. [Cost of TLS](#cost-of-tls) has the whole benchmark.

**Wrong guess: a task above 12 MiB gains nothing.** That was 64 rows, or 3.2 ms of this model, and each call loses about
0.5 ms to wakeups and the GIL. 64d27c9 gave a stage that holds a resource and waits calls of at least 25 ms.

Calls of 60 ms, which a real GPU needs, then gave 1,024 rows, more than the queue's window of 112 MiB. So that rule has a
limit in bytes. The difference between the last two limits is not established.

| Limit | Efficiency with TLS, as above |
|---|---|
| None: 768 or 1,024 rows | 0.70, 0.79, 0.82, 0.83, 0.87, 0.87, 0.90 |
| 64 MiB: the planner's hysteresis kept 256 rows in two runs | 0.84, 0.88, 0.88, 0.89 |
| 80 MiB: mostly 512 rows | 0.87, 0.90, 0.90, 0.92 |
| **72 MiB**, so that two batches of 384 rows fit in the window | Not run in this setup |

| The whole benchmark on 12 cores; a row's commits alternated on one machine | Efficiency with TLS |
|---|---|
| b96cbed, before these changes; 3bdc6e6, calls of 25 ms | 0.31, 0.32, 0.34; 0.92, 0.92, 0.93 |
| a10d049, 80 MiB | 0.87, 0.88, 0.94 |
| a10d049; 1c2b043, 72 MiB. The virtual CPUs waited 3 to 361 s per run for their host | 0.68, 0.83, 0.84, 0.92; 0.41, 0.71, 0.81, 0.92 |

Of the 1.5 s that a run still loses, 0.35 are the start, 0.2 the model's own overshoot, and 0.9 gaps between calls, half of
them in the first second. The cores are 42% idle.

Where the model is slower, the threads cost nothing. `disaggregated` at half its size took 13.2 **13.3** 13.4 s before and
13.0 **13.3** 13.3 s after. With TLS it took 14.9 **15.2** 15.3 s before and 13.1 **13.5** 13.8 s after.

## Authentication

Python has TLS pre-shared keys only from 3.13, so both sides derive one Ed25519 certificate from the token. An HMAC proof
precedes TLS although the certificate would prove the token too: loopback needs it anyway, a stranger cannot make the
listener spend a TLS handshake, and a wrong token or TLS setting gets its own error message instead of a TLS alert.

## Wrong guess: one deadline for the whole handshake

We expected a TLS handshake to cost about 1 ms, and gave proof and TLS one 5 s timeout. It costs the listener about 4.5 ms
here. With 2,000 simultaneous connections all handshakes advanced together, and 1,246 and 1,909 of them timed out in two
runs, after their CPU time was spent. Now a listener runs 64 TLS handshakes at once, in arrival order, and a peer that has
proved the token gets 15 s. None timed out in three runs. The two changes were not measured separately.

## The client

The client opens a connection per request, two per second while it waits for a job. Requests are idempotent, so a
reconnection is the normal path, and there is no background thread, lock or `close`. By the figure above, a waiting remote
client costs the coordinator about 1% of a core.

## Cost of TLS

`python -m benchmarks.transport`: two processes on loopback, medians of 3 runs, CPU time of the receiver. AMD EPYC virtual
machine with cores shared with other work, Python 3.11, OpenSSL 3.0.

| | Without TLS | With TLS |
|---|---|---|
| 64 KiB payloads | 2.3 GB/s, 0.32 CPU-s/GB | 1.0 GB/s, 0.84 CPU-s/GB |
| 1 MiB payloads | 4.4 GB/s, 0.19 CPU-s/GB | 2.6 GB/s, 0.36 CPU-s/GB |
| 4 MiB payloads | 3.3 GB/s, 0.20 CPU-s/GB | 2.5 GB/s, 0.31 CPU-s/GB |
| Round trips, 64 in flight | 212,000/s | 171,000/s |
| 2,000 connections opened at once | 0.5 s, 6 KiB each | 6.9 s, 26 KiB each |

In `python -m benchmarks feeding`, three workers of 2 cores send frames of 224×224 to one of 6 cores, whose model
sleeps at 20,000 frames/s, or 3 GB/s. Commit `a10d049`, median and range of 3 runs with 30 s of model time, start
included. All four workers were on one machine. No network of that speed was tested.

| | Without TLS | With TLS |
|---|---|---|
| Efficiency (target 0.90 with TLS) | 0.91 (0.79–0.92) | **Missed:** 0.884 (0.873–0.935) |
| The same at `3bdc6e6`, with the same transport, on another machine | 0.92 (0.87–0.95) | 0.919 (0.915–0.933) |
| The same at `1c2b043`, 4 runs on a machine whose host was overloaded | 0.84 (0.60–0.94) | **Missed:** 0.76 (0.41–0.92) |
| CPU time of all supervisors | 0.85 (0.76–0.98) s/GB | 1.63 (1.43–1.69) s/GB |

With TLS, rows are [encrypted under keys that TLS carries](../docs/reference/security.md#connections). These figures need a CPU with
vector AES instructions, and a release of `cryptography` that releases the GIL, as 51 does.
