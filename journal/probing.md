# Probing a file by its headers

## The problem

A stage that called `av.open` on a file from `fetch(mode="file")` made the store send 1.6 MB of a 5 MB clip, to learn its duration and size. FFmpeg decodes the first frames to
confirm what the header says, and the file reads ahead for a decoder.

## Options

Bytes read of 10 s of 720p H.264 with AAC (5.3 MB).

| Option | Result |
|---|---|
| FFmpeg's own probing, over a reader with small requests | 1.8 to 2.4 MB. It remains for MPEG-TS, FLV, AVI, ASF and NUT, whose headers do not say enough |
| The same without decoders | 2.0 MB of a fragmented MP4 file: FFmpeg still reads packets to estimate the frame rate |
| Also with the smallest `probesize` | 0.53 MB of that file, for one keyframe and the header of each fragment. It remains for fragmented MP4, WAV and AIFF. It would also read the whole index, which grows with the duration |
| Parsing MP4 and Matroska without FFmpeg | Not built: the names of codecs and the choice of tracks would have to be kept equal to the decoders' |
| **FFmpeg on a copy of the header, without the index and the packets** | 32 to 42 kB in one or two requests and 1.5 ms; 98 kB in four for 10 minutes. Matroska takes 32 kB |

The copy of an MP4 header keeps the sample durations, from which FFmpeg computes the average frame rate. The duration comes from `mvhd`, because FFmpeg applies edit lists only with an index.

## Decisions

- **An estimated duration is null.** FFmpeg derives that of raw AAC from the bit rate of the first packets, which silence at the start can make wrong by any factor.
- **The size is that of a decoded frame,** after rotation and the aspect ratio, so that a filter on it means what the model will get.
- **`data` stays,** because a filter and a decoder often follow. A table of metadata would then hold every file, so `write_delta` adds a stage that removes it if only filters lie between.

Wrong guess: that FFmpeg's average frame rate is right wherever it exists. An AVI file that was remuxed from MP4 has 600, because its empty frames count. Without a copied header, the lower of the average and FFmpeg's guess is used.

That was wrong too. FFmpeg estimates from the first 20 to 40 frames: MPEG-TS and ASF of 25 frames/s whose timestamps record bursts had 20 or 50, and a recording that slows down to an average of 6 had 25.
The rate is now measured on the packets of the first 5 MB, so such a file is always read that far. The measurement alone gave 26 to 31 for 20 s with bursts of 1 to 4 s, because its ends fall within bursts. So the bitstream's rate, or
FFmpeg's estimate, is reported if it predicts the span of the timestamps within the range of their intervals.

## Segments of audio

`decode_audio(start_column=)` decodes from the start of the file, because the samples after a seek depend on the state of the codec and the phase of the resampler, and segments
must tile the whole file exactly. So 60 segments of one 10-minute file took 7.6 s on 3 cores, and the whole file 1.1 s. Seeking was not tried.
