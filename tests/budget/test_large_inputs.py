"""Inputs larger than the budget stream through, and those that cannot are reported."""

import os
import subprocess
import sys
import zlib

import deltalake
import numpy as np
import pytest

import headrace
from headrace.units import GIB, KIB, MIB
from tests.support.clip_stages import (
    add_model,
    build_clips,
    decode_frames,
    decode_whole_clip,
    resize_frame,
)
from tests.support.measured_cluster import open_dataset, read_errors, verify_frames


@pytest.fixture
def large_file(tmp_path):
    path = tmp_path / "large"
    with path.open("wb") as file:
        file.seek(GIB)
        file.write(b"end")
    return path


def read_rows(table_path, columns=None):
    return open_dataset(table_path).to_table(columns=columns).to_pylist()


def generate_noise(row):
    generator = np.random.default_rng(0)
    for _ in range(row["row_count"]):
        data = generator.bytes(row["row_bytes"])
        yield {"data": data, "checksum": zlib.crc32(data)}


def test_clip_of_100_times_the_budget_streams_through(run_job, tmp_path, table_path):
    clips = build_clips(1, 100 * 512, MIB)
    frames = headrace.from_items(clips).flat_map(decode_frames)

    run_job(add_model(frames.map(lambda row: {"frame": row["frame"][:KIB]}), tmp_path))

    verify_frames(table_path, clips)


def test_output_larger_than_the_budget_commits_atomically(run_job, table_path):
    source = headrace.from_items([{"row_count": 600, "row_bytes": MIB}])
    row_counts = set()

    def count_rows(_):
        if deltalake.DeltaTable.is_deltatable(str(table_path)):
            row_counts.add(open_dataset(table_path).count_rows())

    run_job(source.flat_map(generate_noise), on_status=count_rows)

    assert row_counts - {0} == {600}
    assert all(zlib.crc32(row["data"]) == row["checksum"] for row in read_rows(table_path))


def test_object_larger_than_the_budget_is_read_as_a_file(run_job, table_path, large_file):
    def measure_file(row):
        size_bytes = sum(map(len, iter(lambda: row["data"].read(MIB), b"")))
        row["data"].seek(-3, os.SEEK_END)
        return {"size_bytes": size_bytes, "tail": row["data"].read()}

    run_job(headrace.from_items([{"uri": str(large_file)}]).fetch("file").map(measure_file))

    assert read_rows(table_path, ["size_bytes", "tail"]) == [
        {"size_bytes": GIB + 3, "tail": b"end"}
    ]


def test_object_larger_than_the_budget_cannot_be_fetched(run_job, tmp_path, table_path, large_file):
    clips = build_clips(20, 2, KIB, uri=__file__)
    clips[5]["uri"] = str(large_file)

    run_job(add_model(headrace.from_items(clips).fetch().flat_map(decode_frames), tmp_path))

    verify_frames(table_path, clips[:5] + clips[6:])
    assert 'fetch(mode="file")' in read_errors(table_path)["5"].message


@pytest.mark.parametrize("column", ["transient_bytes", "frame_bytes"])
@pytest.mark.parametrize("size_bytes", [450 * MIB, 4 * GIB])
def test_request_that_fits_no_worker(run_job, tmp_path, table_path, column, size_bytes):
    clips = build_clips(8, 20, 147 * KIB)
    clips[3][column] = size_bytes

    run_job(add_model(headrace.from_items(clips).flat_map(decode_frames), tmp_path))

    verify_frames(table_path, clips[:3] + clips[4:])
    (error,) = read_errors(table_path).values()
    assert (error.input_id, error.stage) == ("3", "decode_frames")
    assert str(size_bytes)[:4] in error.message
    assert "budget of 512" in error.message


@pytest.mark.slow
@pytest.mark.parametrize(("frame_count", "frame_bytes"), [(200, MIB), (1, 140 * MIB)])
def test_clip_that_fits_only_without_its_model(
    run_job, tmp_path, table_path, frame_count, frame_bytes
):
    clips = build_clips(4, 20, KIB) + build_clips(1, frame_count, frame_bytes, first_index=4)

    run_job(add_model(headrace.from_items(clips).flat_map(decode_whole_clip), tmp_path, 230 * MIB))

    verify_frames(table_path, clips[:4])
    assert read_errors(table_path)["4"].error_type == "MemoryBudgetExceeded"


def test_clip_that_fits_only_without_its_model_ends_behind_an_async_stage(
    run_job, tmp_path, table_path
):
    async def forward_row(row):
        return row

    # Its rows fill the model's queue while the model is evicted, and the async calls then wait.
    clips = build_clips(4, 20, KIB) + build_clips(1, 3500, 64 * KIB, first_index=4)
    frames = headrace.from_items(clips).flat_map(decode_whole_clip).map(forward_row)

    run_job(add_model(frames, tmp_path, 230 * MIB), timeout_s=40)

    verify_frames(table_path, clips[:4])
    assert read_errors(table_path)["4"].error_type == "MemoryBudgetExceeded"


def test_row_that_is_too_large_for_the_writer(run_job, table_path):
    sizes = {"a": KIB, "b": 20 * MIB, "c": 130 * MIB, "d": 20 * MIB, "e": KIB}
    items = [{"input_id": key, "row_count": 1, "row_bytes": size} for key, size in sizes.items()]

    run_job(headrace.from_items(items).flat_map(generate_noise))

    assert sorted(row["input_id"] for row in read_rows(table_path)) == list("abde")
    assert read_errors(table_path)["c"].error_type == "MemoryBudgetExceeded"


@pytest.mark.slow
def test_oversized_input_moves_to_a_larger_worker(run_job, start_cluster, tmp_path, table_path):
    cluster = start_cluster(384 * MIB)
    clips = build_clips(12, 20, MIB, transient_bytes=400 * MIB)
    command = [sys.executable, "-m", "headrace", "worker", f"--coordinator={cluster.address}"]
    command += ["--memory=1GiB", "--cpus=1", "--resource=model=1"]

    def decode(row):
        (tmp_path / f"{os.getppid()}.worker").touch()
        return decode_frames(row)

    frames = headrace.from_items(clips).flat_map(decode).map(resize_frame)
    with subprocess.Popen(command, env=os.environ | {"HEADRACE_TOKEN": cluster.token}) as worker:
        try:
            cluster.client.wait_for_workers(2)
            run_job(add_model(frames, tmp_path), cluster)
        finally:
            worker.terminate()

    verify_frames(table_path, clips)
    assert len(list(tmp_path.glob("*.worker"))) == 2


def test_endless_generator_ends_at_the_scratch_limit(run_job, start_cluster, table_path):
    counts = {"a": 3, "endless": sys.maxsize, "b": 3}
    items = [{"input_id": key, "row_count": n, "row_bytes": MIB} for key, n in counts.items()]
    cluster = start_cluster(512 * MIB, scratch_limit=128 * MIB)

    run_job(headrace.from_items(items).flat_map(generate_noise), cluster)

    assert sorted(row["input_id"] for row in read_rows(table_path)) == list("aaabbb")
    assert "scratch" in read_errors(table_path)["endless"].message
