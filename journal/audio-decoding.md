# Decoding audio

## The problem

A job on 10-second MP3, FLAC and Opus clips ran at 0.80 of a tuned torch `DataLoader` with a plain PyAV loop. A clip has about 440 packets, and each passed two log captures,
the checks for damage, the frame clock, a `max` over the second of lookahead, and one call of the resampler. That was a third of the decoder's time.

## The roofline

CPU ms for 10 s of stereo to 16 kHz mono, the best of 15 on one core of a loaded machine.

| | MP3 | FLAC | Opus |
|---|---|---|---|
| Opening, demuxing and decoding | 9.1 | 17.2 | 17.8 |
| Resampling, in blocks; per packet | 4.3; 6.3 | 4.8; 5.5 | 4.2; 5.8 |
| Their sum, as a share of a plain loop | 0.87 | 0.97 | 0.93 |

Every engine pays for FFmpeg, so with equal samples a decoder without any check could lead a plain loop by about 8%.

## What was tried

CPU time relative to the plain loop: the median of 30 alternating calls. Each row includes those above it. All have identical samples.

| | MP3 | FLAC | Opus |
|---|---|---|---|
| Before | 1.43 | 1.42 | 1.59 |
| Resampling in blocks of 32,768 samples | 1.37 | 1.26 | 1.48 |
| The `max` over the lookahead only for a frame that overlaps | 1.32 | 1.18 | 1.33 |
| Trimming the checks of each packet (replaced by the next row) | 1.25 | 1.11 | 1.27 |
| Runs of regular packets, joined before the clock | 1.05 | 1.04 | 1.13 |
| **The same, joined while they are decoded** | **1.03** | **1.03** | **1.16** |

Ogg pays more because its packets also pass the removal of clock restarts.

| Rejected | Why |
|---|---|
| Demuxing 64 packets and then decoding them, for the instruction cache | 5 to 9% slower: the frames leave the data cache |
| Mixing to mono before resampling. FFmpeg resamples both channels first | It saves 0 to 1 ms with FFmpeg's mixer, and about 1.5 ms (5%) with a free one, and moves samples by 3e-8. Every table of exact samples or their hashes would need an upgrade step |
| libsndfile with the SoX resampler | 0.88 for MP3 and FLAC, but 2.8 for Opus; samples differ by 0.004, and it finds no damage |
| Checking a whole short file in bulk, and decoding it again on any doubt (0.85 in an earlier spike) | A recording that stops anywhere would be decoded twice, and the spike skipped the frame flags, the later parts of Ogg and all inner gaps |

## The design

`AudioRunDecoder` decodes packets under one log capture for as long as nothing is logged, flagged or raised, and each frame starts and ends exactly where the sample count says.
The first other packet goes through the unchanged checks of `StreamDecoder`. So there is one rule for damage, and the fast loop only decides that the rule has nothing to look at.
The inner frames of a run become one frame. The first 0.1 s and the last frame stay single, because the clock compares them with their neighbors.

MPEG-TS and MPEG-PS, whose checks span packets, and timestamps that are rounded, as for AAC in Matroska, gain only from the first two rows. `tolerate_damage` still resamples
each frame, so that `is_damaged` starts at the same row.

## Equal results

The old and the new decoder gave the same rows or the same error message for 2,014 generated files, with and without `tolerate_damage`: 22 pairs of format and codec, cut, overwritten
and joined at random, and 1,200 with random gaps, overlaps, bursts and drift. The first such comparison, of 1,114 files, found two things:

- Wrong guess: that a block from `AudioFifo` has no PTS. It has 0, and the clock then took the frame before it, after a gap, for a late one.
- In 13 files the timestamps were off by exactly 0.1 s, where the rounding of a sum decided whether a window ended. Such an offset is now never a gap, as documented. The second comparison gave the old decoder that rule too.

## Other inputs

CPU time relative to the plain loop, for 120 s of stereo: the median of 5 alternating calls.

| | AAC in MP4 with video | The same in Matroska | In MPEG-TS | Vorbis | WAV | 1 s of WAV |
|---|---|---|---|---|---|---|
| Before | 1.92 | 1.63 | 1.85 | 1.91 | 1.32 | 1.17 |
| After | 1.02 | 1.35 | 1.59 | 1.21 | 1.18 | 1.10 |

## In a job: the target of 1.25 is missed

Clips/s from MinIO through a sleeping model, on 2 cores of a loaded machine. Each series has three alternating runs, and the shares are those of the medians.

| | 720 clips | Of the peer | 1,152 clips | Of the peer |
|---|---|---|---|---|
| Before | 37.5, 44.9, 43.1 | 0.80 | | |
| After | 50.6, 57.9, 52.9 | **0.98** | 47.9, 49.5, 48.3 | **0.88** |
| Without any check or clock, resampling in blocks | | | 54.6, 55.8, 58.8 | 1.02 |
| The peer: `DataLoader` with the plain loop | 54.1, 53.2, 56.6 | | 54.6, 52.8, 56.0 | |
| `DataLoader` with libsndfile and SoX | 42.4, 36.7, 40.3 | | | |

So on 2 cores even a decoder without checks reaches only 1.02. The decoders have about four fifths of the job's CPU time, and the fetch, the supervisor and the coordinator most of the rest.
The earlier spike's 1.18 was on 8 cores, where those two processes weigh less. That was not measured again.

By py-spy, the decoder now spends 50% in the codec, 18% in the resampler, 8% in opening and demuxing, and 5% in joining frames. Nothing else has more than 3%.
A lead of a quarter needs a cheaper resampler or codec, and therefore other samples.

## A later run

`benchmarks.comparison audio --cores 4 --scale 0.5` ran on a Xeon whose other cores were busy, alternately with each `DataLoader`. The other peers did not run.

| Peer | Commit | Headrace, rows/s | The peer | Ratios |
|---|---|---|---|---|
| `dataloader`: libsndfile and SoX | f698d3f0 | 91.9, 82.0, 90.0 | 57.5, 60.4, 60.4 | 1.60, 1.36, 1.49 |
| `dataloader-exact`: PyAV | 89e971e9 | 83.9, 93.7, 97.6 | 77.2, 82.3, 81.1 | 1.09, 1.14, 1.20 |

So the target is still **missed** against the faster peer on this machine, although 8 cores of an EPYC gave 1.85.
