"""Open bugs of the memory budget."""

import contextlib
import mmap
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import psutil
import pytest

import headrace as hr
from headrace.errors import JobFailedError
from headrace.units import KIB, MIB
from tests.support.clip_stages import Model, add_model, build_clips, decode_frames, resize_frame
from tests.support.gate_executor import map_library
from tests.support.measured_cluster import MeasuredCluster, verify_frames

BUDGET_BYTES = 512 * MIB

pytestmark = pytest.mark.slow


@pytest.mark.skipif(not os.access("/dev/shm", os.W_OK), reason="there is no writable tmpfs")
@pytest.mark.xfail(
    reason="a tmpfs file is charged only while it is open or mapped",
    strict=False,  # /dev/shm may be smaller than the budget.
)
def test_closed_tmpfs_files_count_against_the_budget(tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:

        def write_file(row):
            Path(directory, str(row["item"])).write_bytes(bytes(20 * MIB))
            return row

        pipeline = hr.from_items(range(30)).map(write_file)
        with MeasuredCluster(BUDGET_BYTES) as cluster:
            cluster.client.submit(pipeline.write_delta(tmp_path / "table")).wait()

        assert sum(path.stat().st_size for path in Path(directory).iterdir()) <= BUDGET_BYTES


@pytest.mark.xfail(
    reason="pages of a file that is larger than the budget are unmapped only afterwards",
    strict=False,  # The peak is sampled.
)
def test_random_gather_from_a_mapped_file_stays_within_the_budget(tmp_path):
    path = tmp_path / "embeddings.bin"
    with path.open("wb") as file:
        for _ in range(1024):
            file.write(b"\x01" * MIB)

    def gather_embeddings(row):
        embeddings = np.memmap(path, np.uint8, "r").reshape(-1, 256)
        indexes = np.random.default_rng(row["item"]).integers(len(embeddings), size=50_000)
        return {"total": int(embeddings[indexes].sum())}

    pipeline = hr.from_items(range(10)).map(gather_embeddings, max_concurrency=1)
    try:
        with MeasuredCluster(BUDGET_BYTES) as cluster:
            cluster.client.submit(pipeline.write_delta(tmp_path / "table")).wait(60)

            assert cluster.sampler.peak_bytes <= BUDGET_BYTES
    finally:
        path.unlink()


@pytest.mark.xfail(
    reason="the thread that unmaps the pages of such a file needs the GIL, which `find` holds",
    strict=False,  # The peak is sampled.
)
def test_sequential_scan_of_a_mapped_file_stays_within_the_budget(tmp_path):
    path = tmp_path / "archive.bin"
    with path.open("wb") as file:
        for _ in range(1024):
            file.write(b"\x01" * MIB)

    def find_marker(row):
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            return {"offset": data.find(b"marker")}

    pipeline = hr.from_items(range(3)).map(find_marker, max_concurrency=1)
    try:
        with MeasuredCluster(BUDGET_BYTES) as cluster:
            cluster.client.submit(pipeline.write_delta(tmp_path / "table")).wait(60)

            assert cluster.sampler.peak_bytes <= BUDGET_BYTES
    finally:
        path.unlink()


@pytest.mark.xfail(
    reason="a stage that was evicted for a few MiB starts again at once",
    strict=False,  # The remaining memory depends on the interpreter.
)
def test_model_that_nearly_fills_the_budget_restarts_no_stage_in_a_loop(tmp_path):
    clips = build_clips(10, 100, MIB, uri=__file__)
    frames = hr.from_items(clips).fetch().flat_map(decode_frames).map(resize_frame)
    pipeline, pids = add_model(frames, tmp_path, 796 * MIB), set()

    with MeasuredCluster(2 * BUDGET_BYTES) as cluster, ThreadPoolExecutor() as pool:
        result = pool.submit(
            cluster.client.submit(pipeline.write_delta(tmp_path / "table")).wait, 60
        )
        while not wait([result], timeout=0.05).done:
            pids.update(process.pid for process in psutil.Process().children(recursive=True))
        result.result()

    assert len(pids) <= 15


@pytest.mark.xfail(
    reason="the pages of a library pass no gate, and have a reserve only while it loads",
    raises=AssertionError,
    strict=False,  # The peak is sampled.
)
def test_first_call_of_a_library_stays_within_the_budget(tmp_path):
    path, code_bytes = tmp_path / "library.so", 160 * MIB
    with path.open("wb") as file:
        file.truncate(code_bytes)

    class LibraryModel:
        def __init__(self):
            self.library = map_library(path)
            self.weights = np.ones(280 * MIB, np.uint8)

        def __call__(self, row):
            time.sleep(2)  # The reserve for loading libraries has expired.
            self.library[:: mmap.PAGESIZE]
            time.sleep(0.5)  # The sampler must see the pages.
            return row

    pipeline = hr.from_items([0]).map(LibraryModel)
    with MeasuredCluster(BUDGET_BYTES) as cluster:
        job = cluster.client.submit(pipeline.write_delta(tmp_path / "table"))
        with contextlib.suppress(JobFailedError):
            job.wait(60)

        assert cluster.sampler.peak_bytes <= BUDGET_BYTES


@pytest.mark.xfail(
    reason="the model leaves 13 MiB, so its leak needs a new process for every 40 rows",
    strict=False,  # The remaining memory depends on the interpreter.
)
def test_large_model_that_leaks_processes_all_inputs(tmp_path):
    class LeakingModel(Model):
        def __init__(self):
            super().__init__(tmp_path, 640 * MIB)
            self.leaked = []

        def __call__(self, batch):
            self.leaked += [np.ones(200 * KIB, np.uint8) for _ in batch["frame"]]
            return super().__call__(batch)

    clips = build_clips(4, 800, MIB, uri=__file__)
    frames = hr.from_items(clips).fetch().flat_map(decode_frames).map(resize_frame)
    pipeline = frames.map_batches(LeakingModel, resources={"model": 1})

    with MeasuredCluster(900 * MIB) as cluster:
        cluster.client.submit(pipeline.write_delta(tmp_path / "table")).wait(60)

    verify_frames(tmp_path / "table", clips)
