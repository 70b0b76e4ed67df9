# Joined MPEG recordings with different sets of streams were lost or misplaced

**Found by** an independent test of media files. Release ab58ba4 has the lost recordings too.

## Lost recordings

**Symptom.** MPEG-TS whose middle recording has other PIDs gave 1,000 of 1,500 frames. MPEG-PS that continues with another codec, and so another stream id, gave half of its frames or samples. Neither had an error.

**Cause.** [The checks](later-parts.md) read only before the first packet and after the last, and only in MPEG-TS. PyAV omits streams that FFmpeg finds after the open, so their packets cannot be observed.

**Fix.** `lost_recordings.py` inspects the 16 longest byte ranges without a packet of the stream, if they are over twice as long as the usual interleaving.
In MPEG-TS, a recording is lost if the stream's program table there lacks it and declares a new stream of its kind.
In MPEG-PS, which needs no tables, steps back of the system clock delimit the recordings. One is lost if it has a stream of the kind that no recording has together with the selected one.
90 valid files (two bit rates; late, short, alternating and sparse tracks; two programs; TS, M2TS, VOB and MPEG-1 PS) give the same row counts, first and last times, and durations as before.

**Cost.** 16 bytes per packet. Those ranges are read again, in MPEG-TS up to 8 MiB for each. MPEG-PS is read once more if a range has both a restart and another stream.

## Audio times after a silent recording

**Symptom.** The audio of `silent + a` started at 0 s, and its frames at 20 s. In `a + silent + a`, with a silent part under 10 s, the last audio followed the first without a pause.

**Cause.** The demuxer and the parser hold the last two video packets until the next ones start. The first audio packet overtakes them, and took the offset of the previous recording.

**Fix.** A stream's first packet in a recording looks at the next three packets of the other streams. It joins their restart if that precedes it in the file, or if it is over 1 s behind the current clock.
The first version let `_align_offset` wait for that stream's next restart, which delayed the video of `silent + a + a`. Of 128 joins of 0.2 to 3 s, 45 had wrong audio times, and 3 still do: MPEG-PS with a silent part of 0.2 s whose next recording stores audio first.

## Duration

**Symptom.** `probe_media` gave half the duration if the recordings had different tracks, and raised `AttributeError` if a PID changed between video and audio.

**Cause.** Times are compared within a stream, and the samples on the two sides of the join were of different streams. FFmpeg changes a stream's type in place, while PyAV keeps its codec context.

**Fix.** Where time steps back between samples of two streams, every stream is sampled at both offsets. A changed type makes the duration null.

**Test.** `tests/media/test_lost_recordings.py`.

## Regressions of these fixes

An independent test of late changes found both. `tests/media/test_lost_recordings.py` has a test for each.

- A valid M2TS file with consecutive audio tracks got a `MediaError`. Its PMT declares private data, so a PID without packets in the gap had no kind and seemed absent. The selected PID now counts with any type.
- The only picture of a first recording moved to that recording's end, because the demuxer holds it until the next video packet. A packet that is stored before another stream's last packet no longer joins that stream's next restart. 216 joins without still pictures give the same row counts and first and last times as before.

## Still open

See `tests/known_issues/test_mpeg_recordings.py`.

- A recording that has only another track of its neighbor. Its packets are those of one recording whose selected track ends or pauses, apart from the clock, which a single broadcast can restart too.
- MPEG-PS with another stream id and a clock that continues or jumps ahead. One recording with a pause and two sparse tracks has the same packets. The first version counted a jump of over 10 s as a join, which would refuse such a file.
- Audio in only a middle recording, beyond what FFmpeg probes at both ends. The file appears to have no audio. Finding it takes a read of every silent file in full, which was not tried.
- Recordings of 1, 4 and 1 s, where a track of the middle one starts 2 s late, end at 8.9 s instead of 6 s (`tests/known_issues/test_mpeg_recordings.py`). That track has no step back at the first join, so `_align_offset` apparently takes its restart at the second. No fix was tried.

**Open.** Joins of recordings with a single picture can have frames that are seconds early, or lose audio. For a picture, a silent video and a picture in MPEG-2, the repair of the still picture's timestamp made that worse. No fix was tried, and no test shows it.
