# Holding the memory budget: the allocation gate

## Problem

Decoders and models allocate in native code, outside any ledger, and nothing in a 5 MB clip says whether it needs
200 MB or 2 GB. The worker must stay within its budget anyway, without privileges, so without a cgroup of its own.

All figures are from an x86-64 KVM guest (Linux 7.3, glibc 2.36, CPython 3.11) on **cores shared with other jobs**.

## Options

1. **Poll and kill.** The overshoot is the page fault rate times the interval. In the first experiment, four processes
   that each filled one 2 GiB array overshot by 249 MiB (median; maximum 411) at 10 ms and by 1,176 MiB (1,402) at 100 ms.
2. **`RLIMIT_DATA`.** It never overshoots, but allocations fail. PyAV lost frames without an error in 54 of 1,500
   runs, and reported 82% of the failures as corrupt input. obstore aborted or hung. The limit is per process: three
   subprocesses took 908 MiB under a limit of 384.
3. **A gate** (chosen). A seccomp filter suspends memory system calls and reports them to the supervisor, which resumes
   the call, delays it or kills the process. No allocation fails, and the requested size is known.

`python -m benchmarks.allocation_gate` runs four executors that retain 40 MiB arrays without end under a total limit
of 512 MiB, five times for each mechanism.

| Mechanism | Peak anonymous MiB, median (range) | What the stage sees |
|---|---|---|
| Gate | 464 (464-464) | it waits |
| `RLIMIT_DATA`, split evenly | 384 (384-385) | `MemoryError` |
| Polling at 10 ms | 518 (513-577) | it must be killed |
| Polling at 100 ms | 562 (540-601) | it must be killed |

Polling overshot much less here than in the first experiment, which used larger arrays on pinned cores.

| Cost | Gated | Not gated |
|---|---|---|
| `mmap` + `munmap`, including the test supervisor's policy | 233 µs (62-345) | 7 µs (5-7) |
| Recursion 600 deep, main thread | 58 µs (41-65) | 54 µs (33-64) |
| The same in another thread, 3 runs | 991-1,331 µs | 143-191 µs |
| `import torch` (2.13, CPU), 2 runs | 2.24, 2.77 s; 150 requests | 2.25, 2.90 s |
| Five calls of a three-layer convolution, batch 32, 2 runs | 1.57, 3.08 s; 57 requests | 1.81, 1.94 s |
| PyAV, 900 frames of 1080p (prototype, 78 µs per request) | 2.48-2.89 s; 250 requests | 2.72-2.94 s |

Requests are rare because malloc keeps freed blocks (thresholds of 32 and 64 MiB).

## The three options in a whole worker

`python -m benchmarks.memory.enforcement burst|dirty` runs one worker on four cores with two sleeping models, three
times per mechanism, alternately. The workloads imitate a quarter of the standard ones, with a decoder that only fills
frames. `burst` is 100 short clips, then 7 of 2 to 2.5 GB. `dirty` is 104 clips, of which five raise, one crashes, one
hangs, two allocate 4,000 MiB, and two valid ones allocate 800 MiB. Polling is `--memory-enforcement poll`, which samples
every 20 ms and suspends an executor that has grown. The decoder sets `RLIMIT_DATA` to a quarter of the budget, on top
of polling.

| Workload, budget | Mechanism | Peak MiB | Frames decoded per frame committed | Frames/s | Valid inputs failed |
|---|---|---|---|---|---|
| `burst`, 1,024 MiB | Gate | 711-737 | 1.00 | 1,861-1,902 | 0 |
| | Polling | 722-734 | 1.00 | 1,902-1,925 | 0 |
| | `RLIMIT_DATA` | 726-754 | 1.00 | 1,880-1,906 | 0 |
| `dirty`, 2,048 MiB | Gate | 1,553-1,782 | 1.07-1.09 | 937-961 | 0 |
| | Polling | 2,030-2,042 | 1.07-1.08 | 704-807 | 0 |
| | `RLIMIT_DATA` | 1,092-1,099 | 1.09 | 1,050-1,057 | 2 of the 2 large ones |

A streaming decoder never reaches the limit, so `burst` does not separate the three. On `dirty`, `RLIMIT_DATA` is the
fastest and gives wrong outcomes. Polling was expected to overshoot and did not: the ledger's slack of 44 MiB covered
one interval, with 6 MiB to spare. That depends on the page fault rate, and numpy's huge pages were off. Polling must
let a 4,000 MiB allocation fill the worker before it can refuse it, whereas the gate sees the size at once.

## What is charged

An executor is charged for what it *could* touch: its private writable mappings (VmData), grants that VmData does not
show yet, and the same for its descendants. A background thread polls the rest every second, and every 50 ms while
mappings change.

| Case, MiB | Charge per executor | Resident anonymous | Total with overhead | PSS of the tree |
|---|---|---|---|---|
| Six idle executors with numpy | 19 | 15 | 185 | 67 |
| The six after loading obstore; PyAV; three 20 MiB models; pyarrow | 21; 34; 40; 48 | 17; 20; 36; 29 | 343 | 183 |
| One executor after `import torch` | 148 | 144 | 277 | 248 |
| The same after the convolutions, 2 runs | 195, 213 | 188, 206 | 335, 353 | 304, 322 |

About half of the difference in the second row is the heap that executors share with the fork server by copy-on-write.
Any of them may write to it, so each is charged.

**OpenBLAS** maps 32 MiB on import even with one thread, which made VmData 47 MiB in an idle process: 192 MiB of
untouched memory in six executors. The fork server calls the library's `blas_shutdown`, which unmaps it (15 MiB). The
first matrix product maps it again through the gate (49 MiB), so the bound holds and only its users pay.

**File-backed pages.** The sum of RssFile counts each library once per process. PSS cost 63 ms for 16 processes of
256 MiB, and rises when an unrelated process that maps the same library exits. The monitor instead takes the union of
resident file offsets from `/proc/PID/pagemap`, and scans a process again only when its counters have moved by 1 MiB.

## Hazards

| Hazard | Observed | Remedy |
|---|---|---|
| A signal interrupts a queued call | 649 of 10,000 `mmap` calls failed under a 2 kHz timer | The gate also intercepts `sigaction` and adds `SA_RESTART`: 0 failed. `signal.siginterrupt` would miss later handlers, native ones and subprocesses |
| CPython maps 16 KiB chunks for frames | recursion 5.8x slower | The entry point runs under one large frame, which makes CPython map room for about 2,000 more |
| Small mappings accumulate | not bounded if they bypass the gate | No bypass. The first plan exempted mappings under 64 KiB, which endless recursion defeats |
| Shared anonymous mappings are absent from VmData | 800 MiB under a budget of 256 | Gated; the grant stays charged until a later poll |
| `fork`, then copy-on-write | 769 under 256 | `fork` requests the parent's VmData. `vfork` is free, and the new program is tracked from its first call |
| Mapped weights | 309 under 128 | [Reserved at the gate](mapped-files.md), once per worker |
| Arrow's default allocator reserves 1 GiB | killed at 17 MiB resident | `ARROW_DEFAULT_MEMORY_POOL=system` |
| A grant reaches VmData late | 75 of 103 after 20 ms; at most 74 ms | No timer. It stays charged until VmData shows it, or its thread sleeps, exits, makes another request or uses two ticks of user time |
| The listener closes | the executor crashed | `close` kills first. The fork server is a subreaper, and kills all descendants when the supervisor dies |
| A listener without processes always reports a hang-up | | The event loop watches an epoll instance, from which the listener is removed |
| A blocked call holds a lock | a sibling thread never freed its buffer | The worker's policy: preempt on a deadline |
| A fragmented heap keeps its VmData | 948 MiB charged, 19 resident | The worker's policy: recycle the executor |

A wrong guess: only the GIL was expected to cause that deadlock. A test whose threads called `malloc` with the GIL
released stalled too, and passed with direct `mmap` calls; glibc holds its single arena's lock during the system call.

## Polling cost: a missed target

The target was 0.5% of a core for eight executors at 10 Hz. In a loop, `measure_heap` takes 8 µs and `sample_activity`
14 µs, which predicts 0.18%. At 10 Hz on the loaded machine they took 0.2% and 0.3% beyond the timer's own wakeups, and
the monitor thread 0.23%: **0.7% in total** (0.9% in the worst run). The sixteen bare reads alone took 0.2%.

While importing torch, pyarrow and PyAV and running 20 subprocesses, `receive_request` took 157 µs of wall time at the
median, 0.9 ms at the 99th percentile and 2.9 ms at most (771 events).

## Limits

- These grow without a request and are found by polling: unreserved file pages, page tables, the supervisor's heap, `write`
  to a memfd or tmpfs file, and the main stack (up to `RLIMIT_STACK`).
- A tmpfs file that is neither mapped nor open for writing is not charged.
- Because of `SA_RESTART`, a stage's own signal handler does not interrupt a blocking `read`, [except for SIGALRM](bugs/alarm-restarts-read.md).
- The filter sets `no_new_privs`, so setuid programs gain no privileges in a stage.
- The aarch64 numbers were checked against the kernel's headers but not run. No container runtime was tried.
