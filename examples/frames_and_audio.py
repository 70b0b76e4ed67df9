"""The brightness and the loudness of each second, for each video with sound under ./videos.

Usage: headrace run examples/frames_and_audio.py
"""

import heapq

import numpy as np

import headrace as hr
from headrace.media.audio import AudioDecoder
from headrace.media.video import VideoDecoder


def decode_seconds(row):
    """Yields each second of audio with the last frame before its middle, or a black one."""
    frames = VideoDecoder(fps=4, size=(224, 224))(row)
    windows = AudioDecoder(sample_rate=16_000, window_s=1.0)(row)
    frame = np.zeros((224, 224, 3), np.uint8)
    # Both decoders advance together, so neither stream is held in memory.
    for item in heapq.merge(frames, windows, key=get_time):
        if "frame" in item:
            frame = item["frame"]
        else:
            yield {"timestamp_s": item["timestamp_s"], "frame": frame, "samples": item["samples"]}


def get_time(item):
    return item["timestamp_s"] + (0 if "frame" in item else 0.5)


def measure_seconds(batch):
    """Stands for a model that takes both a picture and sound."""
    return {
        "timestamp_s": batch["timestamp_s"],
        "brightness": batch["frame"].mean(axis=(1, 2, 3)),
        "rms": np.sqrt(np.square(batch["samples"]).mean(axis=1)),
    }


pipeline = (
    hr.read_files("videos")
    .fetch()
    .flat_map(decode_seconds)
    .map_batches(measure_seconds)
    .write_delta("frames-and-audio")
)
