# Valid media got error entries

Found by: an independent test of the media stages.

## How it showed

Floating-point color TIFF, 18 of 28 images with odd metadata, AAC, FLAC or AC-3 after an ID3 tag of 1.5 MB, and DASH H.264 without a declared reorder depth were refused.

## Cause

Pillow parses all metadata when it opens a file, and takes PNG text for its own settings. The tag filled FFmpeg's probe. Probing was skipped for a fragmented file, whose header does not show the decoder's delay.

## Fix

Only the PNG chunks that affect pixels are kept, each if Pillow can parse it alone. JPEG segments are tested in the same way after a failure. After a large tag, the format is probed without it. Hiding the tag from FFmpeg altogether was tried, and changed the length of MP3 files that have an iTunSMPB tag. Fragmented files are probed. tifffile reads the floating-point files that Pillow has no mode for; FFmpeg was tried, and refuses 64 bits.

These were refused too, all but the last also by a55ee90:

| File | Cause | Fix |
|---|---|---|
| TIFF frames in MOV | `err_detect=explode` rejects unknown tags | It is off for TIFF. An independent test found that damaged frames then passed, so that decoder's logged errors count |
| HEVC with a malformed SEI message | The same option, which HEVC needs to report damaged slices | None. Decoding a rejected packet again without its SEI units worked, but an independent test found that a damaged slice can pass the second time, so it was removed |
| IVF with trailing bytes | They look like an incomplete frame | That is ignored after the declared number of frames, unless a second file follows |
| Concatenated live Matroska files | The demuxer logs an error at the second segment, and loses nothing | The message is ignored if all parts are live and have the header values of the first. An independent test of a version that checked only the reported part found that FFmpeg skips a part with a size, and keeps the first color range. A skipped last part, which a55ee90 lost too, is now an error |
| A JPEG frame without an end marker, before a multipart boundary | Unused bytes without a marker count as damage | A boundary is removed first. Other trailers stay refused, because they cannot be told from an error page after a cut |

## Cost

A new dependency. A second open for a fragmented file or after a large tag. Not measured.

## Tests

`tests/media/test_image_structure.py`, `test_incomplete_files.py` and `test_stream_properties.py`.
