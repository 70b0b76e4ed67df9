# Wrong times, and frames that `fps` dropped

Found by: an independent test of the media stages, against the `ffmpeg` command.

## How it showed

| Input | Result |
|---|---|
| 60 joined AAC clips | The audio was 2.6 s late |
| MPEG-TS with 30 ms of jitter | The video was 8 s late after 2 minutes |
| One late timestamp; a restart in FLV, Matroska or MP4 | Time stood still, and `fps=1` kept 3 rows of 20 |
| A stream of AVI or ASF that starts late | It was moved to 0 |
| Two programs with different clocks | All times were 5,000 s late |
| `frame_count` on a segment with a variable rate | The intervals divided the frames' span, not the segment |
| `fps=1` at 29.97 frames/s | Second 32 had two rows, and second 33 none |

Writing the tests showed four more: the streams of concatenated MPEG-TS files drifted apart by up to 1 s; FFmpeg hides the first fragment of each concatenated MP4 file; it skips most concatenated Matroska files after the second; and raw audio got false gaps after a change of its sample rate.

## Cause

Each correction only ever moved time forward: audio sections began only at gaps, every step back added a permanent offset, and a frame's time was the maximum so far. The tolerance of 1 ms for Matroska applied to exact timestamps too.

## Fix

- `restarts.py` has one `StreamTimeline` for packets and frames. A step back of up to 0.1 s is jitter. One of up to 1 s that does not return to the start of the part is reversed by later gaps, and so is any jump that the next one cancels.
- At a restart, the other streams' packets are read ahead, so that all take an offset that suits the longest.
- A frame after a gap waits for the next frame, which shows whether its timestamp is wrong. Several late frames cannot be told from a gap until it is too late, so they are damage.
- Audio starts a section wherever timestamps and samples disagree by 0.1 s. No sample is dropped.
- The tolerance of a timestamp is less than one tick, or less than 1 ms if it is a whole number of milliseconds.

Failed attempts:

- Giving the nth frame of AVI the nth decoding timestamp was wrong for a variable rate. The delay is a constant.
- Letting a stream adopt another's offset after a short step made 0.2 s of jitter in both add up to 6 s in a minute.
- Sections at overlaps split raw AAC after a change of rate, because FFmpeg computes its timestamps from the first rate.
- An independent test of the fix found that timestamps in decoding order, as after remuxing AVI, counted as restarts or as damage at 1 frame/s. A step back within the reorder depth now repeats the last time. The same test showed that a selection from such MPEG-2 had wrong indices, so MPEG-1 and MPEG-2 without reordered timestamps are now decoded in full.
- It also found that packets which arrived in bursts split 30 s of audio into 300 windows, and that times decreased at an overlap. An overlap now has to last for 1 s. And time stood still in joined parts of two frames, because a repeated timestamp reset the end of the part.

Further independent tests found three more:

| Symptom | Cause | Fix |
|---|---|---|
| MPEG-TS with B-frames and a pause of over 10 s was refused | The PTS passes the pause up to two packets before the DTS, and kept the old offset | Such a packet waits, and takes the offset of the time when the DTS reaches it |
| Bursts of 2 s gave 150 windows for 30 s of audio | The lookahead was 1 s | It lasts to the end of a burst, for up to 10 s |
| Joined MPEG-TS parts of one frame all had time 0 | An equal timestamp was no step back | A video keyframe that repeats the first timestamps of a part starts a new one. FFmpeg gives the first picture of MPEG-2 an earlier DTS, so there an equal PTS suffices |

A comparison of 2,079 decodes before and after showed two faults of the first versions. Moving the first PTS of a time-lapse froze its time, so a stream that starts with such a packet is left alone. And an equal DTS alone also occurs after a cut in MPEG-PS.

Of 473 generated files, decoded with five sets of options, four give other rows than before: three whose timestamps contradict their samples, and a concatenated MPEG-PS file whose second part had been early.

## Frames without timestamps in MPEG-PS

A test of joined MPEG-PS parts failed once in CI with a repeated time. Its input varied: with `MALLOC_PERTURB_`, x264's AVX-512 code gave other bytes for 3 of 24 clips, and for none with AVX2 or `cpu-independent=1`, which the tests now use. The first guesses, threads and the version of NumPy, were wrong. With other noise, 8 of 152 inputs of that test failed.

Only the first frame that starts in a PES packet has timestamps, so the packets' sizes decide which frames have any. Of 3,061 random joins (MPEG-PS and MPEG-TS, four codecs, parts of 1 to 30 frames), 245 repeated a time, 35 were off by more than a frame per part, and one was refused.

| Change | Repeated | Far off |
|---|---|---|
| Before | 245 | 35 |
| A frame without a PTS follows its predecessor. FFmpeg had given it the DTS of a later packet, perhaps of the next part. A packet without a DTS extends its part, which the next part had overlapped | 2 | 31 |
| A DTS that FFmpeg derives across a join is limited to the PTS. Any frame with its predecessor's timestamp follows it, not only a keyframe. A file without a start time starts at its first packet | 0 | 0 |

That fix repeated a [wrong guess](path-dependent-frames.md), which only longer files showed. If a start code straddles two PES packets, FFmpeg gives the second one's timestamps to the previous frame too, or to it alone. The clock then took the next frame for a restart. Now a packet whose DTS is one frame late waits for the next PES timestamp, and loses its own if that one is on time. This replaced a rule that compared decoded frames, and so failed with B-frames.

| Wrong times in 10 MPEG-PS files of 1,500 frames | H.264 | MPEG-2 |
|---|---|---|
| Before | 13, of which 9 repeated | 1,296 |
| With the changes above | 1,158 | 1,295 |
| Without the misplaced timestamps | 0 | 0 |

An independent review then compared 130 files from the `ffmpeg` command, many with dropped frames. Ignoring every borrowed DTS had made 22 of them worse, because after a gap that DTS is right. It is now ignored only if it is too early. The same files showed that MPEG-4 at 29.97 frames/s has packets without a duration, so time stood still between PES timestamps, and that a misplaced timestamp can coincide with a real gap. Wrong times fell from 1,878 to 1,375, and repeated ones from 416 to 0, and no file is worse. The rest are in files with dropped frames, where a frame without any timestamp can only be assumed to follow its predecessor.

Of 3,118 further joins with new seeds, one repeated a time: after a short recording, FFmpeg's best effort had switched to the DTS. A join now selects the PTS. Six MPEG-TS files of under 2,040 bytes were refused, since FFmpeg probes no smaller one, so their sync bytes now decide.

x265 also reads uninitialized memory, in its search for prediction weights, so the tests turn that off. Their inputs now vary only in the random ids and the dates of Matroska, Ogg, MXF and ICC.

181 joins still have a gap of up to a frame per part, as where a part without reordering precedes one with it. Rejected: adding a frame's duration whenever time does not advance. It drifts without bound if the declared duration is too long.

## Cost

One held frame after a gap, and a second pass over the packets of a concatenated FLV, Matroska or MP4 file. For 10 s of 720p, the CPU time was within the noise of a shared machine (0.9 to 1.3 s in both versions).

## Tests

`tests/media/test_timestamps.py`.
