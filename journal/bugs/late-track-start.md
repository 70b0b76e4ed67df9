# A remote fragmented MP4 file got other timestamps than a local one

**Found by** an independent test of the media stages, in 8 of 88 generated files. No release has the bug.

**Symptom.** Without a copy on the worker, `fps=2` selected the frames 0, 15 and 30 instead of 0, 13 and 28, with times that were 0.067 s early. The track that starts first had no packet in the probed fragments.

**Cause.** The [sequential scan](repeated-downloads.md) fell back to a normal open only if a video or audio stream had no `start_time`. FFmpeg gives a stream without packets the container's start time, so that guard never fired. It also omitted subtitle and data tracks.

**Fix.** After the scan, the first DTS of each track that the open had not indexed must not precede the start time. Refusing every such track was tried first, and read a file of the tests 3.9 times instead of twice.

**Cost.** Other files take the normal open and its extra passes.

**Test.** `test_first_track_in_a_later_fragment_gives_the_times_of_a_full_decode` in `tests/media/test_read_amplification.py`.
