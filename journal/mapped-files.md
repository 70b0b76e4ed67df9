# Memory-mapped files and the budget

## Problem

The [gate](allocation-gate.md) sees system calls, not page faults, so pages of mapped files were only polled. A stage that
held 290 MiB and touched a cached file of 300 MiB took a 512 MiB worker to **733 MiB**. Reading a 2 GiB mapping took it to
2.2 GiB, and when a poll caught that, the job could fail with the writer named as the cause.

Figures are from an x86-64 KVM guest (Linux 7.3, ext4, CPython 3.11), on two cores shared with other jobs.

## Options

The probes ran once each without capabilities, on a file of 1 GiB.

| Option | Measured | Verdict |
|---|---|---|
| Poll faster | Touching every page took 6-11 ms when the cache held 2 MiB folios (after large writes or a sequential read), and 200 ms after 4 KiB writes | A 1 ms poll could overshoot by over 90 MiB |
| Reserve every file mapping | Not run | It charges libraries that are mostly never read, and refuses every file larger than the budget |
| Count page faults with `perf_event_open`, and stop the process at every 16th | At most 32 MiB between stops; 70 stops added 10 ms | A real bound, but it also counts heap faults, misses faults inside system calls, and needs `perf_event_paranoid` of 2 or less |
| Drop pages from the supervisor with `process_madvise` | `EPERM` | Needs `CAP_SYS_NICE` |
| Drop pages inside the process with `MADV_DONTNEED` | 0.4-1.6 ms per GiB of large folios, 92 ms of small ones | Cheap, but no hard bound |
| `userfaultfd`, or `PROT_NONE` with a signal handler | Not built | The first cannot suspend reads of ordinary files; the second makes system calls on the mapping fail |

Chosen: **reserve** each data mapping that the worker could ever hold, which is a hard bound, and **drop** the pages of
larger ones. Sparse reads save less than expected: 100 random bytes mapped 170-178 MiB of large folios.

- `memory/mappings.py` reserves a mapping once per worker, as overhead. Charged to one executor's heap, shared weights
  would count in the pool's expected peak, as if each slot needed a copy.
- `memory/reclaim.py` starts a thread when the supervisor signals that a mapping was too large. Other executors pay
  nothing: the fork server installs the handler.

## Results

`python -m benchmarks.memory.mapped_files`, 512 MiB, three runs each:

| Case | Peak MiB before | After |
|---|---|---|
| 300 MiB mapping beside 290 MiB of heap (an error entry both times) | 732-733 | 142 |
| 2 GiB, random rows | 1,235-1,282 | 170-172 |
| 2 GiB, frames of 6 MiB | 2,136-2,173 | 168 |
| 2 GiB, one numpy reduction | 2,172-2,204 | 196-229 |
| 2 GiB, one byte per page in one numpy call | 2,191-2,210 | **164-786**; up to 1,625 in jobs of 100 inputs |
| 2 GiB, `mmap.find`, which holds the GIL | 2,190-2,210 | **1,542-1,937** |

With 100 inputs of 1 to 240 MiB, read by numpy, four threads, pyarrow or a subprocess, the peaks were 616, 971, 689 and
660 MiB before and 423, 403, 411 and 426 after (one run each). Waiting for memory took the numpy job from 1.2 to 3.6 s.

Models were not affected (torch 2.13, safetensors 0.8, three slots, one run each):

| Weights, budget in MiB | Slots used, before and after | Peak MiB before | After |
|---|---|---|---|
| `safetensors.torch.load_file`, 300 in 2,048 | 3 | 924 | 925 |
| The same, 600 in 1,280 | 1 | 1,078 | 932 |
| `np.memmap` under torch, 600 in 1,536 | 3 | 1,222 | 1,222 |
| `safe_open` for numpy, 600 in 1,024 | 3 | 843 | 843 |

For torch, safetensors maps the file read-only and then copy-on-write. The second mapping is heap memory of each executor
and replaces the reservation of the first.

| Cost, run alternately | Before | After |
|---|---|---|
| Starting an executor, median of 100, five runs | 18.4-23.1 ms | 16.3-19.1 ms |
| Anonymous `mmap` and `munmap` through the gate, five runs | 39-52 µs | 50-66 µs |
| 5,000 inputs that each map 64 KiB, three runs | 1.4-2.1 s | 1.9-3.5 s |
| The same with 8 MiB | 1.6-2.4 s | 2.8-4.6 s |

The other price: mappings below the limit count in full, so a stage that keeps more of them open than fit is refused even
if it reads little. Random reads of eight shards of 100 MiB in 512 MiB now fail the job at construction. They failed it
before too, once enough pages were resident.

## Wrong guesses

- The first limit was the budget itself, so a header read failed for a file of 450 MiB and worked for one of 2 GiB. The
  limit is now what a worker without models can grant.
- Reading `/proc/PID/maps` after each `munmap` takes the kernel 0.8 ms, and the 8 MiB case took 16.5 s. Releases under
  64 MiB are now looked up at most every 20 ms.
- Choosing the objects to drop by their size would have discarded changes in a private mapping of the same file. They are
  matched by address.
- Polling the droppable pages as well failed 5 of 6 long jobs. A stale poll was suspected, but with faster polls 4 of 8
  still failed or had an error entry. The stage waited at the gate for its own pages, holding the GIL that the thread
  needed. The monitor now omits them while the thread's name says that it has found every such mapping: 0 of 8 failed.
- Writable shared memory was gated already, but stayed charged until the next poll after it was freed. Valid inputs got
  error entries in 2 of 5 runs. The worker now waits for that poll before it calls a request stalled: 0 of 4.

## A random gather cannot be bounded

50,000 random rows of a cached 2 GiB file take a 512 MiB worker to 2,088 MiB: **this target is missed**. With 2 MiB folios,
500 rows mapped 450 MiB in 5 ms.

| Attempt, one run each | Result |
|---|---|
| `MADV_NOHUGEPAGE`, `MADV_RANDOM` or both on the mapping | 439 to 449 MiB for the 500 rows: a fault still maps the whole folio |
| A thread that drops the pages every 2 ms, in a bare process | Peak of 833 MiB |
| The same every 0.2 ms | 516 MiB |
| Evicting a file of 1 GiB from the page cache when it is mapped, with `MADV_RANDOM` and that thread, in a bare process | 47 MiB instead of 1,068, but 4.1 s instead of 0.05. After one sequential read of the file, 1,053 MiB again |
| Refusing the mapping | Not built. Such files are ordinary, and their pages cost no memory that the kernel needs |

`python -m benchmarks.memory.file_above_memory` checks that last claim. On two machines with 3,984 MiB and no swap, a stage
searched a file of 5,977 MiB while holding the GIL, and then gathered 50,000 rows, twice. The 512 MiB worker had 3,745 and
3,760 MiB resident. The kernel reclaimed 23 GiB of file pages and killed no process, the executor was not replaced, and
every value was right. Without the search, the disk was slow enough for the thread, and the peak was 147 MiB.

## Two slots that ask for one file at once

On a loaded machine, `test_mapped_weights_are_shared_by_all_slots` lost a slot in 10 of 30 runs and failed in 3 (Python 3.15). The first guess, pages counted twice before a poll, was wrong. A log of each eviction showed two causes.

| Cause | Fix |
|---|---|
| The gate looked for a reservation only when a request arrived. If both slots asked before either was granted, the second went on waiting for 200 MiB that were already charged, and was evicted | A grant of a mapping clears the size of the requests that wait for the same extent |
| Under load every stage starts slowly, so an idle second decoder counted as a model, and the loading slot was stopped instead | For a slot that is loading, only executors with slots count as models |

The first fix reported the reserved mappings from inside the loop over a batch's commands, so the resulting commands overtook the rest of that batch. With four slots that map the same files,
one started an executor during the search, and the worker crashed. They are now reported together, after the last command.
That load also makes the tests' sampler report up to 607 of 600 MiB, as before the fix. The stages' own timestamps show one mapped file at a time, or 405 MiB, so it probably counts a file that was just unmapped.
