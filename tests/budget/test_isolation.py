"""Whatever a stage does with one input costs one error entry, and no worker or other input."""

import ctypes
import multiprocessing
import os
import signal
import subprocess
import sys
import time

import numpy as np
import pytest

import headrace
from headrace.libc import create_memfd
from headrace.units import KIB, MIB
from tests.support.clip_stages import LeakingDecoder, add_model, build_clips, decode_frames
from tests.support.measured_cluster import read_errors, verify_frames


def allocate_without_end():
    arrays = []
    while True:
        arrays.append(np.ones(MIB, np.uint8))


def fill_memfd_without_end():
    fd = create_memfd("endless")
    for _ in range(1024):
        os.write(fd, bytes(MIB))
    time.sleep(600)


FAULTS = {
    "raise": (lambda: 1 / 0, "ZeroDivisionError"),
    "segfault": (lambda: ctypes.string_at(0), "ExecutorCrashed"),
    "sys.exit": (lambda: sys.exit(0), "SystemExit"),
    "native exit": (lambda: ctypes.CDLL(None).exit(0), "ExecutorCrashed"),
    "native hang": (lambda: ctypes.PyDLL(None).sleep(600), "TimeoutError"),
    "endless allocation": (allocate_without_end, "MemoryBudgetExceeded"),
}


def build_faulty_clips():
    clips = build_clips(5 * len(FAULTS), 40, 16 * KIB, fault="")
    for clip, fault in zip(clips[2::5], FAULTS, strict=True):
        clip["fault"] = fault
    return clips


def decode_with_faults(row):
    for index, frame in enumerate(decode_frames(row)):
        yield frame | {"fault": row["fault"] if index == 30 else ""}


def trigger_faults(row_or_batch):
    for fault in filter(None, np.atleast_1d(row_or_batch["fault"])):
        FAULTS[fault][0]()
    return row_or_batch


def verify_outcomes(table_path, clips):
    expected_types = {clip["input_id"]: FAULTS[clip["fault"]][1] for clip in clips if clip["fault"]}
    errors = read_errors(table_path)
    assert {input_id: error.error_type for input_id, error in errors.items()} == expected_types
    assert {error.stage for error in errors.values()} == {"trigger_faults"}
    verify_frames(table_path, [clip for clip in clips if not clip["fault"]])


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["map", "map_batches"])
def test_each_fault_costs_one_error_entry(run_job, tmp_path, table_path, kind):
    clips = build_faulty_clips()
    frames = headrace.from_items(clips).flat_map(decode_with_faults)

    run_job(add_model(getattr(frames, kind)(trigger_faults, timeout_s=2), tmp_path))

    verify_outcomes(table_path, clips)


@pytest.mark.slow
def test_poll_mode_stops_growth_and_blames_only_its_cause(
    run_job, start_cluster, tmp_path, table_path
):
    cluster = start_cluster(512 * MIB, memory_enforcement="poll")
    clips = build_clips(8, 40, 16 * KIB, fault="", transient_bytes=200 * MIB)
    clips[3]["fault"] = "endless allocation"
    frames = headrace.from_items(clips).flat_map(decode_with_faults).map(trigger_faults)

    run_job(add_model(frames, tmp_path), cluster)

    verify_outcomes(table_path, clips)
    assert cluster.sampler.peak_bytes < 2 * cluster.budget_bytes


def test_growth_that_passes_no_gate_is_found_by_polling(run_job, tmp_path, table_path):
    clips = build_clips(6, 10, KIB)

    def decode(row):
        return fill_memfd_without_end() if row["input_id"] == "5" else decode_frames(row)

    run_job(add_model(headrace.from_items(clips).flat_map(decode), tmp_path))

    verify_frames(table_path, clips[:5])
    assert read_errors(table_path)["5"].error_type == "MemoryBudgetExceeded"


def test_leaking_decoder_is_recycled_without_blame(run_job, tmp_path, table_path):
    clips = build_clips(50, 5, KIB)
    frames = headrace.from_items(clips).flat_map(LeakingDecoder, fn_constructor_args=[40 * MIB])

    run_job(add_model(frames, tmp_path))

    verify_frames(table_path, clips)


def test_leak_that_fills_the_budget_within_one_task_fails_no_input(run_job):
    class LeakingStage:
        def __init__(self):
            self.arrays = []

        def __call__(self, row):
            self.arrays.append(np.empty(4 * MIB, np.uint8))
            return {"value": 1}

    status = run_job(headrace.from_items(range(1000)).map(LeakingStage))

    assert (status.committed_count, status.error_count) == (1000, 0)


def test_leaking_model_that_fills_the_budget_is_recycled_without_blame(run_job, table_path):
    class LeakingModel:
        def __init__(self):
            self.arrays = [np.ones(220 * MIB, np.uint8)]

        def __call__(self, batch):
            self.arrays.append(np.ones(10 * MIB, np.uint8))
            return {"value": batch["frame"][:, 0].astype(np.int32)}

    clips = build_clips(1, 200, KIB)
    frames = headrace.from_items(clips).flat_map(decode_frames)

    run_job(frames.map_batches(LeakingModel, batch_size=4, resources={"model": 1}))

    verify_frames(table_path, clips)


@pytest.mark.parametrize("method", ["exec", "fork"])
def test_subprocesses_count_against_the_budget(run_job, tmp_path, table_path, method):
    clips = build_clips(5, 5, KIB, child_bytes=220 * MIB)
    clips[4]["child_bytes"] = 600 * MIB

    def decode(row):
        if method == "exec":
            subprocess.run([sys.executable, "-c", f"b'x' * {row['child_bytes']}"], check=True)
        else:
            context = multiprocessing.get_context("fork")
            child = context.Process(target=lambda: b"x" * row["child_bytes"])
            child.start()
            child.join()
            assert child.exitcode == 0
        return decode_frames(row)

    run_job(add_model(headrace.from_items(clips).flat_map(decode), tmp_path))

    verify_frames(table_path, clips[:4])
    assert read_errors(table_path)["4"].error_type == "MemoryBudgetExceeded"


@pytest.mark.slow
@pytest.mark.parametrize("wait", ["credit", "memory", "pause"])
def test_timeout_excludes_waits(run_job, tmp_path, table_path, wait):
    clips = build_clips(2, 12, 4 * MIB)

    def decode(row):
        with (tmp_path / "attempts").open("a") as log:
            log.write(row["input_id"])
        if wait == "pause":
            command = f"kill -{signal.SIGSTOP} $PPID; sleep 2; kill -{signal.SIGCONT} $PPID"
            subprocess.run(command, shell=True, check=True)
        _buffer = np.empty(180 * MIB if wait == "memory" else 0, np.uint8)
        for frame in decode_frames(row):
            time.sleep(0.15 if wait == "memory" else 0)
            yield frame

    def embed(batch):
        if wait == "credit" and not batch["frame"][0, 0]:
            time.sleep(2)
        return {"value": batch["frame"][:, 0].astype(np.int32)}

    frames = headrace.from_items(clips).flat_map(decode, timeout_s=1)
    run_job(frames.map_batches(embed, resources={"model": 2}))

    verify_frames(table_path, clips)
    assert sorted((tmp_path / "attempts").read_text()) == ["0", "1"]


@pytest.mark.slow
def test_leaking_async_stage_fails_no_long_input(run_job, start_cluster, tmp_path, table_path):
    class LeakingStage:
        def __init__(self):
            self.leaked = []

        async def __call__(self, row):
            self.leaked.append(np.ones(MIB, np.uint8))
            return row

    clips = build_clips(1, 1000, 100 * KIB)
    frames = headrace.from_items(clips).flat_map(decode_frames).map(LeakingStage)

    run_job(add_model(frames, tmp_path, 200 * MIB), start_cluster(512 * MIB))

    verify_frames(table_path, clips)
