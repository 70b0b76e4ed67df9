# A clip with a damaged packet header was committed without some frames

**Found by** an independent review of the journal, and by a test whose offsets moved.

**Symptom.** An ASF file with 2,048 zeros from the seventh byte of a data packet gave 21 of 25 frames, and no error. One changed byte could cost a Matroska file the rest of a cluster.

**Cause.** FFmpeg skips what it cannot parse, without a message. The `xfail` tests had been removed on the [claim](../media-damage.md#damage-that-decodes-is-a-stated-assumption) that each such file is another valid file. That was wrong for most: they violate their container's syntax.

**Fix.** 4,200 files of 21 encodings each had one byte overwritten, from 17 bytes before a packet to 7 after its start. 308 decoded short, and now 148 do.

| Format | Check | Short before | Now |
|---|---|---|---|
| ASF | Payloads fill their packet, belong to a declared stream, and complete each media object | 123 | 15 |
| Matroska, WebM | The clusters near a gap in the timestamps, and the last ones, have only known elements | 25 | 5 |
| AVI | No chunk is larger than its index entry. MPEG-4 pictures are counted by type | 10 | 3 |
| FLV | The tags after the last packet are inspected, like those in a gap | 7 | 0 |
| MPEG-TS | Each unit in a gap has a PES start code | 51 | 33 |
| NUT, MPEG-PS, MP4 | None added | 92 | 92 |

444 valid files from the `ffmpeg` command, among them cuts, joins and variable rates, gave no new error. A first count of MPEG-4 pictures with one total missed losses, because a changed type also changes which B-frames count.

## What no decoder can tell

In these cases the damaged bytes are also what a valid tool writes, so any rule that refuses them refuses a valid file.

| Damage | The valid file with the same bytes |
|---|---|
| The `show_frame` bit of VP8 is cleared | The frame is a hidden reference, as libvpx writes with `auto-alt-ref` |
| A changed time in an MPEG-4 I-frame loses the B-frames before it | A join at an open GOP, whose B-frames refer to another recording |
| The start of an ADTS frame is overwritten | A second recording that starts within a frame was appended |
| The last packets of a recording are damaged | It stopped within a packet, and other bytes follow |
| A bit of JPEG data changes one coefficient | The encoding of a picture with that coefficient |

## Still open, although a parser could tell

- NUT has no checksum for small frames, and FFmpeg reports its search for the next sync point only at the debug level, which is global. [Most of that is now found](nut-gaps.md).
- In MPEG-TS and MPEG-PS, pictures are not matched with frames, so a changed slice or PES header can lose one.
  Matching them in MPEG-TS was tried on 450 changed bytes of three codecs. 31 files were short instead of 46, of which H.264 had 27 instead of 31, and valid recordings that stop within a frame were refused. It was removed.
- WMV2 takes a changed header for a skipped frame, and the parser merges an MPEG-4 picture without a start code in ASF with its predecessor.

**Cost.** ASF headers are parsed: 2 ms for 12 s at 400 kbit/s. Matroska and MPEG-TS with a variable rate have their block headers near each gap read again, so a remote file may be transferred twice.

**Tests.** `test_overwritten_byte_of_a_header_never_gives_a_short_result` and `test_zeroed_asf_payload_headers_never_give_a_short_result` in `tests/media/test_damaged_files.py`. The open cases are in `tests/known_issues/test_media_issues.py`.
