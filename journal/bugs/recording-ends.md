# Damage passed for the cut end of a recording, and a cut for damage

**Found by** an independent test of the clients: an HEVC clip in MPEG-TS, of which the decoder rejects all packets but the first, committed 1 of 500 frames.
Cutting files at random for the fix showed the reverse: 16 of 20 MPEG-PS files with MP2 audio, and 10 of 20 with small pictures, got an entry. a55ee90 has both.

**Cause.** An error counted as damage only if a valid packet followed it. And FFmpeg flags the whole packets of an incomplete last unit of MPEG-PS, but not the partial packet
after them, which therefore looked valid.

**Fix.** More than two further rejected packets are damage too. In 25 random cuts of each of 24 formats, at most one followed. Raw audio is exempt, because its demuxers split trailing
bytes into many packets. The partial last packet of MPEG-PS is dropped.

**Cost.** Long binary data after raw MPEG-2 video or NUT can give an entry: 2 of 96 files with trailers of up to 60 kB. The HEVC clip is valid, and now gets an entry
([bug-refused-media](refused-media.md)).

**Tests.** `tests/media/test_incomplete_files.py`.
