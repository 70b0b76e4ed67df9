# Times were late after a cut, and in two rare kinds of file

**Found by** an independent test of the media stages.

| Symptom | Cause | Fix |
|---|---|---|
| After FFmpeg's concat demuxer had removed a range, all audio was 3 s late | The muxer gives one timestamp to the packets between the keyframe and the cut. Sections were grouped by their start time, so these merged with all later audio | Sections have an index |
| Each such cut added up to 0.17 s to all later frames | The last frames before the cut are shown after the next keyframe, which counted as a restart. FFmpeg's best effort also changed to the DTS | `container/cuts.py`: at most `reorder_depth` frames can overlap a cut. The frames in that overlap repeat the last time, and later ones keep their PTS |
| In MPEG-TS, audio was 22 s late after eight cuts | FFmpeg extrapolates the timestamps within a PES packet, so each further one at the cut's time seemed a restart | Extrapolated timestamps are limited to the next declared one |
| H.264 without VUI, remuxed from AVI: keyframes had other times than in a full decode | The decoder learns of B-frames only by decoding one | While timestamps show no reordering, the inspection compares a B-frame's picture order count with its predecessor's. With `trust_index`, it reads the first 16 packets |
| Audio with several frames per packet, such as ALS, had times that were far too large | Each frame has the duration of its packet | A frame without a timestamp follows the previous frame's samples. The test uses FLAC, since FFmpeg has no ALS encoder |

**Failed attempts.** Starting the overlap only at a keyframe left MPEG-4 late by 0.1 s per cut, because the B-frames of an open GOP come first. Comparing FFmpeg's best-effort times left MP4 up to 0.08 s late, because that is already a DTS at the keyframe. Applying the rule to MPEG-PS, whose timestamps FFmpeg guesses, repeated times in valid files.
Joined MPEG-TS parts overlap in the same way but must not repeat a time, so the rule ends at the first restart of the clock. Clamping any step back of under 1 s was not built: if audio steps back too, the streams would drift apart.

**Cost.** The frames and windows between a cut's keyframe and the cut have the cut's time, as the file declares, and those windows are about 0.1 s long.

**Tests.** `tests/media/test_removed_ranges.py`, `test_keyframes_without_a_declared_reorder_depth_have_the_times_of_a_full_decode` and `test_audio_packet_with_several_frames_has_their_times`.
