# Frames that depended on how a video was decoded

**Found by** an independent differential test of split and unsplit decoding.

| Symptom | Cause | Fix |
|---|---|---|
| With an `stss` box that omits real keyframes, `keyframes_only` and `prefer_keyframes` chose other frames after a fallback to a full decode: 37 of 72 selections each for H.264, VP9 and AV1 | A plan read the index. A full decode read the packet's flag, which FFmpeg's parser replaces | Both read the index. None of 648 differs |
| Joined MPEG parts of one or two frames repeated a time: 136 of 308 combinations of codec, container and lengths | A step back of under 0.1 s counted as jitter, with exceptions for a repeated first timestamp | In an MPEG stream, a keyframe that returns to the exact time of an earlier frame restarts the clock. None repeats, and the three exceptions are gone |

Moving only the colliding frame to the end of the previous one was the alternative for the times. Where the declared duration exceeds the real interval, each later frame would collide too, and time would drift without a bound.

**Wrong guess.** The first fix restarted the clock at every picture that was not later than the previous one, since later gaps would reverse that. An independent test found that H.264 in MPEG-PS then had
7,128 of 7,500 wrong times instead of 32: FFmpeg guesses some missing timestamps a frame late, and each repetition after one moved all later frames. Jitter of 30 ms gave errors of 112 ms.
A late frame whose successor has the same time is now corrected instead, which leaves 25 wrong, and jitter is as before.

## Still open: blocks that the HEVC decoder never writes

Of 300 randomly damaged files for each of 8 encodings, 5 gave other pixels in parts, all of them HEVC. The damage sets the flag that ends a slice, and FFmpeg returns the picture without
a flag or a log message, at any `err_detect` and log level. The missing blocks keep what the buffer held: zeros in a new decoder, and otherwise an earlier frame. H.264 and MPEG-2 count their macroblocks, so they report it.

| Option | Verdict |
|---|---|
| Parts compare the keyframe between them | It finds damage only in those keyframes, so the outcome would still depend on the split |
| A new decoder for each GOP | Skipped pictures still change which buffer a picture gets, and open GOPs, the default of x265, need the previous decoder |
| Mark each buffer before its reuse, and look for the mark | PyAV has no allocation callback, and cannot tell whether the decoder still refers to a picture |
| Take an all-zero corner for damage | It finds only the first pictures of a decoder, and videos that were encoded from damaged ones validly have such corners |

The mark was then built as a prototype, because `make_writable` copies a picture exactly if the decoder still refers to it. It holds each frame for eight more frames, writes a mark into the last samples, and releases it.

| Prototype, on randomly changed bytes | Result |
|---|---|
| A mark or zeros in the corner are damage | It found all 10 path-dependent files of 1,440, in a full decode and in a part. It also refused a valid video with a green bar, which is what padding with zeros looks like |
| Only the mark is damage | It found all of 6 in a full decode, and none in a part, because the first buffers of a decoder are new |
| Holding 4 frames | It found 3 of 4, and copied 47 of 120 frames of 1080p |
| Cost for valid 1080p, three runs | 1 to 4% of the CPU time, and 11 frame buffers instead of 7 |

It is not in the product: the first variant refuses valid files, and with the second the outcome still depends on the split, at a cost for every HEVC file. Both would also have to keep their writes from a frame that the selection still holds. A fix needs FFmpeg to count the blocks.

A later attempt wrote nothing into the buffers. It remembered the corner of each, and suspected a picture whose corner equals its buffer's previous content but not the previous frame's.
In four clips of 150 frames it found 10 of 30 slices that ended early, and suspected up to 25 frames of a valid clip, each of which would need a second decode. Slice threads, which use the entry points of wavefronts, reported none of the 30.

[Decoding one packet twice](partial-last-frame.md#a-missing-last-slice) has since told zeros from missing blocks. With the mark, that could find every such slice. It was not built: the writes into frames that a selection may still hold, and the larger pool, remain.

## Joins without the later recording's parameter sets

28 HEVC joins, with 14 differences in the parameters and two contents, fall into these kinds:

| Difference | Result | Now |
|---|---|---|
| None that matters (9), or a syntax error (4) | Right rows, or an entry | |
| More B-frames (4) | Right pixels in decoding order, and so wrong indexes and times in a full decode | An entry. If a timestamp steps back, the picture order counts show whether the frames are out of order |
| Only values, such as a quantizer offset, a scaling list or the deblocking strength | Wrong pixels on every path | The file conforms to the standard, so it falls under the stated assumption |
| Syntax, such as the block size or sign hiding | The slices decode as noise, and can end early | The open bug above |

Sorting the frames by their timestamps instead would misplace a frame of a valid stream that has one late timestamp.

**Tests.** `tests/media/test_sampling.py`, `tests/media/test_timestamps.py`, `tests/media/test_output_order.py`, `tests/known_issues/test_media_issues.py`.
