# `probe_media` added a clip's start offset to its duration

**Found by** an independent test of media.

**How it showed.** Six clips of 10 s from FFmpeg's segment muxer got the durations 10, 20, ... 60.

**Cause.** An MP4 movie's duration includes its leading empty edit. NUT, ASF and FFmpeg's Matroska muxer declare the end time. The decoders count from the first packet.

**Fix.** That start is subtracted. Other Matroska muxers declare a true duration, so only files that name FFmpeg's are changed.

**Test.** `test_duration_omits_the_time_before_the_first_frame` in `tests/media/test_probe.py`.

## Two smaller finds of that test

**Color matrices** that FFmpeg's scaler refuses made a video "corrupt". BT.2020 with constant luminance, and the matrices that are derived from the primaries, now use their nearest supported one.
YCgCo, ICtCp and similar ones have none, so their entry names the matrix. `tests/media/test_color_matrices.py` tests both.

**Multichannel PCM in Matroska** is averaged, whereas the `ffmpeg` command guesses 5.1 and drops the fourth channel. The manual promised the latter, and was corrected instead of the code:
a 5.1 mix and six microphones have the same header there, the guess would lose a microphone, and a change would make replay refuse existing tables. [That was reversed](channels-without-a-layout.md).
