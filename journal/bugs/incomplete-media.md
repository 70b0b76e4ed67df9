# Incomplete media was committed as whole

Found by: an independent test of the media stages.

## How it showed

An interrupted download to a preallocated file gave 145 of 500 frames (AVI, DASH MP4, the audio of MXF). A JPEG or PNG file whose pixel data ended early gave gray or black rows. An ID3 tag hid the truncation of a WAV file.

## Cause

The file had its declared size, and FFmpeg skips zeros in silence. Pillow discards libjpeg's warnings and accepts an early end of the zlib stream. The header was looked for only at offset 0.

## Fix

The structure is checked, not a duration, because writers misstate durations and may end with empty frames: the boxes that a segment index lists, the footer of MXF, and the chunks of an AVI list that ends in zeros without an index. MXF audio that is shorter than the file has its elements followed. A PNG file's data is inflated and counted. A JPEG file is decoded at 1/8 scale by simplejpeg, which reports libjpeg's warnings.

H.264 in AVI has no presentation timestamps to match packets with frames, so they are counted while all GOPs are closed. Of 300 random overwrites at packet headers, those that decode short without an error fell from 6 to 2. They stay at 25 for MPEG-4 in AVI, whose valid leading pictures may give no frame, and at 53 to 94 in ASF, whose demuxer skips them and which declares no frame count.

The first version appended a missing end marker to every file, which turned off Pillow's own check. An independent test of the fix showed that truncated files then passed if simplejpeg could not decode them, stopped at a harmless warning, or saw only whole progressive scans. The marker is now appended only after a decode without any message, if the scans have all coefficients. Where simplejpeg gives no verdict on a file of one scan, the marker is removed, so that Pillow notices missing data. A second test found that an error page after a cut decoded as pixels, so unused bytes without an end marker are now damage, and that padded restart intervals were refused.

Zeros in place of the last blocks of a JPEG file decode as noise, and their excess looked like padding. A scan whose used bytes end with 32 zeros before such padding is now damage, unless its tables encode a flat area as zeros. Binary data after a cut passed if it contained a marker, at which libjpeg makes up the remaining restart intervals; without an end marker, unused bytes before such a marker are now damage.

`skipped_packets.py` follows the frames of raw AAC if the packets do not add up to the file, and the tags of FLV video between packets whose interval is long. Gaps between the offsets of AAC packets showed nothing, because the parser counts only the bytes that it gets. The first version for FLV refused concatenated files with padding. Of 300 overwrites at packet headers, those that decode short fell from 78 to 12 for Sorenson video and from 58 to 9 for H.264. An independent test found that the first version for AAC refused a joined recording that starts within a frame. A gap of up to 2 KiB now counts only if it decodes with a valid header, or is longer than every frame. So one frame whose header and payload are both overwritten is still lost without an error: it cannot be told from such a join.

FFmpeg's verbose log was tried for the rest. It shows 15 of 38 short ASF files and 12 of 32 in AVI with B-frames, and its level applies to the user's own code too, so it is not used.

Still open: a packet whose overwritten header FFmpeg skips, in the formats that `docs/reference/media.md` lists ([media-damage](../media-damage.md)).

## Cost

A new dependency. A PNG file of 1600 x 1200 takes 99 to 128 ms of CPU time instead of 79 to 84. For JPEG see [bug-media-pixels](media-pixels.md). An indexed fragmented MP4 file costs one more read for each fragment.

## Tests

`tests/media/test_incomplete_files.py` and `test_image_structure.py`.
