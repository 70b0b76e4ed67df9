# `probe_media` gave MPEG files a wrong duration, or none

**Found by** an independent test of [the detection of joins](probed-joins.md), which caused the nulls, and by tracing its leads.

| File | `duration_s` | Cause | Fix |
|---|---|---|---|
| MPEG-PS at 10 frames/s or less | Null | After a seek, FFmpeg derives an early DTS for the partial first frame, which passed for a step back | Samples are read without the parser, so they are the values in PES headers |
| One frame in 12 s | Null | An interval of over 10 s passed for a jump | A gap counts from the end of the frames before it, and from the interval of the first frames |
| MPEG-PS with small frames | 0.01 for 1 s, or 4.1 for 6 s | FFmpeg's estimate ends one guessed interval after the last PES timestamp | The frames in the last 250 kB are counted |
| MPEG-TS joined with other PIDs | That of one recording | Samples were compared within a stream | The decoders' checks for a lost recording apply, and the last program tables must declare the stream |
| Two tiny MPEG-PS files; a jump in the last 3% | That of one recording | Both have the same single timestamp; no sample followed the jump | A repeated timestamp is a restart, and the last packet is a sample |

| Files from the `ffmpeg` command | Before | After |
|---|---|---|
| 240 random MPEG-PS files: null, or off by more than a frame and 0.15 s | 32 | 3, which all have [dropped frames](frames-without-timestamps.md) |
| 9 joins with other PIDs: not null | 8 | 0 |

**Failed attempts.** Taking the larger of the count and FFmpeg's estimate kept 6.47 for 6 s, because the guessed interval can be that of the PES timestamps. Using the count alone lost the longer of two programs.
Adding the decoder's reorder depth doubled the duration of two frames, so the delay is limited to what the timestamps show.

**Cost.** Probing 286 files of MPEG-TS and MPEG-PS took 2.4 s of CPU time instead of 2.1. The last 250 kB are read again.

**Tests.** `tests/media/test_probed_joins.py`.
