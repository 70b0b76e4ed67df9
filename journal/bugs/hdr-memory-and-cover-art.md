# A 4K HDR video and Ogg audio with cover art got error entries

**Found by** an independent test of the media stages.

| Symptom | Cause | Fix |
|---|---|---|
| One frame of 24 MiB needed 590 MiB | Tone mapping made `float32` and `int64` copies of the picture | It converts strips of rows, with equal pixels |
| Cover art without a known MIME type counted as damage | Any error in the Ogg demuxer's log meant skipped data | Its messages about a picture are ignored |

The same test found that [IAMF audio counted as truncated](iamf.md).

**Test.** `tests/media/test_valid_extremes.py`.
