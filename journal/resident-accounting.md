# Charging resident pages without giving up the bound

The first version charged a whole executor for its resident pages. That broke the budget, and only stacks and forks are
charged by use now: see [the last section](#only-stacks-and-forks-are-sparse).

## Problem

The [gate](allocation-gate.md) charges writable address space, which is a hard bound and can be far above what is used.
Every input was called oversized for a stage that piped through FFmpeg (148 MiB resident of 512), ran DuckDB with 64
threads (196 of 512) or forked six processes from a 150 MiB model (239 of 768). A CUDA build of torch has 693 MiB of
VmData and 296 MiB of anonymous pages. In the other direction, `write` to a memfd took a 768 MiB worker above 3,000 MiB.

Figures are from an x86-64 KVM guest (Linux 7.3, CPython 3.11), on shared cores unless stated.

## Options

A page fault is no system call, so something else must stop a process that touches what it has reserved.

| Option | Verdict |
|---|---|
| Smaller stacks and more allocator settings | Not built. It repairs one library at a time, and no fork |
| `userfaultfd` | Not built. Without privileges it fails faults inside `read`, and Docker refuses it |
| A `perf_event_open` fault counter that sends SIGSTOP | Not built. The kernel enforces it, but it needs `perf_event_paranoid` of 2 or less, which Debian and Ubuntu do not have, and misses faults inside system calls |
| Sample every executor, always | Not built. It gives up the bound for the stages that need no help, and two decoders would fill half of their clips before either waits |
| Keep the bound, and sample an executor once the bound has stalled the worker | Chosen |

An *overcommitted* executor is charged for its resident pages. They are sampled every 2 ms, each further MiB is a request,
and the processes get SIGSTOP only if the ledger denies it. A headroom of 1/16 of the budget covers the delay. Poll mode
is now the same mechanism from an executor's start, and its timer is gone.

- **Forks.** RssAnon counts a shared page in every process, and does not move when the page is copied. PSS is right but
  costs 15 µs per MiB and process. The charge is the last PSS scan, made in a thread, plus one page per fault since.
- **One long system call.** SIGSTOP does not interrupt a `read` of 1 GiB into untouched pages. An executor that still grows
  after the stop is killed once only the headroom is left, and its input runs again under the bound.
- **Memfds and tmpfs files.** Gating `write` by size was rejected: the filter cannot tell a file from a pipe. The gate sees
  `memfd_create` and each `open` with `O_CREAT` instead, and starts sampling if the path is on a tmpfs.
- **An allocation above the budget** used to be refused at once. It now fills what is free first, because
  `np.zeros(8 GiB)` may be used sparsely. No model is unloaded for it.

## Results

`python -m benchmarks.memory.overcommit` on eight cores of its own: a 512 MiB worker, three inputs that each fill 1 GiB
per thread, sampled from outside every millisecond. Three runs at successive commits; the second
with 16 busy processes and one `read` failed its job, for a reason that is [fixed](memory-pressure.md#three-wrong-outcomes-of-the-first-version).

| Peak MiB | Idle cores | With 16 busy processes |
|---|---|---|
| One thread | 440-443 | 440-441 |
| Eight threads | 461-476 | 457-480 |
| One `read` | 452-467 | 454, 477 |

The FFmpeg, DuckDB, fork and memfd jobs above now give the right outcomes within their budgets. A model that imports
torch 2.16 for CUDA 13.2 (on a machine without a GPU) peaks at 810 to 890 MiB. It failed in 1,200 MiB and ran in 1,400;
it now runs in 1,000 and fails in 950. One run each.

## The price

An input that really fills an allocation above the budget now occupies a core for about 1.5 s in a 2 GiB worker, where it
was refused at once. On one worker with 70 ordinary clips and two that allocate 4,000 MiB, efficiency was 0.69 while the
reclaimer evicted fetch and models before it refused them. It is 0.80 now that it refuses once little else can be freed.
`dirty` went from 0.61 to 0.49 with the first version, and was not measured again here. One run each, before the planner
was tuned. Refusing at half of the budget, or because an earlier input of the stage filled its allocation, would be
faster. Either can give a valid input an error entry, so neither was built.

## Wrong guesses

- The sampling interval first followed the CPU time of the previous pass, to limit its cost. A pass can include trimming
  the arena, and one trace of a 2 GiB worker showed an executor 149 MiB past its grant, with a headroom of 128. The interval
  now depends only on the number of sampled executors, and the same job was at most 8 MiB past it.
- Four FFmpeg inputs first took 17 s. The monitor's limit of 5% of a core made a poll of their libraries wait 4 s, and no
  stall counts while a poll is due. Polls now ignore the limit while a request waits: the first input took 2.9 s, not 10.2.
- Each 8 MiB thread stack made the gate read `/proc/PID/maps`, 2.7 ms with FFmpeg's libraries. Requesting ranges below
  9 MiB in full took 16 inputs in 8 GiB from 6.6 to 3.8 s.
- Overcommitting after the library reserve's preemptions cost three of four executors. Before them, 16 inputs in 512 MiB
  took 8.5 s, not 13.3.

## Other memory that passed no gate

- **Closures.** A 200 MiB closure existed three times in the supervisor while its frame was parsed, again for each
  executor's channel, and three times in each executor: 900 MiB of 512. Pickles above 1 MiB now go to a file in chunks.
- **OpenBLAS.** The wheels of numpy 2.6 hide `blas_shutdown`, so each executor was charged 32 MiB more, and stages that
  fitted were refused. The function is still in the static symbol table, where it is now looked up (4 ms; VmData falls from
  47 to 15 MiB). Leaving the buffer uncharged was rejected, because a forked process reuses it without a system call.
- **More BLAS threads** map 32 MiB each, also in a model that never uses them. Calling `blas_shutdown` again crashed, because
  it unmaps the same addresses twice. The threads are now added only once the library's count of buffers has moved.
- **gVisor** (Debian's build of December 2022) lacks `pagemap`, `children`, `smaps_rollup`, RssAnon, fault counts,
  subreapers and `MADV_REMOVE`. It also sends SIGHUP to a session leader's group when one member exits while another is
  stopped. Each has a fallback except `MADV_REMOVE`. A job of 30 inputs with one endless allocation gave 29 outputs and
  one entry there.

## No GPU yet

`python -m benchmarks.gpu` covers the budget, device out-of-memory, a sticky error, pinned memory, `torch.compile`, returned
bfloat16 tensors, two models on one device, and the rate against the bare model and a `DataLoader`. No machine with a GPU
could be had, so it has run only with `--device cpu`, where memory is not pinned and the error is not sticky. How the gate
behaves beside the CUDA driver's mappings is still unknown.

## Only stacks and forks are sparse

Sampling needs a supervisor that runs. With the version above, a stage that allocated 3 GiB in a worker of 1 GiB was let
through, and filled it while the supervisor was stopped; at nice 19 the worker reached 1,138 MiB. The wrong guess was that
an allocation above the budget is probably sparse. FFmpeg, DuckDB and the forked pool had never needed that: they needed
their stacks and inherited pages.

| Option | Verdict |
|---|---|
| Refuse only allocations above the budget, and still sample whole executors | Not built. Once FFmpeg's stacks have overcommitted an executor, its next large frame buffer has no bound |
| Always poll thread stacks, like main stacks | Not built. It is the least code, but gives up a bound that most executors can keep |
| Find the stacks' addresses, and read their pages from `pagemap` | Not built. The gate sees neither the result of `mmap` nor `munmap`, so a heap block that reuses a stack's addresses would go uncharged |
| Take stack pointers from `/proc/TID/syscall` | Not built. Threads that have exited and are not joined yet would make the charge jump |
| Follow only the sizes | Chosen |

The gate recognizes a stack by `MAP_STACK`, and a new process has made no request yet, so all that it has is inherited. An
overcommitted tree is charged its resident pages plus each process's untouched address space, less those two sizes. If a
size is wrong, a touched stack page is noticed later, but no heap request is ever granted in part.

The rules for allocations above the budget and for models that limit throughput are gone: `overcommit.py` went from 94 lines
to 32. The FFmpeg, DuckDB and fork jobs still succeed within their budgets. A test stops the supervisor while a stage fills
its arrays, in a plain executor, beside 1,280 MiB of stacks and in a forked child.

The price is that untouched heap counts again. A model that imports a CUDA build of torch ran in 900 MiB; it now fails in
1,000 and runs in 1,200 (one run each).
