# A truncated progressive JPEG file was committed half gray

**Found by** an independent test of public bug reports.

**Symptom.** With the sampling factors 4:1:0, or after a harmless warning, a file that was cut and given an end marker decoded without an error. A complete one without an end marker got an entry.

**Cause.** Only TurboJPEG shows libjpeg's warnings. It refuses such sampling factors, and stops at the first warning.

**Fix.** libjpeg skips any bytes after the last block of a scan or restart interval. So Pillow decodes the file again with arbitrary bytes there, and other pixels prove that blocks were missing.
Without an end marker, the last scan must also need its last 16 bytes, or else an error page after a cut would pass.

**Failed attempts.** One filler missed cuts in progressive scans, where its first code can skip all remaining blocks, so there are three. Comparing pictures at an eighth of their size missed cuts in the last block, and refused complete files.

**What remains.** A cut exactly between two progressive scans, with an end marker, is a valid file of lower quality. A sequential file with such a warning may still lack its last 8 bytes, and a filler can miss a cut in the last block.

**Cost.** Only files with such a warning or such factors pay: two more decodes if they are sequential with restart markers, four if they are progressive, and up to eight without an end marker. Those with one scan and no restart markers pay nothing.

**Test.** `test_any_scan_that_ends_early_is_an_error_without_a_warning_of_libjpeg` in `tests/media/test_image_structure.py`.
