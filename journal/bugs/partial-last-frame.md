# A truncated recording committed its incomplete last frame

**Found by** an independent test of the media stages, which stopped recordings at random bytes. Release ab58ba4 has the bug too.

| Of 30 truncations, those with wrong pixels | Before | After | Cause |
|---|---|---|---|
| VP9 in fragmented MP4 | 23 | 0 | The demuxer flags the packet, but the decoder does not flag its frame |
| MPEG-2 in MPEG-TS | 23 | 0 | The decoder rejects the packet, and returns its picture without a flag when it is flushed |
| HEVC in MPEG-TS, raw HEVC | 19, 28 | 19, 28 | Neither the demuxer nor the decoder reports anything |

**Fix.** `StreamDecoder` records the PTS of such a packet and drops its frame. With `tolerate_damage` it keeps the frame and sets `is_damaged`. MPEG-1, MPEG-PS and raw MPEG-2 are covered too.
A first version also counted that frame as an error of the packet that returned it. Damage just before the last packet would then have passed for a cut.

**Cost.** If the rejected MPEG packet has no PTS, the remaining frames without one are dropped, also a complete one.

## Open at first

- HEVC has no packet length in those formats, and FFmpeg accepts a slice that ends early. Dropping the last packet would cost every valid file a frame. A file size that is no multiple of 188 would reveal most truncations of MPEG-TS at a random byte, but none at a packet boundary. That was not built.
- The MPEG-2 decoder loses the complete frame that it would have returned for the rejected packet.

**Test.** `test_truncated_recording_gives_no_partial_frame` in `tests/media/test_incomplete_files.py`.

## Testing the last packet with another decoder

Parsing a slice needs no reference pictures, so `last_packet.py` decodes the last packet separately, and the stream's decoder does not get a partial one.
A whole HEVC slice gives the same pixels whatever bytes follow it, so it is decoded alone and with three suffixes. For MPEG-1 and MPEG-2, the separate decoder rejects the packet.

| 100 random truncations each | Before | After |
|---|---|---|
| HEVC in MPEG-TS, raw, and with two slices: files with wrong pixels | 52, 81, 81 | 0, 0, 0, with the same complete frames |
| MPEG-2 in MPEG-TS, raw, and MPEG-1 in MPEG-PS: complete frames | 1,061, 902, 1,023 | 1,108, 1,001, 1,088 |

None of 1,800 complete packets from nine sets of encoder options counted as partial.

**Cost.** Four more decodes of one picture for each pass over such a file, and two for MPEG-2. For 4 s of 720p HEVC at `fps=1`, the CPU time rose from 40 to 55 ms.

**Open at first.** Of 892 truncations of pictures with two small slices, 46 keep a partial frame, nearly all within 13 bytes of the second slice's start. FFmpeg does not report a missing slice, and the bytes that follow change nothing.
The missing area is zero in a new decoder, but so is a valid green frame, which would be lost without an error. So that test was rejected.

## A missing last slice

If the last luma sample is zero, it is overwritten in the decoder's buffer, and the same decoder decodes the packet again. A whole picture has zero there again, and an incomplete one has what the buffer held.

Of 3,766 truncations near the start codes of 24 recordings, with one to four slices and five pixel formats, 381 kept a partial frame, and now none does. None of 120 complete last pictures was lost, half of which end in black.

**Cost.** One more decode of one picture for each pass over such a file, or two if that sample is zero.

**Test.** `tests/media/test_last_packets.py`.
