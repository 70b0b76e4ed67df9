"""Efficiency and peak memory at each budget, with 5 MB clips that expand 1 to 500 times.

Usage: python -m benchmarks.memory.budget_sweep [BUDGET ...]
"""

import sys

from benchmarks.memory.experiment import Experiment, build_expanding_clips
from headrace.units import parse_size
from headrace.worker.runtime.options import MINIMUM_MEMORY_BYTES
from tests.support.clip_stages import decode_frames, resize_frame

BUDGETS = [MINIMUM_MEMORY_BYTES, "320MiB", "384MiB", "512MiB", "1GiB", "4GiB", "16GB"]


def main(budgets):
    clips = build_expanding_clips(32, 1, 500)
    for budget in budgets:
        with Experiment(clips, parse_size(budget), row_s=0.01) as experiment:
            frames = experiment.fetch_clips().flat_map(decode_frames).map(resize_frame)
            experiment.report_result(experiment.submit_job(frames).wait())


if __name__ == "__main__":
    main(sys.argv[1:] or BUDGETS)
