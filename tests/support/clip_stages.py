"""Stand-ins for decode, resize and embed, whose every output can be predicted from the input."""

import os
import time
from pathlib import Path

import numpy as np

_VALUE_COUNT = 251


def build_clips(count, frame_count, frame_bytes, first_index=0, **columns):
    columns |= {"frame_count": frame_count, "frame_bytes": frame_bytes}
    indexes = range(first_index, first_index + count)
    return [{"input_id": str(index), **columns} for index in indexes]


def compute_frame_value(clip_index, frame_index):
    return (clip_index * 7 + frame_index) % _VALUE_COUNT


def decode_frames(row):
    """Yield the frames of a clip. Halfway, use "transient_bytes" for a moment."""
    for index in range(row["frame_count"]):
        if index == row["frame_count"] // 2:
            np.ones(row.get("transient_bytes", 0), np.uint8)
        value = compute_frame_value(int(row["input_id"]), index)
        yield {"frame": np.full(row["frame_bytes"], value, np.uint8)}


def decode_whole_clip(row):
    """Decode a clip into one array, and return views of it."""
    frames = np.empty((row["frame_count"], row["frame_bytes"]), np.uint8)
    for index, frame in enumerate(frames):
        frame.fill(compute_frame_value(int(row["input_id"]), index))
    return [{"frame": frame} for frame in frames]


class LeakingDecoder:
    def __init__(self, leak_bytes):
        self._leak_bytes = leak_bytes
        self._leaked = []

    def __call__(self, row):
        self._leaked.append(np.ones(self._leak_bytes, np.uint8))
        return decode_frames(row)


def resize_frame(row):
    return {"frame": row["frame"][: 224 * 224 * 3]}


class Model:
    """Sleeps as if an accelerator were working, and logs each call to a file of its own.

    Calls do not return while the file "pause" exists in `trace_directory`.
    """

    def __init__(self, trace_directory, weight_bytes=0, row_s=0.0):
        self._weights = np.ones(weight_bytes, np.uint8)
        self._row_s = row_s
        self._pause_path = Path(trace_directory, "pause")
        trace_path = Path(trace_directory, f"{os.getpid()}.trace")
        self._trace_fd = os.open(trace_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def __call__(self, batch):
        while self._pause_path.exists():
            time.sleep(0.02)
        start_s, frames = time.time(), batch["frame"]
        time.sleep(self._row_s * len(frames))
        os.write(self._trace_fd, f"{start_s} {time.time()} {len(frames)}\n".encode())
        return {"value": frames[:, -1].astype(np.int32)}


def add_model(pipeline, trace_directory, weight_bytes=0, row_s=0.0, **options):
    arguments = (str(trace_directory), weight_bytes, row_s)
    return pipeline.map_batches(
        Model, name="embed", resources={"model": 1}, fn_constructor_args=arguments, **options
    )


def read_model_calls(trace_directory):
    """Return an array with the start time, end time and row count of each call."""
    text = "".join(path.read_text() for path in trace_directory.glob("*.trace"))
    return np.array(text.split(), float).reshape(-1, 3)


def count_model_loads(trace_directory):
    return len(list(trace_directory.glob("*.trace")))
