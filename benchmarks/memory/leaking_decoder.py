"""The memory of each long-lived process while a decoder leaks 4 MiB per clip.

Usage: python -m benchmarks.memory.leaking_decoder [MINUTES]
"""

import sys
import time
from collections import defaultdict

import numpy as np

from benchmarks.memory.experiment import SLOT_COUNT, Experiment
from headrace.units import GIB, KIB, MIB
from tests.support.clip_stages import LeakingDecoder, build_clips
from tests.support.memory_sampler import list_process_tree, read_resident_bytes

ROW_S = 0.01
FRAME_COUNT = 20
PERIOD_COUNT = 6


def main(minutes=30.0):
    clip_count = int(minutes * 60 * SLOT_COUNT / ROW_S / FRAME_COUNT)
    clips = build_clips(clip_count, FRAME_COUNT, 147 * KIB)
    with Experiment(clips, GIB, ROW_S, interval_s=0.05) as experiment:
        coordinator_pid, supervisor_pid = experiment.cluster.process_ids
        fork_server_pid = list_process_tree(supervisor_pid)[1]
        names = {
            coordinator_pid: "coordinator",
            supervisor_pid: "supervisor",
            fork_server_pid: "fork server",
        }
        sizes_by_pid = defaultdict(list)

        def sample_processes(_):
            for pid in (coordinator_pid, *list_process_tree(supervisor_pid)):
                sizes_by_pid[pid].append(read_resident_bytes(pid)[0])

        frames = experiment.fetch_clips().flat_map(LeakingDecoder, fn_constructor_args=[4 * MIB])
        start_s = time.time()
        status = experiment.submit_job(frames).wait(on_status=sample_processes)
        series = {
            names.get(pid, f"executor {pid}"): sizes
            for pid, sizes in sizes_by_pid.items()
            if len(sizes) > 0.9 * len(sizes_by_pid[supervisor_pid])
        }
        samples = experiment.cluster.sampler.samples
        series["whole worker"] = [size_bytes for time_s, size_bytes in samples if time_s > start_s]
        print(f"Peak MiB in each of {PERIOD_COUNT} periods. Executors start with the last stage.")
        for name, sizes in series.items():
            periods = np.array_split(sizes, PERIOD_COUNT)
            print(f"{name:>18}", *(f"{period.max() / MIB:7.1f}" for period in periods))
        experiment.report_result(status, clip_count=clip_count, process_count=len(sizes_by_pid))


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
