# Valid media got error entries

Found by: an independent test of the media stages.

## How it showed

Floating-point color TIFF, 18 of 28 images with odd metadata, AAC, FLAC or AC-3 after an ID3 tag of 1.5 MB, and DASH H.264 without a declared reorder depth were refused.

## Cause

Pillow parses all metadata when it opens a file, and takes PNG text for its own settings. The tag filled FFmpeg's probe. Probing was skipped for a fragmented file, whose header does not show the decoder's delay.

## Fix

Only the PNG chunks that affect pixels are kept, each if Pillow can parse it alone. JPEG segments are tested in the same way after a failure. After a large tag, the format is probed without it. Hiding the tag from FFmpeg altogether was tried, and changed the length of MP3 files that have an iTunSMPB tag. Fragmented files are probed. tifffile reads the floating-point files that Pillow has no mode for; FFmpeg was tried, and refuses 64 bits.

Still refused: two concatenated live Matroska files, and IVF with trailing bytes ([media-damage](media-damage.md)).

## Cost

A new dependency. A second open for a fragmented file or after a large tag. Not measured.

## Tests

`tests/media/test_image_structure.py`, `test_incomplete_files.py` and `test_stream_properties.py`.
