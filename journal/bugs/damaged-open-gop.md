# A long damaged recording was decoded on one core

**Found by** the archive benchmark on 1,016 workers, whose whole tail was [one such file](../where-the-time-goes.md).

**Cause.** A part could prove damage only from an IDR picture in unfragmented MP4. For open GOPs, other codecs, Matroska and fragmented MP4 it asked for an unsplit decode.
So did a scan whose demuxer had already reported the damage.

**Fix.** The proof no longer depends on the kind of keyframe. It starts with a warm-up GOP, which must give every frame from its keyframe on, with that keyframe as an I picture.
The decoder then has all references of a full decode. An error after that is damage, if the earlier packets change no parameter set. Only then are they inspected, so a valid file does not pay for it.

| Case | Handling |
|---|---|
| The warm-up fails too, as in a long zeroed range | A bisection finds a GOP that decodes before one that does not. Each step decodes three GOPs and 48 packets with a new decoder |
| A packet gives no frame and no error | Damage, if the order counts show no join and the decoder's reorder depth has not changed |
| The demuxer reports damage before the segment's end | The scan raises it. In a recording without a size, three intact keyframes must follow |
| Interlaced H.264, intra refresh, changed parameter sets, MPEG-TS | Decoded in one pass, like a valid file of that kind |

**Rejected.** Stepping back until a warm-up passes would decode all of a valid file with intra refresh in one step of `timeout_s`. Reusing one decoder for all steps could give an earlier GOP a later parameter set, and so a valid file an entry.

**Measured.** 12 regular encodings in up to 4 containers, with 24 random overwrites each of 1 byte to a third of the file: no file that a full decode accepts got an error.
In 2 files a part still asked for an unsplit decode, because a warm-up lacked frames without an error. That now also starts the bisection. About 3% of the damaged files, mostly live Matroska, get no plan and are decoded in one pass.

**Cost.** A part that finds damage in Matroska or fragmented MP4 scans the file again. One in MP4 reads it up to the damage, as before.

**Test.** `tests/media/test_local_damage.py`.
