# A cut is not damage

## The problem

The first release parsed each container a second time to prove that nothing was lost: 12 modules and
1,170 lines with the packet loop. It had been tuned against randomly damaged files, and it refused
ordinary ones: browser and broadcast recordings that stop within a frame, segments cut without
encoding, joined open GOPs, and any file with a few trailing bytes. Each refusal could be repaired by
one more exception in one more parser. The checks also read the whole file first, which rules out
ranged reads.

## Options

| Option | Result |
|---|---|
| Add an exception per refusal | Not built: the refusals came from most of the parsers. |
| Trust FFmpeg alone | Measured before ([media](media.md)): 2,202 of 3,800 truncated files decode short. |
| Compare the declared size, and judge every other error by its position (chosen) | 434 lines. |

The rule: a file that declares its size must have it. An error before the first keyframe, or after the
last valid packet of a file that declares no size, is a cut. An error that a valid packet follows is
damage. FFmpeg's own signals supply the errors: exceptions, flags of packets and frames, and the log
of the demuxers that skip.

## What it costs

24 generated formats, 100 overwrites each of 16 random bytes, 512 random bytes and 4,096 zeros, at
random offsets between the first and the last eighth of the file:

| 7,200 files | Short, no error |
|---|---|
| First release | 0 |
| The rule alone | 83 |
| With the flags of ASF packets, and a search for the fragment index of MP4 | 32 |

The 32 are raw AAC (10), MPEG-PS (8), MPEG-TS (7), MXF (5), MP4 and WebM files in which
FFmpeg skips a packet without a message. Damage that changes pixels and loses no frame passed before too.
A recording that is truncated now decodes short by design.

## Frames that a file declares

Most of the 32 are in formats that declare no length. A wider test found files that do: 37 encodings, with the 300
overwrites above and 200 of 1 to 16 bytes at packet headers. A third of the randomly damaged AV1 files decoded short.

| Short, no error | 52cf5c4 | Now |
|---|---|---|
| Declares its size; random overwrites (8,700 files) | 116 | 5 |
| Declares its size; packet headers (5,800) | 112 | 92 |
| Recording; random overwrites (2,400) | 78 | 68 |
| Recording; packet headers (1,600) | 164 | 144 |

Packets are now also matched with frames in AV1, in H.264 with open GOPs, for the leading pictures of MPEG-2, and in
fragmented MP4, live Matroska and live FLV. The boxes of a movie fragment must fill it, and IVF must have its frame count.

The 5 are FLV, ASF and GIF, which declare no frame count, so a packet that their demuxer skips looks like a variable frame
rate. So are 58 of the 92. 14 of the 92 do declare their frames or samples: AVI with B-frames has no timestamps to match, and a
leading HEVC picture or a hidden VP8 frame may validly give no frame. Comparing the counts alone was not built, because it
refuses every file that was cut at an open GOP.

## What it gains

33 video and 50 audio encodings were written by FFmpeg 9.0, changed in up to 16 ways each (7 kinds of
trailing bytes, a cut start or end, segments, joins, concatenation, stream copies, a pipe), and compared
with the `ffmpeg` command. Five kinds of MediaRecorder output of Chromium match as well. What still differs:

| File | Difference | Reason |
|---|---|---|
| The first FLAC segment of a longer file | Refused | It equals a truncated file. Later segments start after frame 0. |
| Two live WebM files, concatenated | Refused | The timestamps restart in a format that allows no restart. |
| Open HEVC GOPs that are joined out of order | Refused | FFmpeg loses the whole GOP, exactly as after a damaged keyframe. |
| IVF with trailing bytes | Refused | They look like a truncated frame, and IVF is not a recording format. |
| Raw AC-3 or MPEG-2 with trailing bytes | The last frame is missing | The parser appends the bytes to it. |

## Wrong guesses

- Joined H.264 open GOPs were expected to lose only their leading pictures. FFmpeg drops whatever has a
  lower picture order count than the last frame before the join, in one case a whole GOP. Matching packets
  with frames cannot tell that from damage, and was removed. That went too far: with 16 bytes overwritten at
  the start of a packet, 11 of 30 HEVC files decoded short, one by 36 frames. `pictures.py` matches them
  again, except in H.264 with fields, or once an open keyframe is itself dropped. Allowing only the frames
  directly after such a keyframe refused 18 of 388 valid joins. The first table was measured without it.
- `Packet.opaque` seemed the way to carry the aspect ratio from a packet to its frame. PyAV 19.2 raises
  `SystemError` if it frees such a packet while an exception is in flight. The ratio is now read at keyframes.
- Passing FFmpeg's `ENOMEM` on as `MemoryError` seemed more exact. The allocation gate pauses an allocation
  instead of failing it, so that code comes only from an absurd size in a damaged header.
- A nonzero start time seemed to identify a FLAC excerpt. The parser also starts late after damage.

## HEIC

`pi-heif` has LGPL wheels but was discontinued in June 2026. `pillow-heif` is maintained; its wheel
includes x265 under the GPL, as PyAV's wheel already does.

## Damage that decodes is a stated assumption

The following claim was [later found wrong](bugs/skipped-packets.md) for most packet headers.

An overwritten ASF or AVI packet header, damage in the last packets of a recording, and overwritten JPEG data were listed as bugs. Each such file is, byte for byte,
another valid file, so no further rule for a format can find it without refusing valid ones. Only a checksum of the source can, and `fetch(checksum_column=)` compares one.

| Where the checksum is computed | Verdict |
|---|---|
| In the fetch executor | One process would hash every object of a worker, and it never sees the bytes of a large object or of `mode="file"` |
| While the decoder reads | A decoder that samples reads only parts of a file, and the parts of a split recording run in different processes |
| In a `map` stage of its own (chosen) | One implementation for bytes, files and all stores. It reads a file once more |

A null value fails its input: skipping it would commit an unchecked object under an option that promises a check.

## Faster decoders against release 187154c

The question was whether the faster decoders accept a file that the release refuses. Six video, five audio and four image formats gave one generated file each, and 60 copies of it
that were truncated, or had 1 to 4,096 bytes zeroed, randomized or removed. Each was decoded with two sets of options, without a split.
Of those 1,830 decodings, the release and ec52b239 raised `MediaError` for the same 1,351.
