"""Pool sizes and batch sizes follow measured memory, and no valid input is called oversized."""

import os
import time

import numpy as np
import psutil
import pytest

import headrace
from headrace.errors import JobFailedError
from headrace.units import GIB, KIB, MIB
from headrace.worker.runtime.options import MINIMUM_MEMORY_BYTES
from tests.support.clip_stages import (
    add_model,
    build_clips,
    count_model_loads,
    decode_frames,
    decode_whole_clip,
    resize_frame,
)
from tests.support.measured_cluster import open_dataset, read_errors, verify_frames


def test_frames_of_100_mb_restart_no_decoder_in_a_loop(
    run_job, start_cluster, tmp_path, table_path
):
    clips = build_clips(8, 3, 100_000_000)

    def decode(row):
        (tmp_path / f"{row['input_id']}-{os.getpid()}.attempt").touch()
        return decode_frames(row)

    pipeline = add_model(headrace.from_items(clips).flat_map(decode), tmp_path)
    run_job(pipeline, start_cluster(640 * MIB, cpus=8))

    verify_frames(table_path, clips)
    assert len(list(tmp_path.glob("*.attempt"))) <= 2 * len(clips)


@pytest.mark.parametrize("decoder", [decode_whole_clip, lambda row: list(decode_frames(row))])
def test_decoders_that_hold_whole_clips_take_turns(run_job, tmp_path, table_path, decoder):
    clips = build_clips(6, 100, 2 * MIB)

    run_job(add_model(headrace.from_items(clips).flat_map(decoder).map(resize_frame), tmp_path))

    verify_frames(table_path, clips)
    assert count_model_loads(tmp_path) == 2


def test_model_with_three_quarters_of_the_budget(run_job, start_cluster, tmp_path, table_path):
    clips = build_clips(20, 100, MIB, uri=__file__)
    frames = headrace.from_items(clips).fetch().flat_map(decode_frames).map(resize_frame)

    run_job(add_model(frames, tmp_path, 768 * MIB), start_cluster(GIB, slot_count=2))

    verify_frames(table_path, clips)
    assert count_model_loads(tmp_path) == 1


@pytest.mark.slow
def test_stage_with_a_slow_start_is_evicted_before_the_model(
    run_job, start_cluster, tmp_path, table_path
):
    class SlowDecoder:
        def __init__(self):
            self._buffer = bytearray(200 * MIB)
            time.sleep(1)

        def __call__(self, row):
            return decode_frames(row)

    def check_model(row):
        bytearray(290 * MIB)
        pids = [int(path.stem) for path in tmp_path.glob("*.trace")]
        return {"is_loaded": list(map(psutil.pid_exists, pids))}

    frames = headrace.from_items(build_clips(1, 1, MIB)).flat_map(SlowDecoder)
    run_job(add_model(frames, tmp_path, 400 * MIB).map(check_model), start_cluster(GIB))

    assert open_dataset(table_path).to_table()["is_loaded"].to_pylist() == [[True]]


def build_1080p_job(tmp_path, weight_bytes):
    """Return clips of 5 MB, and a pipeline that fetches, decodes and embeds them."""
    clip_path = tmp_path / "clip"
    clip_path.write_bytes(bytes(5_000_000))
    clips = build_clips(16, 10, 1080 * 1920 * 3, uri=str(clip_path))
    frames = headrace.from_items(clips).fetch().flat_map(decode_frames)
    return clips, add_model(frames, tmp_path, weight_bytes)


def test_fetch_concurrency_is_reduced_for_a_large_model(
    run_job, start_cluster, tmp_path, table_path
):
    clips, pipeline = build_1080p_job(tmp_path, 710 * MIB)

    run_job(pipeline, start_cluster(GIB))

    verify_frames(table_path, clips)
    assert count_model_loads(tmp_path) <= 2


@pytest.mark.slow
@pytest.mark.parametrize(
    ("budget_mib", "weight_mib"),
    [
        (1024, 760),
        (1024, 780),
        *(pytest.param(1024, mib, marks=pytest.mark.slow) for mib in (740, 800, 820, 920)),
        *(pytest.param(2048, mib, marks=pytest.mark.slow) for mib in (1640, 1760, 1800, 1840)),
    ],
)
def test_model_that_nearly_fills_the_budget_does_not_thrash(
    run_job, start_cluster, tmp_path, table_path, budget_mib, weight_mib
):
    """Which outcome is correct depends on the size of the installed libraries."""
    clips, pipeline = build_1080p_job(tmp_path, weight_mib * MIB)

    try:
        run_job(pipeline, start_cluster(budget_mib * MIB))
    except JobFailedError as error:
        assert "stage 'embed' needs at least" in str(error)
    else:
        verify_frames(table_path, clips)

    assert read_errors(table_path) == {}
    assert count_model_loads(tmp_path) <= 12


def test_minimum_budget_runs_a_whole_pipeline(run_job, start_cluster, tmp_path, table_path):
    clips = build_clips(20, 100, MIB, uri=__file__)
    frames = headrace.from_items(clips).fetch().flat_map(decode_frames).map(resize_frame)

    run_job(add_model(frames, tmp_path), start_cluster(MINIMUM_MEMORY_BYTES))

    verify_frames(table_path, clips)


def test_allocation_that_fits_only_without_the_models(run_job, tmp_path, table_path):
    clips = build_clips(12, 60, 147 * KIB)
    clips[6]["transient_bytes"] = 280 * MIB
    frames = headrace.from_items(clips).flat_map(decode_frames)

    run_job(add_model(frames, tmp_path, 100 * MIB, row_s=0.002))

    verify_frames(table_path, clips)
    assert 2 < count_model_loads(tmp_path) <= 6


@pytest.mark.parametrize("weight_bytes", [400 * MIB, GIB])
def test_model_that_does_not_fit_fails_the_job(run_job, tmp_path, table_path, weight_bytes):
    frames = headrace.from_items(build_clips(20, 50, MIB)).flat_map(decode_frames)

    with pytest.raises(JobFailedError, match=r"stage 'embed' needs at least .* budget of 512"):
        run_job(add_model(frames, tmp_path, weight_bytes))

    assert read_errors(table_path) == {}


def test_batches_follow_an_expansion_of_500_in_both_directions(run_job, tmp_path, table_path):
    clips = build_clips(30, 500, 4 * KIB)
    log_path = tmp_path / "batches"

    def decode(row):
        factor = 500 if row["input_id"] in ("10", "11", "12") else 1
        return (frame | {"factor": factor} for frame in decode_frames(row))

    class Expander:
        def __init__(self):
            # An open in each call would wait for the supervisor, and the plan amortizes that cost.
            self.log_fd = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

        def __call__(self, batch):
            factor = batch["factor"].max()
            frames = np.tile(batch["frame"], factor)
            os.write(self.log_fd, f"{factor} {len(frames)}\n".encode())
            return {"frame": frames}

    run_job(add_model(headrace.from_items(clips).flat_map(decode).map_batches(Expander), tmp_path))

    verify_frames(table_path, clips)
    factors, row_counts = np.loadtxt(log_path).T
    expanding = np.flatnonzero(factors == 500)
    expanding_rows = np.median(row_counts[expanding])
    assert row_counts[: expanding[0]].max() > 2 * expanding_rows
    assert row_counts[expanding[-1] :].max() > 2 * expanding_rows


def test_batch_whose_working_set_does_not_fit_is_halved(run_job, tmp_path, table_path):
    clips = build_clips(20, 50, KIB)

    def decode(row):
        return (frame | {"is_large": row["input_id"] == "18"} for frame in decode_frames(row))

    def embed(batch):
        size_bytes = int(batch["is_large"].sum()) * 40 * MIB
        (tmp_path / f"{size_bytes}.request").touch()
        np.ones(size_bytes, np.uint8)
        return {"value": batch["frame"][:, 0].astype(np.int32)}

    frames = headrace.from_items(clips).flat_map(decode)
    run_job(frames.map_batches(embed, resources={"model": 1}))

    verify_frames(table_path, clips)
    assert max(int(path.stem) for path in tmp_path.glob("*.request")) > 400 * MIB
