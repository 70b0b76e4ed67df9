# Decoding JPEG in one pass

## Problem

On JPEG, Headrace ran at 0.26 to 0.40 of a `DataLoader` with OpenCV. `verify_scans` entropy-decoded each file before Pillow decoded it again: 18% of the time for small files, and 25 to 29% for photos. Pillow's resize has no SIMD, and took 34%.

## One pass

`simplejpeg` in strict mode decodes and raises at libjpeg's first warning. Without a warning, `verify_scans` would have found nothing, and the pixels equal Pillow's. With one, the earlier path decides.
Pillow still parses the header, so EXIF, ICC profiles and its limits apply as before. That costs about a tenth of a small file's time.

Of 12,000 randomly damaged files of 18 encodings, the old and the new decoder refused the same 7,421, also with `quality="fast"`. The others had equal pixels, and differed by at most one level when scaled.
Four more had made the old decoder raise `IndexError` for their EXIF orientation, which is now ignored.

## The scaler

CPU time of the scaling alone to 224 × 224, in three runs on a busy machine. The difference is the largest from Pillow.

| Scaler | 256 to 512 px, µs | 12 MP, ms | Difference | |
|---|---|---|---|---|
| Pillow, from an array | 1,230–1,711 | 42–47 | 0 | |
| `cykooz.resizer` | 321–359 | 14–16 | 1 | It has no wheel for Python 3.15 |
| FFmpeg | 783–924 | 23–26 | 10 | |
| OpenCV | 167–184 | 0.6 | 85; 152 | It does not antialias, and its wheels conflict with those of users |
| Matrix products, both passes on interleaved channels | 652–1,035 | 33–35 | 1 | Two thirds of the second pass multiply zeros |
| **Matrix products, transposed by the first** | 659–697 | 33–40 | 1 | Chosen. These figures have cached weights |
| For comparison, libjpeg's decoding | 756–989 | 55–58 | | |

- Plain float32 would round differently in each BLAS kernel, and a worker with another CPU could fail its check. Weights of 16 and 15 bits with half levels between the passes keep every sum exact.
- Whole levels between the passes measured a difference of 1 too, but allow 2. With half levels, the bound of 1 holds up to a reduction of 20. Pillow scales the rest, and images whose colors are converted afterwards.
- OpenBLAS may map its buffer of 32 MiB in each decoder, which then counts against the budget.
- Building the weights takes a tenth of the time where nearly every image has another size.

## `quality="fast"`

libjpeg reduces by 2, 4 or 8 in the DCT domain, and leaves at least 1.5 pixels per output pixel. An earlier spike measured 38 to 46 ms and 3 levels for a photo at twice the size, and 33 to 38 ms and 10 levels at the size itself, where small images were off by 145.
The factor 1.5 gives a photo of 12 MP the reduction by 8, and leaves small images exact. On seven such photos the error was at most 10 levels, and 47.8 dB in the worst. It [has no bound](bugs/media-pixels.md), so it is off by default.

| CPU time per image, three runs | 256 to 512 px, ms | 12 MP with EXIF and ICC segments, ms |
|---|---|---|
| Before | 3.4–4.0 | 162–212 |
| Default | 1.8–2.8 | 142–151 |
| `"fast"` | the same | 51–59 |
| Plain Pillow | 2.3–3.3 | 140–162 |
| OpenCV, with a reduction by 8 for photos | 1.3–1.4 | 49–56 |

## Whole jobs

Rows/s on 3 cores of a busy machine with a sleeping model, in three alternating runs. "Before" also lacks the [growing manifest](growing-manifest.md).

| Workload | Before | Now | `DataLoader` with OpenCV | With Pillow |
|---|---|---|---|---|
| WebDataset, local | 601, 611, 688 | 824, 878, 872 | 1,625, 1,657, 1,754 | 833, 857, 985 |
| WebDataset, MinIO at 20 ms | 390, 361, 388 | 885, 878, 853 | 1,383, 1,560, 1,387 | 744, 890, 660 |
| 12 MP photos | 9.8, 9.2, 7.7 | 14.6, 12.7, 15.8; with `"fast"` 31.2, 26.9, 30.9 | 35.6, 32.0, 34.1 | 12.9, 9.2, 16.9 |

The targets were 1.1 of the OpenCV loader on local shards, and 1.0 on MinIO and for photos with `"fast"`. They are **missed**, at 0.51, 0.62 and 0.88.
The decoder has 85% of a shard job's CPU time. In a profile of it, libjpeg takes 37%, scaling 46%, and the header and metadata 13%. That loader's whole decode costs little more than libjpeg's part, so a scaler that antialiases cannot lead it by 1.1: a spike with `cykooz.resizer` reached 0.91.

## A second round

CPU µs per image of 256 to 512 px, as the best of three passes on a busy machine. libjpeg alone takes 830 to 920, and the whole OpenCV recipe 990 to 1,075.

| Remedy | Before | After | Verdict |
|---|---|---|---|
| Weights for 1,024 small sizes instead of 128 | 1,043 for scaling | 800 | Kept |
| libjpeg's header parser, for files whose metadata cannot affect their pixels | 2,132 in all | 1,752, with the row above | Kept. All of 22,500 damaged files have the outcome and the pixels of before |
| Tiles of 4, 14, 16, 28 or 32 rows; no transposition, with interleaved weights | 433 for the products | 462 or more | No gain |
| FFmpeg's new scaler (`Interpolation.UNSTABLE`) | 800 for scaling | 480 to 530 | Not used: it is experimental, and differed from Pillow by 2 levels on 3 of 300 noise images |

The roofline for the default pixels is libjpeg plus the fastest antialiasing scaler, about 1,350 µs, or 0.8 of the OpenCV recipe's speed. A job can be closer than that only by its lower overhead.
With `"fast"`, a photo of 12 MP takes 45.9 ms, against 45.4 for libjpeg alone and 46.2 for OpenCV, so nothing remains to gain in the decoder.

On an idle EPYC, [whole jobs](../docs/internals/benchmarks.md#against-tuned-peers) reached 0.48 of the OpenCV loader on local shards and 0.71 on MinIO, and on a busy Xeon 0.75 and 0.84 in one run each.
There the decoders had 81% of the cores, and the start and the end idled 8%.

## Profiles on an EPYC

On another idle EPYC (Zen 3), local shards were no slower than remote ones. Core-seconds by `perf` for 40,000 small images or 1,152 photos on 8 cores, with three jobs side by side, one run each. Python includes the start of all processes.

| Job | Rows/s | libjpeg | Scaling | Python | libc and kernel |
|---|---|---|---|---|---|
| Local shards, Headrace | 2,086 | 33 | 27 in BLAS, 21 in NumPy | 34 | 28 |
| `DataLoader` with OpenCV | 4,336 | 43, with its scaling | | 7 | 20 |
| Shards on MinIO, Headrace | 1,982 | 33 | 25 and 21 | 33 | 39 |
| `DataLoader` with OpenCV | 3,274 | 39, with its scaling | | 6 | 28 |
| Photos, Headrace | 45.8 | 75 | 53 and 17 | 13 | 21 |
| `DataLoader` with Pillow | 55.1 | 64 | 37 | 5 | 27 |

| CPU ms per image, decoder alone | Headrace | Pillow | OpenCV | libjpeg alone |
|---|---|---|---|---|
| Small, Xeon | 2.31 | 3.37 | 1.34 | 1.06 |
| Small, EPYC | 2.54 | 2.38 | 1.02 | 0.75 |
| Photo, Xeon | 129 | 139 | 48, reduced by 8 | 78 |
| Photo, EPYC | 100 | 95 | 36, reduced by 8 | 57 |

The decoder explains the misses: 1.02 / 2.54 is 0.40, and the jobs have 0.48 and 0.61. The matrix products lose their lead over Pillow on this processor. It has no AVX-512, and forcing OpenBLAS to its AVX2 kernels on the Xeon
makes the scaling of small images 28 to 47% slower too. With a scaler that cost nothing, the rooflines would be 1.36 of OpenCV for small images and 1.68 of Pillow for photos. The photo job also idles 13% of its cores, half of that at its start and end.

CPU time of the scaling with the AVX2 kernels, relative to today's, as the best of three passes on a busy Xeon. All variants give equal pixels.

| Remedy | Small | Photo | Verdict |
|---|---|---|---|
| One batched product per pass, on gathered windows | 1.21 | 3.2 | Slower |
| No transposition, with weights for interleaved channels | 0.92 to 0.97 | 0.84 to 0.91 | Its weights are nine times as large, about 60 MB for the cached sizes |
| The same with tiles of 2, 4 or 16 rows | 1.15, 0.97, 1.04 | 1.00, 0.81, 1.12 | The same |
| Converting the whole image to float32 first | 1.13 | | Slower |
| Today's products with tiles of 4 rows | 1.26 | 0.97 | No gain |
| Pillow's scaler | 1.31 | 1.16 | Slower here, and about equal on the EPYC |

None is in the product. The targets need an antialiasing scaler in native code with SIMD. `cykooz.resizer` is one, and still has no wheel for Python 3.15.

## A third round: what any scaler can gain

`python -m benchmarks.comparison shards shards-s3` at `09ef4aea`: 40,000 images on 8 cores of an idle EPYC (Zen 3), with three jobs side by side. Rows/s of three runs.
The first job of a series was often 5 to 20% slower than later ones, and the rows with today's scaler were such jobs. The last table corrects for that.

| Engine | Local | MinIO at 20 ms |
|---|---|---|
| `DataLoader` with OpenCV | 4,194, 5,581, 5,429 | 3,936, 4,418, 4,454 |
| `DataLoader` with Pillow | 2,655, 2,966, 3,059 | |
| Headrace | 2,440, 2,876, 2,962 | 2,167, 2,783, 2,782 |
| A spike with the same arithmetic in C and AVX2, and equal pixels | 3,421, 4,224, 4,075 | 3,793, 4,343, 4,097 |
| A spike that copies pixels instead of scaling them | 5,294, 5,396, 4,174 | |

The target of 1.0 is **missed**, at 0.55 (0.52 to 0.58) and 0.62 (0.55 to 0.63). **On local shards it needs a scaler that costs nothing.** A plain native one gives 0.76 there, and 0.96 on MinIO.

Where the 2,780 core-µs of an image go in the median local run. OpenCV's loader takes 1,470.

| Part | µs | How it was found |
|---|---|---|
| Scaling | about 1,270 | The difference from the spike without it |
| The rest of the decoders' user time | about 980 | In a profile on a busy Zen 5: libjpeg 43%, loading the sample 8%, the output block 8%, messages 10%, headers 7%, and no other function over 3% |
| Kernel | 95 | |
| Supervisor; model; writer; coordinator | 58; 53; 36; 33 | |
| Idle at the start | 180 | 0.9 s per job. The coordinator [digests local shards](bugs/replaced-file.md) for up to a second |
| Other idle time and processes | 75 | |

So the four other processes take 6.5% together, and no cost besides the scaler and libjpeg is worth over 4% of a long job.

µs to decode and scale an image on a busy Zen 5 with OpenBLAS's AVX2 kernels, as the mean of each image's best of seven. libjpeg alone takes 518. All variants give equal pixels.

| Scaler | µs | Whole job on the Zen 3, relative to today's on the same cores, without first jobs |
|---|---|---|
| Today's | 1,122 | |
| Tiles of 16 rows; also two strips | 1,081; 1,071 | 0.95 to 1.05; 0.92 to 1.06 |
| Matrix-vector products, which multiply few zeros and pack nothing. Output rows that are 1 to 16 apart have equally spaced windows, so they are one call on a strided view | 1,017 | 1.01 to 1.10, with the median 1.07 |
| The same for the first pass, and weights for interleaved channels | 1,037 to 1,103 | |
| Contiguous tiles, each transposed while it is in cache | 1,128 | |
| The spike in C | 704 | |

Planar channels were slower, and aligned buffers gained nothing. Blocks of columns that fit the cache changed the scaling of 12 MP from 25.7 to 22.5 ms at best, and the same setting made 1080p slower.

None is in the product. The matrix-vector products would be a second scaler for small images only, and with the AVX-512 kernels they lose what they gain here: 411 µs against 341 for the scaling alone.
Those kernels need no packing, and halve today's scaling from 675 µs. So check `OPENBLAS_CORETYPE` before comparing machines.
What remains is a decision, not a search: compiled code, which this project has none of, or other pixels, which would end the replay of stored tables.
