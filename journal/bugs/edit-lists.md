# An MP4 file with several edits lost frames, and had wrong times

**Found by** an independent test of the media stages, and by the property test written for the fix.

| Symptom | Cause | Fix |
|---|---|---|
| With the edits 0–4 s and 20–26 s, the segment 5–8 s gave 0 of 90 rows | Hidden packets after the first edit counted as late, and ended the scan | Only visible packets count. A scan that reaches a later edit gives no plan |
| HEVC with open GOPs got an entry for 29 of 75 pairs of edits, and lost a frame for 11 | The decoder kept the previous edit's pictures | It is drained and flushed where the index jumps in the track |
| A later edit repeated a time, or at a variable rate was 1 s late | FFmpeg starts an edit at the DTS of its first visible packet | The track is opened again without its edits, and each frame gets the time that `elst` declares |
| At a variable rate, the last frames of an edit were missing, also with one edit (4 of 360 drawn files) | FFmpeg ends an edit at the second keyframe whose PTS plus its *decoding* interval passes the end | The omitted samples are read by offset |

**FFmpeg's times stay** if all are in order and within 0.1 s of the declared ones, the jitter that the clocks tolerate elsewhere. With B-frames at a constant rate they are up to three frames late, and the error does not accumulate.
Declared times everywhere would be simpler, but they would change the stored rows of most such files, so that replay would refuse their tables, and they would differ from the `ffmpeg` command.

**Not built.** Applying all edits without FFmpeg: PyAV cannot set a packet's discard flag, on which the checks for damage rely.
Audio needs nothing, because its edits are right to within one packet. An edit's rate is ignored, as by FFmpeg.

**Cost.** Each MP4 video's `elst` box is read. A file with several edits, or whose edit omits samples, is opened twice. One with several edits is no longer split, which had been possible for a segment within its first edit.

**Test.** `tests/media/test_edit_lists.py`. 900 drawn files of nine encodings pass.
