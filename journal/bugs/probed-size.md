# `probe_media` gave no size for MPEG-4 and H.263 in MP4

**Found by** an independent test of the clients.

**Symptom.** `width` and `height` were null, so the documented filter on the height dropped those inputs.

**Cause.** FFmpeg's MP4 demuxer leaves the size of these codecs to the decoder, and no packet of an MP4 file was decoded.

**Fix.** A video without a size is opened again, with its decoder.

**Cost.** The first packets of such a file are read.

**Test.** `test_size_that_only_a_packet_has_is_found` in `tests/media/test_probe.py`.
