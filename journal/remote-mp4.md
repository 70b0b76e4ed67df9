# Inspecting every packet of a remote MP4 file

## The problem

A seek is right only if no skipped packet changes a parameter set. In a local file the head of every packet was inspected. In a remote one each head
was a request, so only keyframes were, and a set that occurs between keyframes gave wrong pixels without an error. Even so, 8 frames of 10 minutes took over
a thousand requests, which a host with a rate limit turned into an error entry.

## Options

A first prototype sampled 8 frames of 10 minutes and 144 MB, behind a simulated 30 ms and 100 MB/s.

| Inspection | Requests | MB | Seconds | Pixels |
|---|---|---|---|---|
| Keyframes, 32 requests at a time | 674 | 2 | 2.6 | Wrong for a set between keyframes |
| All packets, in blocks of 8 MiB (chosen) | 33 | 153 | 2.8 | As for a local file |
| None, as in FFmpeg's seek (`trust_index=True`) | 14 | 1 | 0.5 | Wrong for any set that occurs once |

The decoder now asks for the same ranges of any file, and `iterate_ranges` joins those of a remote one into blocks. The two sizes of heads, the batches of
packets and the 32 threads are gone. A file of one block stays in the reader's buffer, so it is not requested again.

For a split recording there were two designs.

| Design | Verdict |
|---|---|
| The parts' ranges tile the file, and each inspects its own | It would read each byte once. But a part that finds a changed set cannot withdraw the rows of later parts, which run at the same time and have already sent wrong pixels. The input would have to start again unsplit, and a retry today carries no such state: it would split again, and fail again. Not built |
| `split_row` inspects the file once, and the parts only decode (chosen at first) | Right with today's retry. The store sends the file twice, and the inspection is serial |

Tiling needs an attempt that can be restarted as unsplit, and a stricter check, since a part does not know which sets changed before its range.

## Results

H.264 at 640×360 with a keyframe each second, 10 minutes in 146 MB. An object in memory delays each request by 30 ms plus its size at 100 MB/s, so overlapping
requests each get that rate. `split_row` and the parts ran in one thread, as three alternating runs on a shared machine; `trust_index` ran once. All pixels were equal.

| | Before | After | `trust_index=True` |
|---|---|---|---|
| `frame_count=8` | 1,252 requests, 2.5 MB, 4.1 s | 50, 148 MB, 2.2 s | 32, 1.9 MB, 1.4 s |
| The last 2 s | 636, 2.0 MB, 2.4 s | 39, 147 MB, 1.6 to 1.7 s | 26, 1.6 MB, 1.0 s |
| `fps=2`, 12 parts | 878, 175 MB, 17.9 to 18.9 s | 283, 320 MB, 17.6 to 18.3 s | 268, 174 MB, 17.7 s |
| `fps=2` of 10 s and 2.6 MB | 34, 3.2 MB, 1.2 s | 15, 3.3 MB, 0.7 s | 23, 3.2 MB, 0.9 s |
| `frame_count=8` of the local file | 0.51 to 0.63 s | 0.34 to 0.41 s | 0.19 s |

## Wrong guesses

- The prototype called the decoder directly, and so missed half of the requests. In a job, `split_row` first inspected the file, found that one part is enough, and the decoder inspected it again.
  The parts are now counted from the index, and only a file that is split is inspected there. That is also the gain for the local file.
- "A late segment reads little" no longer holds by default: at the end of 10 GB it reads 10 GB. That is why `trust_index` exists, and why a bucket gets three requests at a time.

## Reading each byte once

A retry can now start an input again unsplit, so the first design replaced the second. On the archive benchmark, the second had sent 2.3 to 2.6 times the bytes, in requests of 0.4 MB.

**The check of a tile needs nothing stricter.** A keyframe passes if it repeats every parameter set that changed in the packets before it. Two parts both inspect the keyframe between them,
so by induction a decoder that starts there has the sets of a full decode. Picture order counts are compared between consecutive keyframes, and each such pair lies in one tile.

An unsplit decode cannot withdraw a row, so its inspection runs 48 packets ahead, which is as far as a join can affect earlier frames. With `frame_count` it inspects first, because the spacing depends on all frames.

| How a part gets its packets | Verdict |
|---|---|
| FFmpeg's demuxer, on the original header | Each part reads the index again, about 1 KB per second of video: a fifth of the bytes of a 5-hour file, and more than the data of a part of 0.5 s (calculated) |
| A header whose sample tables are cut to the part | It keeps the demuxer, but must rewrite six tables and the edit list. Not built |
| **The offsets from the index, and a header of 1 KB without samples** | One pass inspects and decodes. The first packet is still demuxed, to check the table. If the header gives another decoder configuration, as for AV1, the part opens the file |

### What each change gains

3 minutes of 1080p in 94 MB at 2 frames/s, in 4 parts on one thread. The store is simulated, with 50 ms and 100 MB/s per request. One run each; all pixels were equal. The waits are those of the decoder's thread.

| | Requests | Bytes | Wait for the split | All waits |
|---|---|---|---|---|
| Before, in its 43 parts | 755 | 2.39× | 1.14 s | 39.0 s |
| **Now** | **23** | **1.007×** | **0.11 s** | **0.33 s** |
| Without loading the header in two requests | 37 | 1.008× | 0.81 s | 1.03 s |
| Without a part's own header | 28 | 1.031× | 0.11 s | 0.73 s |
| Without requesting blocks ahead | 23 | 1.007× | 0.11 s | 2.09 s |

Planning a recording of 5 hours took 4.2 CPU seconds, mostly to round the time of each frame. With a vectorized filter of the candidates it takes 1.7 s, and the parts' rows have 15 MB.

### Damage

A part that meets damage would ask for an unsplit decode, which reaches the damage on one core and then decodes everything before it again, in full. Instead the part inspects the packets up to
the last IDR picture, and decodes in full from there, which fails exactly where a full decode does. With damage in the middle of the same file, the entry takes 14.5 CPU seconds and 1.17 times the bytes,
against 45.7 s and 2.01 times without that proof, and 34.6 s before. Open GOPs and other codecs still take the long way: dropping the leading pictures of an open GOP could itself look like damage.

### Whole jobs

`python -m benchmarks.archive` with natural footage, on a shared Xeon machine whose other cores were busy. MinIO and its proxy had cores of their own, except in the last row. Every row was verified.

| Workers | Video | Efficiency before (226379c) | After | Bytes; mean request, after |
|---|---|---|---|---|
| 2 × 2 cores, three alternating pairs | 32 minutes | 0.70, 0.76, 0.71 | 0.85, 0.87, 0.89 | 1.01 to 1.06×; 3.3 to 4.3 MB |
| 2 × 2 cores, one run of 526 s | 3.5 hours, with a recording of an hour | | 0.942 | 1.01×; 4.4 MB |
| 1 × 5 cores, one run of 153 s | 84 minutes | | 0.924 | 1.01×; 3.9 MB |
| 1 × 6 cores that also ran MinIO, its proxy and the samplers, at a load average of up to 82; one run of 184 s | 98 minutes | | 0.854 | 1.02×; 3.3 MB |

The target of 0.96 is missed. The roofline is the bare decoder, of whose time FFmpeg has 97.6%. The 5.8 points of the long run went to:

| Points | Cause | Remedy |
|---|---|---|
| 1.6 | The supervisors, 3.2% of a core each. By py-spy, a third is the tick of 10 Hz, and 11% planning alone | Plan less often when nothing has changed. Not built |
| 1.0 | About 5 s without decoding: 2.6 s until the workers get the job, 1 s to start executors, and 1.7 s for the last upload and commit | It vanishes in a long job |
| 1.0 | Other idle time: one round trip at the start of each part, three more for each input, and the tail | Request the next part's first block early, which needs an executor to know its next task. Not built |
| 2.2 | The rest: executors of the models and the writer, the coordinator, the kernel, and the decoders' own reads and output | |

### Wrong guesses

- A reference before and after a job seemed enough. On a shared host the two differed by up to 23%, so the benchmark now pauses the job every 4 s for a slice of the bare decoders.
- The benchmark's damage seemed to go undetected once. It was in a GOP of 5 frames without a selected one, which nothing decodes.
- The first packet's display orientation seemed to be in effect for every part. If an edit list hides that frame, it is not, and parts gave mirrored frames. Such a file now has no plan.
- Larger blocks of rows seemed to be the way to relieve the supervisor. With an age of 1 s instead of 0.25 s, its share was 1.8% against 1.9%: its ticks dominate.

## Matroska and fragmented MP4

Their plans need a scan of all packets, and the parts then read the file again. For fragmented MP4 it was far worse than the expected factor of two, because each open of the file
visits every fragment, and each part opened it. For 3 minutes in 46 MB, with 13 parts:

| Bytes; requests | The plan | One part, relative to its share |
|---|---|---|
| Matroska | 1.0×; 13 | 1.2×; 12 |
| Fragmented MP4 | 3.8×; 248 | 19×; 125 |
| The same, with offsets from the scan and a header without samples | the same | 1.17×; 2 |

| Option for the second read | Verdict |
|---|---|
| Predict the frames from Matroska's cues and frame rate, and let each part verify its range | It needs no disk, but `frame_index` depends on all earlier packets, so a variable rate would need the scan anyway. Not built |
| Read only the fragments' headers | One small request per fragment, in sequence. Not built |
| **Copy the object to the worker's scratch directory** | The scan and the parts on that worker read the copy. A part on a peer, or of an evicted copy, requests its range |

The copies are evicted oldest first, so a worker writes about as many bytes to its disk as it decodes of these formats.

## Tests

`tests/media/test_long_videos.py`, `tests/media/test_copies.py`, `tests/media/test_sampling.py`, `tests/media/test_damage_in_parts.py`, `tests/storage/test_reader.py`
