# Wrong pixels and samples

Found by: an independent test of the media stages, against the `ffmpeg` command and Pillow.

## How it showed

Columns that the bitstream crops on the left stayed; an odd margin exchanged the colors of packed video; 1-bit video was not cropped; a change of orientation was ignored; another audio track than ffmpeg's was decoded; downscaled JPEG files were off by 24 levels where 3 were promised; signed TIFF bytes were off by 128; a raw file gave its thumbnail; HDR with BT.709 primaries was oversaturated.

## Cause

libavcodec rounds a left margin down unless told otherwise, and its cropping only moves pointers. The orientation was read only after a change of size. `av_find_best_stream` ranks by bit rate. The JPEG decoder scaled in the DCT domain, and the shift of that scaling was ignored.

## Fix

The decoder gets the flag `unaligned`. A picture that cannot start at the margin is converted to RGB first. The orientation is read from every picture, and a change of it in the bitstream turns skipping off. Audio tracks are ranked as by the command.

DCT scaling is removed. Scaling to twice the size with the right box differed by up to 3.0 levels on five images, and neither aliasing nor the clipping of ringing has a bound, so no factor keeps the promise.

## Cost

CPU time to decode to 224 x 224, three alternating runs on a shared machine, including the check for missing data:

| JPEG | a55ee90 | Now |
|---|---|---|
| 4000 x 3000 | 39 to 43 ms | 140 to 178 ms |
| 500 x 375 | 2.0 to 2.4 ms | 2.2 to 2.7 ms |

The pixels of every JPEG file that is at least twice as large as `size` change, so a table that has such rows refuses its pipeline once.

## Tests

`tests/media/test_stream_properties.py` and `test_image_structure.py`.
