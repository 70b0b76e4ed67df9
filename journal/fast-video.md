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
That is a calculation: the peers were not run again.

## Tests

`tests/media/test_fast_video.py`, `tests/media/test_sampling.py`
