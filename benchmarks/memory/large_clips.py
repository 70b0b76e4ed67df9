"""Peak memory and the model's busy share with 5 MB clips that decode to 2 GB or more.

Usage: python -m benchmarks.memory.large_clips consecutive|generator|naive
"""

import sys

from benchmarks.memory.experiment import Experiment, build_expanding_clips
from headrace.units import MIB
from tests.support.clip_stages import decode_frames, decode_whole_clip, resize_frame

# The decoder, the clip count, the highest expansion and the budget in bytes.
CASES = {
    "consecutive": (decode_frames, 200, 500, 768 * MIB),
    "generator": (decode_frames, 32, 400, 16 * 10**9),
    "naive": (decode_whole_clip, 32, 400, 16 * 10**9),
}


def main(case):
    decoder, clip_count, max_expansion, budget_bytes = CASES[case]
    clips = build_expanding_clips(clip_count, 400, max_expansion)
    with Experiment(clips, budget_bytes, row_s=0.01) as experiment:
        frames = experiment.fetch_clips().flat_map(decoder).map(resize_frame)
        experiment.report_result(experiment.submit_job(frames).wait(), case=case)


if __name__ == "__main__":
    main(sys.argv[1])
