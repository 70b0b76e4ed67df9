# A truncated NUT or streamed AVI recording committed its partial last frame

**Found by** an independent test of media files, which stopped recordings at random bytes. Release ab58ba4 has the bug too.

**Symptom.** With FFV1, HuffYUV, VP8, VP9 or HEVC, 8 to 10 of 10 truncations gave a frame that the whole file lacks, without an error.

**Cause.** Both demuxers return the short packet, and these decoders accept it. [The earlier fix](partial-last-frame.md) covered neither format.

**Fix.** The decoder does not get a short packet. The AVI demuxer flags it. The NUT demuxer does not, so a packet that reaches the end of the file is read again with one byte appended, and is short if it grows.
Dropping every such packet would cost a valid file without an index its last frame.

MPEG-2 in fragmented MP4 got an error entry instead, because the decoder loses the previous frame with a packet that it rejects. It now does not get that packet either.

**Cost.** A NUT file that ends in or with a video packet is demuxed once more for each pass. With `tolerate_damage`, a concealed partial last frame of these recordings is dropped, as that of HEVC in MPEG-TS is.

**Test.** `tests/media/test_short_packets.py`.

**Still open.** MPEG-1 in fragmented MP4 gets an error entry in 14 of 40 truncations. Withholding its flagged packet changed none of them. Testing the last packet with another decoder would also take a damaged whole packet for a cut.
