"""Overshoot, wasted work and throughput under the gate, polling and RLIMIT_DATA.

Usage: python -m benchmarks.memory.enforcement burst|dirty
"""

import ctypes
import json
import os
import resource
import sys
import time

import numpy as np

from benchmarks.memory.experiment import CPU_COUNT, Experiment
from headrace.units import GIB, MIB
from tests.support.clip_stages import build_clips, decode_frames, resize_frame
from tests.support.measured_cluster import read_errors, verify_frames

FRAME_BYTES = 360 * 640 * 3
REPEAT_COUNT = 3
FAULTS = {
    "raise": lambda: 1 / 0,
    "crash": lambda: ctypes.string_at(0),
    "hang": lambda: time.sleep(3600),
    "allocate": lambda: np.ones(4000 * MIB, np.uint8),
}


class Decoder:
    """Appends one byte per frame to `log_path`, and limits its process to `limit_bytes`."""

    def __init__(self, log_path, limit_bytes):
        self._log_fd = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        if limit_bytes:
            resource.setrlimit(resource.RLIMIT_DATA, (limit_bytes, limit_bytes))

    def __call__(self, row):
        for index, frame in enumerate(decode_frames(row)):
            if "fault" in row and index == row["frame_count"] // 2:
                FAULTS[row["fault"]]()
            os.write(self._log_fd, b".")
            yield frame


def build_burst(generator):
    frame_counts = [*generator.integers(2, 14, 100), *generator.integers(2900, 3600, 7)]
    return [build_clips(1, int(n), FRAME_BYTES, i)[0] for i, n in enumerate(frame_counts)], GIB


def build_dirty(generator):
    frame_counts = 1 + 2.4 * 500 ** generator.random(104)
    clips = [build_clips(1, int(n), FRAME_BYTES, i)[0] for i, n in enumerate(frame_counts)]
    changes = [{"fault": name} for name in ("crash", "hang", *["raise"] * 5, *["allocate"] * 2)]
    changes += [{"transient_bytes": 800 * MIB}] * 2
    for change, index in zip(changes, generator.permutation(len(clips)), strict=False):
        clips[index] |= change
    return clips, 2 * GIB


def run_trial(mechanism, clips, budget_bytes):
    enforcement = "gate" if mechanism == "gate" else "poll"
    with Experiment(clips, budget_bytes, 0.001, 0.004, enforcement) as experiment:
        log_path, table_path = experiment.directory / "frames", experiment.directory / "table"
        arguments = (log_path, budget_bytes // CPU_COUNT if mechanism == "rlimit" else None)
        source = experiment.fetch_clips()
        frames = source.flat_map(Decoder, fn_constructor_args=arguments, timeout_s=5)
        status = experiment.submit_job(frames.map(resize_frame)).wait(on_log=lambda _: None)
        errors = read_errors(table_path)
        verify_frames(table_path, [clip for clip in clips if clip["input_id"] not in errors])
        return {
            "mechanism": mechanism,
            "budget_mib": budget_bytes // MIB,
            "peak_mib": experiment.cluster.sampler.peak_bytes // MIB,
            "valid_inputs_failed": len(errors) - sum("fault" in clip for clip in clips),
            "decoded_over_committed": round(log_path.stat().st_size / status.row_count, 3),
            "frames_per_s": round(status.row_count / status.elapsed_s),
        }


def main(workload):
    build_workload = {"burst": build_burst, "dirty": build_dirty}[workload]
    clips, budget_bytes = build_workload(np.random.default_rng())
    for mechanism in ("gate", "poll", "rlimit") * REPEAT_COUNT:
        print(json.dumps(run_trial(mechanism, clips, budget_bytes)), flush=True)


if __name__ == "__main__":
    main(sys.argv[1])
