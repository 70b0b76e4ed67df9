# Decoding real media

All figures are from PyAV 19.2 (FFmpeg 9.1) and Pillow 13.1, on cores shared with other work, with
generated files. No file from a real camera was tested.

## A damaged file must not become a short clip

A committed output is never computed again, so a clip that silently loses its second half stays wrong.
Test: 19 combinations of container and codec; for each, 200 truncations and 200 overwrites of 16 bytes,
at random offsets.

| 3,800 files each | Error | Full length | Short, no error |
|---|---|---|---|
| Truncated, plain PyAV loop | 1,553 | 45 | 2,202 |
| Truncated, Headrace | 3,795 | 5 | 0 |
| Overwritten, plain PyAV loop | 249 | 3,200 | 351 |
| Overwritten, Headrace | 1,203 | 2,580 | 17 |

Options:

1. Trust FFmpeg's exceptions. This is the plain loop: Matroska, WAV, AIFF, MP3, GIF, ASF and MPEG-TS
   almost never raise at an early end.
2. Compare the decoded with the declared duration. This was the first guess, and it fails: for a
   truncated WAV, AVI, Ogg, GIF or ASF file, FFmpeg recomputes or drops the duration. A Matroska
   duration covers all streams. It is kept for audio-only formats, where it is exact.
3. Check the container's own lengths before decoding (`framing.py`). It needs no tolerance and rejects
   the file before the model spends time on it. Chosen.

Damage inside a file needs four more signals: `err_detect=crccheck+explode`, the corruption flags of
packets and frames, the packet count against the index, and the demuxer's log, because the Matroska
and Ogg demuxers skip damage and only log it. Of the 17 remaining short results, 13 lack one packet. Four
are MP4 files that lack much more; the one examined had damaged composition offsets, which FFmpeg
treats as trimming. Two earlier seeds, before the GIF block check, gave 18 and 23.

Wrong guesses: the sum of packet durations missed a lost last MP3 packet, hidden by the encoder delay,
so decoded samples are counted. The packet corruption flag is also set where two transport streams are
concatenated, so in MPEG-TS it counts only beside a gap in the timestamps. GIF packets cover the whole
file even after a damaged block, so their total size proves nothing.

## One thread per decoder

Under a memory limit, H.264 with frame threads lost its last 3 to 4 frames without any error in 54 of
1,500 runs; with one thread, in 0 of 1,500. PyAV's color conversion also started 8 threads (64 MiB of
stacks) unless told otherwise. The engine already runs one executor per core, so both use one thread.
The cost: one long clip decodes on one core.

## Speed

CPU milliseconds per frame or file: median (range) of 5 alternating runs.

| Input | Plain loop | Headrace |
|---|---|---|
| H.264 1080p to 224×224 | 8.40 (8.35–8.54) | 8.51 (8.33–8.71) |
| H.264 1080p | 6.78 (6.67–7.54) | 7.01 (6.66–7.31) |
| H.264 240p to 224×224 | 0.76 (0.52–0.88) | 0.68 (0.57–1.10) |
| H.264 240p | 0.31 (0.25–0.37) | 0.43 (0.30–0.45) |
| HLG 1080p to 224×224 (plain: no tone mapping) | 15.7 (13.3–16.5) | 17.7 (14.6–17.8) |
| HLG 1080p | 21.5 (18.1–24.2) | 88 (68–130) |
| 12-megapixel JPEG to 224×224 (Headrace scales in the decoder) | 66 (65–70) | 25 (22–31) |
| 60 s of AAC to 16 kHz | 54 (53–58) | 75 (70–80) |

An earlier series gave 2% and 4% overhead for the 1080p rows, 16% for unscaled 240p and 146 ms for
unscaled HLG. The checks cost about 8 µs per audio packet. Reusing one `VideoReformatter` was expected
to help and gained about 1%, so it was removed. Rotating a 1080p frame takes 10.7 ms as bytes and
4.8 ms as 3-byte elements.

## HDR

| Option | Reference white, PQ / HLG | Cost |
|---|---|---|
| Ignore the transfer function | 148 / 191 | none |
| FFmpeg's `scale` with `intent=perceptual` (commit 1e8c1d9) | 155 / 173 | 0.7 s per clip |
| Two lookup tables and a matrix (chosen) | about 225 for both | 2 ms per 224×224 frame |

## Synthetic clips

A frame is a repeated random pattern, and the blob stores the pattern and a running CRC. A general
compressor was not tried: its ratio depends on its window and version, whereas this expansion is exact.
The model sums integers, so verification compares for equality whatever the batch boundaries.
