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
| `split_row` inspects the file once, and the parts only decode (chosen) | Right with today's retry. The store sends the file twice, and the inspection is serial |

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

## Tests

`tests/media/test_long_videos.py`, `tests/storage/test_reader.py`
