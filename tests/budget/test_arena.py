"""Stages own the arrays that they receive and yield, as if there were no shared memory."""

import numpy as np
import pytest

import headrace
from headrace.units import MIB
from tests.support.clip_stages import add_model, build_clips, compute_frame_value, decode_frames
from tests.support.measured_cluster import verify_frames

# More than the budget, so every arena block is reused.
CLIPS = build_clips(6, 100, MIB)

pytestmark = pytest.mark.parametrize("kind", ["map", "map_batches"])


def test_stage_may_keep_arrays_of_earlier_calls(run_job, tmp_path, table_path, kind):
    class KeepFrames:
        def __init__(self):
            self.kept = []

        def __call__(self, data):
            if len(self.kept) < 4:
                self.kept.append((data["frame"], data["frame"][..., ::4096].copy()))
            is_intact = all(np.array_equal(kept[..., ::4096], copy) for kept, copy in self.kept)
            return data if is_intact else {"frame": np.zeros_like(data["frame"])}

    frames = headrace.from_items(CLIPS).flat_map(decode_frames)
    run_job(add_model(getattr(frames, kind)(KeepFrames), tmp_path))

    verify_frames(table_path, CLIPS)


def test_stage_may_modify_a_buffer_that_its_producer_reuses(run_job, tmp_path, table_path, kind):
    def decode_into_one_buffer(row):
        buffer, previous_value = np.full(row["frame_bytes"], 255, np.uint8), 0
        for index in range(row["frame_count"]):
            value = compute_frame_value(int(row["input_id"]), index)
            buffer ^= value ^ previous_value
            previous_value = value
            yield {"frame": buffer}

    def invert_in_place(data):
        data["frame"] ^= 255
        return data

    frames = headrace.from_items(CLIPS).flat_map(decode_into_one_buffer)
    run_job(add_model(getattr(frames, kind)(invert_in_place), tmp_path))

    verify_frames(table_path, CLIPS)
