# Concatenated fragmented MP4 files committed short

**Found by** an independent test of the media stages. Two files of 360 frames with `-movflags frag_keyframe` gave 660 rows and no error entry.

**Cause.** Such a file has its first samples in `moov` and the rest in fragments. FFmpeg ignores a second `moov`, but reads the fragments after it.

**Fix.** The check of the boxes reports damage if a later `moov` is followed by `mdat` and then by a fragment. Files with `empty_moov` still give all frames, and a later unfragmented file is still a trailer.

**Cost.** The file gets an error entry instead of the frames of both recordings. The check reads no further bytes.

**Test.** `test_later_mp4_recording_with_samples_in_its_header_is_an_error` in `tests/media/test_incomplete_files.py`.
