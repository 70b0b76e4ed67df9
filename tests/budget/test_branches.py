"""A tree keeps the budget, whichever branch is slow or needs too much."""

import numpy as np
import pytest

import headrace as hr
from headrace.units import KIB, MIB
from tests.support.clip_stages import (
    add_model,
    build_clips,
    count_model_loads,
    decode_frames,
    read_model_calls,
)
from tests.support.measured_cluster import open_dataset, read_errors, verify_frames

JOB_TIMEOUT_S = 120


def run_tree(cluster, directory, **branches):
    cluster.sampler.peak_bytes = 0
    pipelines = [rows.write_delta(directory / name) for name, rows in branches.items()]
    job = cluster.client.submit(hr.combine(*pipelines))
    try:
        job.wait(JOB_TIMEOUT_S)
    finally:
        job.cancel()
    cluster.check_health()
    cluster.sampler.wait_for_sample()
    assert 0 < cluster.sampler.peak_bytes <= cluster.budget_bytes


def read_value(row):
    return {"value": int(row["frame"][-1])}


@pytest.mark.parametrize("slow_name", ["first", "second"])
def test_slow_branch_sets_the_rate_of_a_clip_that_is_twice_the_budget(
    shared_cluster, tmp_path, slow_name
):
    clips = build_clips(1, 1024, MIB) + build_clips(30, 8, 200 * KIB, first_index=1)
    frames, branches = hr.from_items(clips).flat_map(decode_frames), {}
    for name in ("first", "second"):
        (trace_directory := tmp_path / f"{name}-trace").mkdir()
        branches[name] = add_model(frames, trace_directory, row_s=0.005 * (name == slow_name))

    run_tree(shared_cluster, tmp_path, **branches)

    for name in branches:
        verify_frames(tmp_path / name, clips)
        assert read_model_calls(tmp_path / f"{name}-trace")[:, 2].sum() < 1.25 * (1024 + 30 * 8)
        assert count_model_loads(tmp_path / f"{name}-trace") <= 2


def test_input_that_is_too_large_for_one_branch_has_rows_in_the_other(shared_cluster, tmp_path):
    clips = build_clips(20, 6, 300 * KIB)

    def allocate_too_much(row):
        np.ones(600 * MIB * (row["frame"][0] == 7 * 19 + 5), np.uint8)
        return read_value(row)

    frames = hr.from_items(clips).flat_map(decode_frames)

    run_tree(
        shared_cluster, tmp_path, small=frames.map(read_value), large=frames.map(allocate_too_much)
    )

    verify_frames(tmp_path / "small", clips)
    verify_frames(tmp_path / "large", clips[:-1])
    assert not read_errors(tmp_path / "small")
    [(input_id, entry)] = read_errors(tmp_path / "large").items()
    assert (input_id, entry.error_type) == ("19", "MemoryBudgetExceeded")


def test_branches_that_fit_only_one_at_a_time_lose_no_input(shared_cluster, tmp_path):
    clips = build_clips(3, 40, MIB, transient_bytes=220 * MIB)
    source = hr.from_items(clips)
    branches = {name: source.flat_map(decode_frames).map(read_value) for name in "abc"}

    run_tree(shared_cluster, tmp_path, **branches)

    for name in branches:
        verify_frames(tmp_path / name, clips)


def test_writers_of_many_tables_share_the_budget(shared_cluster, tmp_path):
    clips = build_clips(4, 150, 256 * KIB)
    frames = hr.from_items(clips).flat_map(decode_frames)
    rows = frames.map(lambda row: read_value(row) | {"data": row["frame"].tobytes()})
    branches = {f"table{index}": rows for index in range(8)}

    run_tree(shared_cluster, tmp_path, **branches)

    assert all(open_dataset(tmp_path / name).count_rows() == 600 for name in branches)
    verify_frames(tmp_path / "table7", clips)


def test_tables_whose_rows_exceed_the_scratch_limit_only_together_get_all_rows(
    start_cluster, tmp_path
):
    cluster = start_cluster(512 * MIB, scratch_limit="40MiB")
    clips = build_clips(1, 120, 256 * KIB)
    frames = hr.from_items(clips).flat_map(decode_frames)
    rows = frames.map(lambda row: read_value(row) | {"data": row["frame"].tobytes()})

    run_tree(cluster, tmp_path, first=rows, second=rows)

    for name in ("first", "second"):
        verify_frames(tmp_path / name, clips)
