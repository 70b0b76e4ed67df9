# A segment of a joined video differed from the full decode

Found by: an independent test of suspected faults.

## How it showed

After a join of open GOPs with even timestamps, `frame_index` was 5 too high. In a remote MP4 file whose second part had a new parameter set once, all pixels after a seek were wrong. Raw AC-3 or MPEG-2 with trailing bytes lost its last frame.

## Cause

Joins were guessed from uneven timestamps, and the first two keyframes of a remote file stood for all. FFmpeg's parsers append trailing bytes to the last packet.

## Fix

Both guesses are gone. `order_counts.py` reads the picture order count of each H.264 or HEVC keyframe, and skipping needs the counts to advance with the frames. Turning skipping off for open GOPs was the alternative, but they are the default of x265. In 350 generated files, of which about three quarters were joined, each segment equals the full decode unless that refuses the file (6).

The head of every packet of a local MP4 file is inspected, and of every keyframe of a remote one. `trailers.py` shortens the last packet of a raw stream if a separate decoder accepts it only then.

Still open: in a remote file, a parameter set that occurs only between keyframes. Finding it takes a request for each packet. [remote-mp4.md](../remote-mp4.md) closes it.

## Cost

8 frames of a local file of 30 minutes take 0.90 to 1.03 s of CPU time instead of 0.35 to 0.56. A remote file costs a request for each keyframe up to the end of the segment.

An independent test of clients found that these were sequential: a segment at the end of 2 hours took 264 s instead of 3 at a latency of 30 ms, and timed out at 100 ms. Up to 32 requests now overlap, and the job takes 16 to 19 s and 39 s, on 3 cores of a shared machine with the server. It still makes 7,289 requests. A test of that fix used a server that answers 403 above 8 requests, so the rest are sequential after a failure. Inspecting every packet was tried. It fixes the open case above, but the last second of a clip of 2 minutes then takes 3,014 requests instead of 314, for every ordinary file, so it was not kept.

## Tests

`tests/media/test_stream_properties.py`, `test_long_videos.py` and `test_incomplete_files.py`.

An independent test of the connectors counted 1,465 requests instead of 42 for `frame_count=8` of 10 minutes with 600 keyframes. A host that allows 10 requests per second had not finished it after 25 s.
