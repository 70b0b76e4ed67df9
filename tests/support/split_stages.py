"""Stages for the tests of split inputs."""

import numpy as np

from headrace.batch.splits import RowSplit, SplitMismatchError
from headrace.media.video import VideoDecoder


def count_up(row):
    for index in range(row["start"], row["stop"]):
        yield {"index": index}


def split_range(row, step=10):
    for start in range(row["start"], row["stop"], step):
        yield {**row, "start": start, "stop": min(start + step, row["stop"])}


def prepare_for_embedder(row):
    """Make `Embedder` log the row's index, and return the sum of its values."""
    if "samples" in row:
        values = row["samples"].view(np.int32).astype(np.int64)
        return {"input_index": round(row["timestamp_s"] * 10), "frame": values.sum(keepdims=True)}
    if "frame" in row:
        checksum = row["frame"].sum(dtype=np.int64)
        return {"input_index": row["frame_index"], "frame": np.array([checksum])}
    return {"input_index": row["index"], "frame": np.array([7 * row["index"]])}


class RangeDecoder(VideoDecoder):
    """Each unit has one row and claims 5 s. The part with the unit "mismatch_index" fails."""

    def __call__(self, row):
        for index in range(row["start"], row["stop"]):
            yield {"index": index, "is_part": "is_part" in row}
        if "is_part" in row and row["start"] <= row["mismatch_index"] < row["stop"]:
            raise SplitMismatchError

    def plan_split(self, row):
        def build_part(start, stop):
            offset = row["start"]
            return {**row, "start": offset + start, "stop": offset + stop, "is_part": True}

        unit_count = row["stop"] - row["start"]
        return RowSplit([5.0] * unit_count, [1] * unit_count, build_part)
