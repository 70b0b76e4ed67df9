# A clip that was cut at an open GOP got an error entry

**Found by** an independent test of the connectors. Release a55ee90 refused a full decode too, but gave rows for some sampled ones.

**Symptom.** `ffmpeg -ss 0.3 -c copy -movflags frag_keyframe+empty_moov` gave a file of which "3 of its 66 packets give no frame".

**Cause.** Leading pictures lose their references at a cut, and were recognized by a PTS below their keyframe's. That muxer lowers the keyframe's PTS.

**Fix.** In HEVC, the unit type tells them too. It counts only directly after the stream's first keyframe, so that a damaged type elsewhere stays an error.

H.264 has no such type, and accepting any missing picture after the first keyframe would commit damaged clips. So those are accepted whose picture order count is below the keyframe's, directly after it.

With `trust_index=True`, a selection counted those pictures in `frame_index`, in both codecs. Its plan now also decodes the second frame, and ends if that is missing.

**Cost.** The headers of a few more packets are parsed. Not measured.

**Test.** `tests/media/test_open_gop_cuts.py`.
