# Copies, page faults and start-up

## Problem

Where the cores are the limit, a worker ran at 0.72 of bare processes on 4K and 8K frames, and at 0.77
on a drawn 1080p workload of 11 s. Its first model call came after 0.7 s. Figures are from a virtual
machine whose other cores were busy, and from single runs unless several are listed.

## The copy between fused stages

A generator's variables refer to each frame until it assigns the next one, so reference counts never
showed that a yielded frame was free. The copy takes 0.1 ms at 720p, 0.2 ms at 1080p and 6 ms at 8K.

`data-path.md` and `throughput.md` list the rejected ways to avoid it. Write protection needs a native
signal handler, and a private mapping per frame needs a gate request; neither was built. Unbinding the
generator's variables would also free the frame earlier, but Python has no way to do that.

**Built and removed: live-variable analysis (0235dcd).** A reference is dead if no path through the generator's bytecode,
exception handlers included, reads its variable before overwriting it. The copy is skipped if the
array's reference count equals its dead references plus the row's. The check takes 30 to 70 µs, so it
applies from 1 MiB. A debugger or an untested Python version disables it. 4,000 random generators gave
the same values as with copies on Python 3.11, 3.12, 3.13 and 3.15.

| 4 cores, seconds | With the copy | Without |
|---|---|---|
| 1080p at 4 ms per frame | 13.0 **13.2** 13.3 | 11.5 **11.6** 12.4 |
| 4K and 8K at 40 ms per frame | 11.4 **11.7** 11.8 | 10.5 **10.5** 10.5 |
| Its peak memory, as a share of the budget | 0.67 **0.71** 0.73 | 0.51 **0.56** 0.59 |

The analysis cannot see a callee that reads its caller's frame, as numexpr does. An audit hook notices
that during the first iteration, whose frame is still copied. A first inspection in a later iteration,
or native code that keeps the frame's address as a codec does, saw the next stage's changes and gave
wrong rows. We had guessed that a dead variable means dead memory. **Chosen: the copy**, at the cost above.

**Measured and not built: write protection with `userfaultfd`.** Since Linux 6.7 it needs no signal handler, and a scan of the
page table tells exactly whether the next stage wrote to the frame. But protecting, scanning and unprotecting a 720p frame took
157 µs against 76 for the copy on one machine, and 215 against 336 on another; at 1080p, 421 against 292 and 466 against 1,059.

## Blocks above the mmap threshold

| Setting | Allocate and fill an 8K frame | Fill 1.5 GB once | 4K and 8K on 8 cores, of bare | DETR, 4 images |
|---|---|---|---|---|
| Threshold of 32 MiB | 54 ms | 0.7 s | 0.81 | 3.7 s |
| numpy's huge pages | 11 ms | 3.2 s | 0.85 | |
| glibc's huge pages | 7 ms | 0.7 s | 0.84 | |
| torch's huge pages | | | | 3.9 s |
| A larger threshold | 5 ms | 0.8 s | 0.87 | 2.9 s |

Huge pages looked like the simple answer, and 00a85d1 enabled them after construction. Five pairs of
runs then differed by -3, -3, +2, +5 and +9%, so we removed them. The host of this machine probably
takes free huge pages back, which would make their cost depend on what was freed just before.

**Chosen: a threshold of 1/32 of the budget per core.** With 1/16, a batch of nine left so much free
heap that the model was started again, apparently as a leak. Workers with up to 1 GiB per core gain
nothing, so 8K frames in a small budget still spend 15 to 18% of the cores in the kernel.

### A threshold that follows the frame

A buffer pool served the copy between fused stages, but the decoder's own frame was still mapped and faulted
in each time, and three frames were in memory at once. Now the threshold rises to the size of an input's
frames, and falls when that input ends. The frame and its copy then alternate between two blocks. The pool
remains only for batches, because glibc before 2.35 refuses such thresholds.

210 clips of 4K and 8K at 40 ms per frame, on 8 cores. Bare processes take 18.2 s. All runs are listed.

| Seconds | 2,048 MiB | Kernel CPU-s | 1,280 MiB |
|---|---|---|---|
| The buffer pool | 26.1 | 60 | 40.6, 41.1 |
| **The threshold follows the frame** | 22.2, 22.7, 23.1 | 18 to 23 | 24.6, 25.8 |
| The same, with huge pages for the copy | 22.2, 22.3, 22.7 | 15 to 19 | |
| The threshold never falls, so small clips keep the heap of large ones | 21.8 | 13 | |
| The buffer pool and numpy's huge pages, which slow the loading of a model | 22.1 | 19 | |
| No copy, which is unsafe, and no reuse | 20.8 | 36 | |

In the middle of a run, the stand-in's fixed cost is now 74% of the cores, the copy 12%, the kernel 6% (each
input faults in its first frames), the benchmark's sampler 3.4% and the supervisor 1%. Eight cores copy
5.7 GB/s each.

Advancing the generator before a row is passed on would let reference counts prove that its array is free.
It was not built, because a generator could overwrite the array and then drop it. Only `decode_video` is
exempt from the copy: 3.54 against 3.42 ms per frame at 720p (medians of 9; the ranges overlap).

## Start-up

| Change | Gain |
|---|---|
| Executors do not record imported objects, and the walk ends at cycles. A module with an enum reached its limit of 20,000 objects | Constructing a decoder 0.12 to 0.03 s, in each of four rounds of starts; the drawn workload 0.82 to 0.90 |
| The coordinator keeps pyarrow from importing pandas | Its imports 0.58 to 0.29 s |
| No full garbage collection during construction | Collections of all generations took 1.4 of the 6.5 s that load DINOv2. The gain was not measured by itself |

The first call now comes after 0.35 to 0.6 s. Packaging the stages takes 0.15 to 0.2 s of that. While
four executors import torch, the supervisor uses 1.9 CPU-s and its monitor 0.6.

A nested function of a local module makes each executor import that module. Copying the function's
globals instead would be faster, but would lose the module's side effects and shared variables.

## What remains

| Work | Result | Percent of the cores |
|---|---|---|
| `million-inputs` | 0.69, 0.70, 0.72 | Nominal cost 49; the rest of the models' and decoders' processes 21, of which 5 create the stand-in's decompressor; supervisor 7; fetch 6; kernel 5; coordinator and writer 3; idle 9, of which 4 at the start |
| Real H.264, a light model, 4 cores | 0.90 of the pool | Decoders 83; the benchmark's own sampler 5.5; idle tail 5; start 1; kernel 1.6; supervisor 1.2 |

Wrong guesses: garbage collection is 0.5% of `million-inputs`, and the memory monitor 0.2%. No engine
function stands out in its profile. `decode_video` spends 2% more in Python than a plain loop. FFmpeg's
scaler spends half its time in gather instructions, but disabling them gained nothing measurable.

**Wrong guess: Daft decodes faster than the pool.** Both call the same function with the same PyAV. Daft ran
at 0.79, 0.86 and 1.13 of the pool on identical inputs on a busy machine, and at 0.76 to 0.98 in six runs on an
idle one. Scaling a 720p frame takes 669 µs, 657 µs with one reformatter and 619 µs without gather instructions.
The pixels are equal, but the last gains 1.6% of a decoder and needs a process-wide flag that PyAV does not
expose. At 0.2 frames/s, 94.5% of `decode_video` is FFmpeg's decoder, which makes 754 pictures for 59 rows.
