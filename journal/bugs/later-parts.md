# Only the first part of a joined recording was committed

Found by: an independent test of the media stages, as a lead. Chained Ogg turned up when the lead was reproduced.

## How it showed

Two transport streams of 2 s, joined with other PIDs or another codec, gave 49 or 50 of 100 frames and half of the audio. A chained Ogg file whose second part is stereo gave 2 of 4 s. The `ffmpeg` command loses the same parts.

## Cause

The later part is a new stream, which is not the selected one, or its packets fail up to the end of the file. An error that no valid packet follows counted as the cut of a recording.

## Fix

`later_recordings.py` reads up to 4 MiB after the last valid packet. In MPEG-TS, a stream of the same kind that the program tables declare there, and neither at the start nor just before, is a lost part. In Ogg, it is a first page with a complete data page after it. The input gets an error entry.

The first version took any data page for a lost part, and refused recordings that stop within it. Decoding the later part with a second demuxer was not built: selection and splitting assume one stream.

An independent test of joined Matroska files lost the last of three parts, because a live part in the middle was taken to extend to the end of the file. It now ends at the next header (`test_live_matroska_between_sized_parts_never_gives_a_short_result`).

## Cost

One more read, and a second open of the end of a transport stream. Not measured.

## Tests

`tests/media/test_later_parts.py`.
