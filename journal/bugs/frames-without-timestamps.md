# Frames without timestamps are early after a missing frame

**Found by** independent tests, as two leads: MPEG-PS had other times than with release ab58ba4, and a truncated raw HEVC stream had one wrong time.

## MPEG-PS

240 random files of five codecs and five muxers were compared with the times of the encoder's input, apart from a constant offset.

| Frames that are over 3 ms off or have no time, and their files | ab58ba4 | Now | `ffprobe` 5.1 |
|---|---|---|---|
| 179 files with a constant rate | 175 in 11 | 0 | 2,798 in 137 |
| 61 files with dropped frames | 665 in 34 | 585 in 32 | 1,389 in 48 |

So the differences from the release are [its bugs](media-timestamps.md#frames-without-timestamps-in-mpeg-ps). No file that differs is worse now.

**No fix for the rest.** Only the first frame that starts in a PES packet has a timestamp. Two H.264 recordings that drop different frames within one packet have the same bytes,
as `test_mpeg_ps_does_not_record_which_frame_was_dropped` shows. MPEG-4 has times in its picture headers, which are not parsed.

## Raw HEVC

Of 571 truncations, 134 stopped after a P-frame and before some of the B-frames that precede it. That P-frame is early by the missing frames, and has the time of its `frame_index`, as with the `ffmpeg` command.
No other time or pixel was wrong, and none in 685 truncations of MPEG-TS.

**No fix.** The gap in the picture order counts is no time. H.265 only requires that they increase, unless the optional `vui_poc_proportional_to_timing_flag` is set, and x265 does not set it.

**Tests.** The `xfail` tests `test_frames_of_mpeg_ps_keep_their_times_after_a_dropped_frame` and `test_last_frame_of_a_raw_stream_keeps_its_time_without_its_b_frames`.
