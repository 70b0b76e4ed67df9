# Decoding video faster, with other rows

## The problem

Exact sampling is at its roofline: by py-spy, 95% of a decoder's time at 2 frames/s is in FFmpeg's H.264 decoder and 2.4% in its scaler. For every frame the shares
are 67% and 25%. More speed needs other pixels or other frames, so it must be an option, and it must need no OpenCV, whose wheels conflict with those that users install.

## The scaler

CPU µs per frame to 224 × 224, directly after decoding it, and the worst PSNR of 64 frames against the default. One run on a shared machine.

| Scaler | 720p | 1080p, two clips |
|---|---|---|
| A new scaler per frame (before) | 1,218 | 1,910, 1,829 |
| One scaler per video (now the default) | 1,026, equal | 1,636, 1,600, equal |
| Every second line | 699, 40.9 dB | 1,140, 1,117; 43.9, 48.0 dB |
| The same with `AREA` | 659, 38.0 dB | 937, 906; 39.1, 44.8 dB |
| The same, scaling before the conversion to RGB | 375, 39.2 dB | 739, 698; 40.7, 43.7 dB |
| **Every third line** | **610, 42.8 dB** | **866, 828; 48.6, 51.0 dB** |
| Every fourth line | 384, 37.3 dB | 807, 789; 42.7, 47.2 dB |

FFmpeg filters every source line horizontally, so the cost follows the number of lines, and a view with a larger stride drops lines without a copy. An earlier study measured
halving the planes with OpenCV at 58% of the default's time and 44.8 dB, and `FAST_BILINEAR` at 44% and 23.9 dB.

Wrong guesses:

- Every second line seemed the more accurate choice. An even step moves the picture by half a line and misplaces the chroma, and every third line is both closer and faster.
- Dropping the last lines of a height that 6 does not divide seemed harmless. At 146 lines it stretched the picture by 4.7 levels on average, so such a picture keeps all its lines.
- One scaler per video had twice been measured without a gain. Rotating the order of the scalers on each fresh frame shows 14%.

## The deblocking filter

Decoding time relative to the default, and the worst PSNR after scaling, for five clips.

| Frames without the filter | Time | PSNR |
|---|---|---|
| Those that nothing refers to | 0.79 to 1.01 | 50.6 dB or more |
| **All but keyframes** | 0.57 to 0.91 | 39.0 to 44.5 dB |
| All | 0.69 to 0.87 | 38.5 to 44.0 dB |

The times are noisy, and the last two cannot be told apart. Filtering the keyframes keeps them exact, which suits `prefer_keyframes`. The error starts again at each keyframe, so pixels
depend on neither the selection nor the parts. HEVC keeps its filters: the checksums in its streams cover their output, and no check for damage is given up.

## Results

CPU seconds on one core of a shared Xeon machine for 8 clips of 10 s, with the variants alternating on each clip. One run. The clips are natural footage with grain in 1080p at 4 Mbit/s
(GOPs of 30 without B-frames, 60 and 250) and 720p at 2 Mbit/s (open GOPs of 48), as `benchmarks.archive` encodes them. The plain loop decodes every frame, and scales the selected ones.

| | Plain PyAV loop | Default | `"fast"` | `prefer_keyframes` | Both |
|---|---|---|---|---|---|
| 1 frame/s | 18.0 | 7.4 | 6.2 | 4.5 | 3.8 |
| 2 frames/s | 18.8 | 10.7 | 9.0 | 8.6 | 7.1 |
| Every frame | 23.4 | 23.5 | 17.6 | | |

Over 2,400 frames, `"fast"` has a median of 46.1 dB and a minimum of 40.6. The mean difference is 0.8 levels, 1.8 in the worst frame, and the largest is 41.
`prefer_keyframes` gains nothing where keyframes already start the intervals, as with a fixed GOP of one second.

The targets were 2.3, 2.0 and 1.25 times the best tuned peer in whole jobs, where the default had 1.7, 1.5 and 0.9. The decoder's gains are 1.95, 1.5 and 1.34, which would give 3.3, 2.3 and 1.2.

## Against peers

Whole jobs gained less: 2.20, 2.11 and 1.01 times the best peer on an idle EPYC, and 1.45, 1.45 and 0.71 by default ([figures](../docs/internals/benchmarks.md#against-tuned-peers)).
The jobs take 7 to 20 s, of which the executors' start and the last commit take about 1.5 s. The peers' times include no commit, and their libraries are loaded before.

For every frame, a profile on a Xeon has 73% of a decoder's time in FFmpeg's decoder, 20% in its scaler and 2% in the copy to the arena. The decoder alone has 0.97 of a plain PyAV loop's speed, and the job's start and end
idle 9% of the cores. So the roofline with today's pixels is that loop, and 1.05 would need a faster scaler with the same output. The job had 0.92 of SPDL on that Xeon.

### Profiles on an EPYC

The 0.71 did not recur on another idle EPYC (Zen 3, 8 cores per job), where three alternating runs gave 0.95 for every frame, 1.72 at 1 frame/s and 1.40 at 2. Only 3 to 4% of that change is the new scaler below. The peers were up to a third slower than
before, and varied by 20% between runs, so the rest is the machine. Core-seconds by `perf`, one run each:

| Job | Rows/s | FFmpeg's decoder | Scaler | Idle at the start and the end |
|---|---|---|---|---|
| Every frame, Headrace | 1,139 | 75.1 | 14.9 | 6.4% and 5.0% |
| `DataLoader` | 1,262 | 70.3 | 17.4 | |
| SPDL | 1,229 | 80.0 | 19.5 | |
| 1 frame/s, Headrace | 103 | 90.8 | 1.9 | 7.4% and 3.4% |
| `DataLoader` | 55 | 201.9 | 2.2 | |
| 2 frames/s, Headrace | 138 | 104.4 | 2.8 | 6.4% and 3.1% |

- **Every frame.** All engines spend about the same time in FFmpeg. Its 90 core-seconds would allow 1,540 rows/s, or 1.22 of the `DataLoader`, and Headrace gives it 74% of the cores. The largest loss is 1.7 s of a 15 s job in which cores idle: executors start and import their libraries, which the
  peers do before the clock starts, and the last clips and the commit end alone. Without those, the ratio would be 1.02, so 1.05 is out of reach for jobs this short.
- **Sampling.** The packets that the selected frames depend on cost 45% of all at 1 frame/s, so the roofline is 2.2 of the `DataLoader`. At 2 frames/s they cost about 69% per clip, for a roofline of about 1.5, which is the target.

| Remedy | Result | Verdict |
|---|---|---|
| Scaling to planar YUV 4:2:2, and then converting | 1080p: 1,634 to 1,243 µs on a Xeon, and 2,106 to 1,834 on the EPYC. 720p: 1,073 to 757, and 1,217 to 1,058. A decoder of every frame takes 3.5, 4.2 and 4.3% less in three alternating runs | Kept. The pixels of 20,943 random frames, sizes and tags are equal |
| The same with FFmpeg's SIMD conversion to RGB | 170 µs less again | It differs by 3 levels |
| Scaling to BGR, which has SIMD | 1,784 to 1,283 µs | It differs by 5 levels |
| `Interpolation.UNSTABLE` | No change | |
| PyAV 16 or 18, or the FFmpeg of conda-forge | Within the noise of 5% | |
| Huge pages for the heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | At 2 frames/s, 2.7, 3.1 and 2.2% less CPU time on a Xeon, with the variants sharing one core at the same time. Within the noise on the EPYC | Not a default: it applies to all executors, where it has [also cost 3%](cpu-costs.md#blocks-above-the-mmap-threshold) |
| `MADV_COLLAPSE` on the decoder's frame buffers only | 0.8, 1.3 and 1.2% less | Too little for a system call on memory that FFmpeg owns |

The new scaler works because FFmpeg's vertical filter is scalar code for RGB output, where it took half of the scaling time, and has SIMD for planar output. Both compute the same 8-bit samples, if the chroma is centered and the rounding is exact.

Wrong guesses:

- The planar samples first differed by 25 levels. PyAV's reformatter copies the source's chroma location, so that step needs a filter graph. The graph in turn rejects reserved color tags, so it gets frames without tags.
- Above a reduction of about 64, FFmpeg scales in two steps, and the pixels differed again. Such frames are scaled directly.
- `side_data` was suspected of keeping frames alive until a garbage collection. The decoder uses as few buffers as in a plain loop.
- A disassembly seemed to show scalar motion compensation in PyAV's build. It was of another package's FFmpeg.

## Tests

`tests/media/test_fast_video.py`, `tests/media/test_scaling.py`, `tests/media/test_sampling.py`
