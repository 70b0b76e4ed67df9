# Frames of MPEG-PS were one frame late, and fixtures varied between runs

**Found by** CI, where a test of joined VOB files failed once, and by an independent investigation of intermittent tests.

**Symptom.** The repeated times of that test, and those of MPEG-2 with B-frames, were [already fixed](media-timestamps.md#frames-without-timestamps-in-mpeg-ps).
A sweep over packet sizes still found 22 of 1,260 files in which up to 29 of 30 frames were 0.04 s late.

**Cause.** If the headers of a picture span two PES packets, FFmpeg's parser gives it the timestamps that FFmpeg's muxer meant for the next picture.
The repair waited for the next PES timestamp to disprove the gap. That fails if the next one is misplaced too, or if none follows.

**Fix.** For a packet that is exactly one frame late, the start of its PES payload is read. If that lies within the packet's headers, the timestamps are removed. 0 of 1,260 files are wrong.
A muxer that follows the standard, and drops one frame just before such a picture, writes the same bytes. Its frames are then one frame early until the next PES timestamp.

**Fixtures.** The bytes that each of 1,407 media tests decodes were hashed under several values of `MALLOC_PERTURB_`, on one core and on three. They are now equal. What had varied:

| Source | Remedy |
|---|---|
| Identifiers and dates of Matroska, Ogg and MXF | The muxer's `bitexact` flag |
| x265, if a picture is one CTU wide. `asm=0`, `cutree=0` and `aq-mode=0` did not help | A smaller CTU |
| x265 also writes beyond its buffers for pictures narrower than 64 pixels, as `MALLOC_CHECK_` shows, which can abort pytest | They are refused |
| The slice threads of MJPEG; the date of an ICC profile | One thread; zeros |

Under root, SVT-AV1 also gave its caller `SCHED_FIFO`, which `encode_video` now undoes. The shorter ASF header of `bitexact` moved a test's offsets, which exposed [another bug](skipped-packets.md).

**Cost.** One read of 288 bytes per gap of one frame.

**Test.** `test_mpeg_ps_has_exact_times_for_any_packet_sizes` in `tests/media/test_timestamps.py`.
