# A NUT file with a damaged frame header was committed without some frames

**Found by** the tests of [skipped packets](skipped-packets.md), which left it open. One changed byte gave 13 of 50 frames without an error.

**Cause.** FFmpeg continues at the next start code, and logs that only at the debug level. Or it reads a frame of the wrong size, which can swallow a sync point or the index.

**Fix.** No parser of the frame codes is needed. The offsets of all streams' frames are recorded, and each start code must directly follow a frame, or another start code's packet, and lie within no frame.
The pass that looked for a second file's signature finds them.

| One changed byte before a random frame, in 60 files of the `ffmpeg` command | Short before | Now |
|---|---|---|
| With an index (248) | 157 | 1 |
| Without one (64) | 40 | 7 |
| The experimental version 4 (168) | 119 | 70 |

110 valid files, whole, truncated and with a trailer, gave the same results as before.

**Failed attempt.** Comparing only offsets left 16 of the 248. A frame's size includes up to 255 bytes that the main header stores for it, and an index is often smaller than that tolerance. So the payloads are searched.

**Still open.** Without an index, damage after the last sync point is a recording that stops there, followed by other bytes. In version 4, FFmpeg omits a frame's side data from its size, so a gap proves nothing.
A frame of the wrong size or stream can also end exactly where another does.

**Cost.** The packets of the other streams are read too. 138 MB of raw video took 0.18 to 0.27 s of CPU time instead of 0.13 to 0.24.

**Test.** `tests/media/test_nut_gaps.py`.
