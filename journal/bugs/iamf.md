# IAMF audio in MP4 counted as truncated

**Found by** an independent test of the media stages. Overwriting sample headers then showed that a fragmented file could give 216 of 16,000 samples without an error.

**Cause.** The decoder compares the bytes of the packets with those of the index, but the demuxer strips the header of each IAMF sample.
It also skips a sample whose header is invalid, or stops at it, which in a fragmented file looked like the end of a recording.

**Fix.** An IAMF track with one substream must give a packet for each indexed sample that lies within the file. Other tracks keep the comparison of bytes.

**Measured.** Of 2,048 changes to one header byte, 2,024 give an error in a plain file and 2,016 in a fragmented one. Of the others, 16 and 12 give the same samples, and 8 and 20 give different ones. IAMF has no checksum.

**Not solved.** FFmpeg gives each substream as a stream of its own, and has no renderer. Accepting the first would lose the other channels, so such a track keeps its error.

**Wrong rows.** In a fragmented file, and in a segment that ends before the file, the bytes were not compared, so such a track gave one substream without an error. The dependent streams that FFmpeg lists now give an error
before any sample is decoded, and `is_damaged` from the first row with `tolerate_damage`. All of eight files failed that way: ambisonics, 5.1 and scalable 5.1, also beside video, plain and fragmented.
Averaging the substreams would be no mix: those of a scalable track are sums that need demixing, and projected ambisonics need a matrix.

**Cost.** A scalable track whose first layer is a complete stereo mix is refused too, because PyAV shows it exactly as the first of two elements.

**Test.** `tests/media/test_iamf.py`.
