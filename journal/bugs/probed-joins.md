# `probe_media` described one recording of several, and counted fields as frames

**Found by** independent tests of media. Release ab58ba4 has both bugs.

## Duration

**Cause.** A header describes the first recording, and FFmpeg's estimate for MPEG is the last timestamp less the first.

**Fix.** `duration_s` is null if a second Matroska header follows the declared size, if the index of fragmented MP4 steps back, or if the timestamps of MPEG-TS or MPEG-PS restart.
Those are sampled at 19 offsets, which are denser near the start. A step back shows between two samples. A jump of over 10 s is found by bisecting the interval with the most time per byte.
That found all 20 joins of recordings of 20 and 240 s in four encodings. Of 24 single recordings, some cut or with a wrap of the clock, only one with a real gap of 20 s in all streams became null.

**Cost.** A probe of 18 MB of MPEG-TS makes 28 requests for 6.0 MB, of which the samples take about 0.6 MB.

**Still open.** A step back that is shorter than the time between two samples is missed, and so is a jump that is smaller than the variation of the bit rate. Finding every one takes all packets, which a probe must not read.
No sampling can: the bytes between two samples may be replaced by equally many that hold one more recording and restart the clock, and every byte that the probe reads stays the same.

## Frame rate

**Cause.** A muxer may store each H.264 field as a packet, so the declared or measured rate was up to twice the frame rate.

**Fix.** If the sequence parameters allow fields, one of the first 16 packets is a field, and the rate is between the bitstream's and twice that, the bitstream's rate is reported.

**Cost.** FFmpeg probes the first packets of interlaced H.264 in MP4 and Matroska, which had been described by the header alone.

**Test.** `tests/media/test_probed_joins.py`.

An independent test found that a regular interval of over 10 s counts as a jump, and that a DTS after a seek in MPEG-PS can be a frame early. Both gave a null duration for one recording, until [the duration was measured](mpeg-durations.md).
It also found `fps` = 90000, FFmpeg's guess from the time base, when the first frame lies beyond 5 MB. That is now null.
