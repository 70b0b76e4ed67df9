# A short first recording of a joined transport stream was lost

**Found by** an author, while testing [the durations of joins](mpeg-durations.md).

**Symptom.** 0.4 s of MPEG-TS, followed by 2 s with other PIDs and larger pictures, gave 50 of 60 frames without an error. The `ffmpeg` command selects a stream by the same rule.

**Cause.** FFmpeg's probe reaches the second recording, so it lists both streams, and the larger one is selected. [The check for a lost recording](later-parts.md) looked only after the last packet.

**Fix.** If another stream of the kind is listed first, has packets before the selected one's first, and is neither declared nor present in the 4 MiB after that, the input gets an error entry.

**Cost.** For MPEG-TS whose selected stream is not the first of its kind, one more open, and a read of up to 4 MiB after that stream's first packet. Other files cost nothing.

**Test.** `test_short_recording_before_a_larger_one_with_other_pids_is_an_error` in `tests/media/test_later_parts.py`.
