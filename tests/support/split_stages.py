"""Stages for the tests of split inputs."""

import time

import numpy as np

from headrace.batch.splits import RowSplit, SplitMismatchError
from headrace.media.video import VideoDecoder
from tests.support.service_value import ServiceValue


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


class SlowStartDecoder(RangeDecoder):
    """The part at index 0 takes a second per row, so that all other executors run out of rows."""

    def __call__(self, row):
        for index in range(row["start"], row["stop"]):
            time.sleep(row["start"] == 0)
            yield {"index": index, "part_start": row["start"], "part_stop": row["stop"]}

    def plan_split(self, row):
        split = super().plan_split(row)
        return split._replace(costs_s=[0.2] * len(split.costs_s), can_stop_early=True)


class GatedDecoder(VideoDecoder):
    """It sleeps for each row, and yields no frame from the node's `frame_limit` on."""

    def __call__(self, row):
        for output in super().__call__(row):
            while output["frame_index"] >= int(ServiceValue("frame_limit").read_text()):
                time.sleep(0.05)
            time.sleep(float(ServiceValue("frame_delay").read_text()))
            yield output

    def plan_split(self, row):
        return super().plan_split(row)
