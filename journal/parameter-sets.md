# Skipping packets in a stream whose parameters change

## The problem

A decoder keeps state that a keyframe need not repeat. After a seek past the one packet with a new H.264
picture parameter set, every frame had wrong pixels, and FFmpeg logged nothing. Files like that come from
joining two encodes without encoding. The differential test missed them, because each of its files was one encode.

## Options

| Option | Verdict |
|---|---|
| Send the headers of each skipped keyframe to the decoder | This was the design. A seek does not see those keyframes, and color tags are set only by a decoded picture. Removed. |
| Compare only the keyframe after a seek with the first | An open GOP has no parameter sets to compare. |
| Put the current sets into the plan, and send them before each run | Not built: it keeps the speed of a rare kind of file, and depends on knowing all state that a join leaves. |
| Read the headers of all keyframes before planning, and decode everything if one depends on an earlier change (chosen) | One check for H.264, HEVC, MPEG-1, MPEG-2 and AV1. |

Formats other than MP4 are demuxed for the plan anyway, so all of their packets are inspected. In a remote
MP4 file each keyframe costs a request, about 3,000 for 100 minutes. There the first two keyframes decide:
if the sets are only in the index, or are in both, the keyframes are checked as they are decoded. That
can miss a whole part in the middle, so a full decode must not depend on earlier parts either. It did, in four ways:

| FFmpeg's behavior | Correction |
|---|---|
| A sequence without color tags keeps those of the previous one (H.264, MPEG-2, AV1) | The tags are reset to the stream's. |
| Frames that are held for reordering get the tags of the next sequence | They get those of their own. |
| H.264 keeps the pixel format `yuvj420p` after a full-range part | The planes are copied to `yuv420p`. PyAV refuses to set the format of an open decoder. |
| MPEG-2 discards the last frame before a change of resolution | The decoder is drained first. |

## Results

388 files were cut and joined with the `ffmpeg` command: 11 encodings, 6 edits and up to 8 containers. Each was decoded
with 6 selections, as bytes and as a remote file.

| | Before | After |
|---|---|---|
| Files in which a selected row differs from the full decode | 45 | 6 |
| Files that are refused | 43 | 39 |

The 6 are one join of open GOPs with even timestamps, in six containers. Their pixels are right, and `frame_index` counts
frames that a full decode loses. Finding that would need the picture order counts of the slices.

CPU time relative to 52cf5c4, for 10 s of noisy 720p, as the median of 12 to 110 alternating pairs on a shared machine.
The pixels were equal. The last row is from a separate run.

| | Every frame | 1 frame/s | 0.2 frames/s | Keyframes |
|---|---|---|---|---|
| H.264 in MP4 | 1.021 | 1.001 | 1.005 | 1.001 |
| H.264 in Matroska | 0.999 | 0.995 | 1.003 | 0.991 |
| H.264 in MPEG-TS | 1.000 | 1.001 | 1.010 | 1.007 |
| HEVC in MP4 | 0.978 | 0.991 | 0.998 | 0.995 |
| H.264 with open GOPs in MP4 | 1.005 | 0.968 | 1.001 | 1.007 |

For 8 frames of a local file of 30 minutes, its 900 keyframes first cost 12%, and 2 to 4% when read without
readahead. Building the frame index from lists instead of numpy scalars made up for that (0.98).
The file was in the page cache; otherwise each keyframe is a random read.

## Wrong guesses

- A keyframe whose sequence units are a subset of the first one's seemed unchanged. In MPEG-2 the missing unit is the color tags.
- Draining the MPEG-2 decoder seemed free of side effects. After a damaged sequence header it lost two leading pictures
  without an error, so those are now expected to give frames.
- The generated joins passed while two of the four behaviors above were still wrong. Only the files from the `ffmpeg`
  command showed the pixel format and AV1.
