# Remote recordings were downloaded many times

**Found by** an independent test of the media stages. A [copy in the scratch directory](../remote-mp4.md#matroska-and-fragmented-mp4) had fixed its case, but not for parts on other workers, objects without an ETag, or files above a quarter of `--scratch-limit`.

| Without a copy | Cause | Fix | Bytes before | After |
|---|---|---|---|---|
| Matroska without cues | A seek reads from the start | Parts read packets by offset, and open a header of the tracks alone. A CRC-32 from the scan confirms each packet | 32× | 1.98× |
| Matroska with cues | Each part opened the file | The same | 2.66× | 1.98× |
| Fragmented MP4 | The check of the boxes and FFmpeg's open each visit all fragments, before and after the scan | One pass does all three, with `fflags=ignidx` | 5.4 to 6.0× | 2.0× |
| AV1 or MPEG-2 in MP4 | A part's header seemed to give another decoder, so each part read the whole index | Only the effective aspect ratio is compared, and the header carries the probed codec record | Not measured | |
| ASF | Each open checked all packets twice, and planning opened it in vain | One check, and no plan | 6.9× | 1.99× |

Those are 5 minutes in 42 to 48 MB at 0.5 frames/s, in 50 parts where the format allows any. MPEG-TS, FLV, AVI with or without an index, NUT and five audio formats were read at most 2.05 times already.
ASF, the audio of fragmented MP4, and `frame_count` without a plan now use the copy too.

## FFmpeg reads fragments differently in sequence

The single pass is used only for planning, and its result only if nothing suggests that a normal open would differ. Otherwise the file is opened and scanned as before.

| Difference | Found by | Guard |
|---|---|---|
| All timestamps shift by the most negative composition offset so far | Reading how FFmpeg computes them | The first packet has the same timestamp after the scan |
| An invalid fragment fails a normal open, but passes for a cut or is skipped | Fuzzing: 22 of 40 frames without an error | Any error of the demuxer counts, and the samples must fill the `mdat` boxes |
| A track that starts late has no start time | Reasoning | Its first DTS must not precede the start time. A first guard [never fired](late-track-start.md) |

A first guard compared only the end of the last sample, and missed a fragment that was lost while FFmpeg probed. Of 12,000 files with changed fragment headers, 5 still differ from a local file:
they give the full number of rows instead of an entry. All have one frame per fragment. In the two that were traced, a default sample size had changed, which FFmpeg seems to limit to its fragment.

## What remains

- Without a copy, the audio of fragmented MP4 and an unsplit decode of all its frames read it up to 3.1 times, and an irregular or damaged stream or a segment more. `frame_count` reads ASF 4 times and MPEG-PS 3 times.
- Serving FFmpeg's open from cached headers was not built. It needs one request per fragment in sequence, or one more pass.
- Each part still requests and decodes the first frame. That request overlaps the part's first block. Sending only its parameter sets would lose the orientation and the encoder's version, on which FFmpeg's H.264 decoder depends.

**Test.** `tests/media/test_read_amplification.py`.

## The archive's requests

One run of `benchmarks.archive` on two busy cores, with 9 recordings, read 1.03 times the bytes in requests of 3.3 MB. With 4 of 9 recordings damaged, another read 1.31 times, in 3.3 MB: each proof of damage inspects the file up to the damage.
Every row and entry was right. The round trip at the start of a part, and the three of each input, were not changed.
