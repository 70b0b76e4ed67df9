# Decoding only what is needed

## The problem

`decode_video(fps=1)` decoded 30 frames to keep one, so it could at best tie a plain PyAV loop. One
long recording used one core, and a segment of a remote file was transferred whole.

## The design

1. A table of the packets gives their timestamps and flags. For MP4 it comes from the index and the
   composition offsets; other formats are demuxed once without decoding.
2. The same function selects frames from that table as from a full decode.
3. A plan lists runs of packets, each from a keyframe to the last selected frame that depends on it.
   Within a run, unselected pictures that nothing refers to are skipped by the decoder.
4. Anything that the plan does not predict (a missing or damaged frame, a log message, a keyframe
   that is not an intra picture) continues with a full decode. Only the full decode reports errors, so
   the rules for damage exist once.

## What each technique gains

CPU seconds on one core for 8 clips of 720p H.264 at 3 Mbit/s (4 to 12 s; GOPs of 30 without B-frames, 60,
48 open and 250), to 224 × 224. Median and range of 3 alternating runs on a shared machine.

| Technique | 1 frame/s | 0.2 frames/s | 8 frames | Keyframes |
|---|---|---|---|---|
| Full decode | 5.75 (5.28–5.81) | 5.41 (5.27–7.03) | 10.57 (10.07–12.10), two passes | 5.45 (5.21–5.67) |
| Only non-reference pictures, and the end of the file, skipped | 4.13 (3.95–4.48) | 3.26 (2.99–4.06) | 4.17 (4.12–4.79) | 3.96 (3.32–4.66) |
| Only whole GOPs skipped | 5.25 (5.23–5.38) | 3.19 (2.77–3.23) | 5.56 (5.52–5.85) | 5.62 (5.54–5.79) |
| Whole GOPs and the rest of a GOP | 3.19 (3.09–3.28) | 1.38 (1.36–1.51) | 3.93 (3.34–4.53) | 0.41 (0.34–0.42) |
| All three | 2.31 (2.13–2.38) | 1.20 (1.03–1.34) | 3.18 (2.65–3.73) | 0.35 (0.33–0.39) |
| And no probe of an MP4 file | 2.31 (2.09–2.53) | 0.97 (0.97–1.16) | 2.99 (2.59–3.05) | 0.26 (0.25–0.30) |

FFmpeg's probe decodes the first frames: 13.6 ms per file, and 0.5 ms with no decoder allowed. After
these changes 89% of the time at 0.2 frames/s is in the decoder itself, on reference pictures.

## Whole jobs

Speedup over a tuned PyAV process pool with ResNet-18 on 8 cores, three seeds, commit 00273c1: 1.33 to
1.41 at 1 frame/s, 2.31 to 2.41 at 0.2 frames/s, and 1.73 to 1.75 at 8 frames per clip. The last misses
its target of 2 because the clips average 16 s: the frames are 2 s apart, the decoder alone gains about
2.2, and the model's time is the same on both sides.

Decord returns wrong frames after a seek in an open GOP: up to 30 of about 760 rows.

## Tried without gain

| Idea | Result |
|---|---|
| One `VideoReformatter` for all frames | 2.0 ms against 1.4 ms per 720p frame (one run). Another scaler would change the pixels. |
| Giving libjpeg the whole file at once | 42.9 ms against 42.6 ms per 12-megapixel photo. At 1/8 scale the time is Huffman decoding; a full decode and resize take 98 to 137 ms. |
| FFmpeg's JPEG decoder with `lowres=3` | 57 to 70 ms. |
| Moving the frames of `frame_count` to cheap positions | Not built: the rows would depend on the encoding. |

## Ranged reads

Of a 1,995 MB object on S3, a segment of 10 s (3.8 MB of video) transfers 10.1 MB and 8 frames transfer
5.9 MB, with the index of 160,000 frames. `frame_index` needs the number of earlier frames. The index of
MP4 has it and the cues of Matroska do not, so other formats are read up to the end of the segment.

Wrong guess: a seek in FFmpeg seemed to cost one small read. Given a file whose name is a URL, it enlarges
its buffer to the interleaving distance, and read 17.0 of 17.8 MB of a badly interleaved file.

## One recording on several executors

| Option | Verdict |
|---|---|
| A splitting stage before the decoder | It changes the stage names of existing tables, and costs every clip a queue. |
| Parts that carry their packets | Works for any container, but a stage that feeds its own queue with large rows can deadlock. |
| The decoder puts parts, each a file reference and a plan, back into its own queue (chosen) | No new stage. A short clip costs one type check. Segment paths restore the order. |

## What the differential test found

Wrong guess: a GOP without leading pictures seemed closed. x264 with `open-gop` writes such keyframes
without an IDR picture, and after a join FFmpeg drops up to a GOP of frames there, which shifts
`frame_index`. Checking the keyframes while decoding came too late for `frame_count`. They are now
inspected before the plan is made, wherever the timestamps are uneven.
