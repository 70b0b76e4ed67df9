# Binary data after a NUT file gave an error entry

**Found by** the test of [an earlier fix](recording-ends.md), whose cost it was.

**Cause.** FFmpeg reads on after the index, and takes those bytes for frames, which the decoder rejects.

**Fix.** The index is a file's last packet, and ends with its own size. The file is searched backward for its last header or sync point. If an index follows that, the rest is hidden from FFmpeg.
A first version searched only the last MiB, so a longer trailer still gave an entry.

**Cost.** Each open of a NUT file reads its last MiB, and twice what follows the last sync point.

**No fix without an index.** Nothing else marks the end, and small frames have no checksum, so a trailer has the same bytes as a longer recording whose last frames were overwritten.
Of 450 such files with 60 kB of random bytes, five got an entry and one an extra frame of FFV1.

**Concatenated NUT files,** which a test of that fix tried, gave 14 or 30 frames instead of 28 without an error, because FFmpeg stops at the second header or takes it for frames. A second file signature is now damage.
Finding it reads the file once more, after its last packet.

**No fix for raw MPEG-2,** which FFmpeg writes without an end code. A trailer with picture start codes has the same bytes as a longer recording whose last pictures were overwritten, so accepting it would commit that recording short.

**Test.** `tests/media/test_nut_trailers.py`.
