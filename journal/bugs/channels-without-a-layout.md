# Multichannel audio was averaged where FFmpeg mixes it

**Found by** an independent test of media, with 5.1 PCM in Matroska. Release ab58ba4 has the bug too, although its manual says "as FFmpeg does".

**Symptom.** The center channel had the amplitude 0.050 instead of 0.088, and the LFE channel 0.100 instead of 0.

**Cause.** A pattern listed the layouts that FFmpeg's resampler got. It omitted plain counts above two, for which FFmpeg assumes a default layout, and layouts such as hexagonal and 5.1.2.

**Failed attempt.** [Correcting the manual](probed-start-offset.md) instead only weakened the promise.

**Fix.** The pattern is gone. The resampler gets each layout that it accepts for one sample, and the others are averaged: ambisonics, and counts without a default, such as 9 or 32.

**Measured.** With a tone in each channel, 17 layouts of up to 8 channels in up to eight containers are within 0.001 of FFmpeg 7.1's `-ac 1`, except for 7.1 in CAF and AIFF, for which that command gives nothing.
7.1.4 and 16 channels differ from it. The bundled FFmpeg 9.1 decides, and gives the top channels a weight.

**Cost.** Stored rows of such files change, so replay can refuse their table. A microphone array without a layout loses the channel in the LFE's position, as with the `ffmpeg` command.

**Tests.** `test_channels_without_a_layout_are_mixed_as_the_default_layout` and `test_low_frequency_channel_is_not_in_the_mix` in `tests/media/test_audio.py`.
