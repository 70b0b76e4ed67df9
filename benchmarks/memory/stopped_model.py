"""Memory while the model is stopped, and the model's busy share after it resumes.

Usage: python -m benchmarks.memory.stopped_model fused|unfused [PAUSE_S]
"""

import sys
import time

from benchmarks.memory.experiment import Experiment, build_expanding_clips
from headrace.units import GIB, MIB
from tests.support.clip_stages import decode_frames, resize_frame


def resize_batch(batch):
    return {"frame": batch["frame"][:, : 224 * 224 * 3]}


def main(fusion, pause_s=300.0):
    with Experiment(build_expanding_clips(16, 400, 500), GIB, 0.01, interval_s=0.05) as experiment:
        frames = experiment.fetch_clips().flat_map(decode_frames)
        pipelines = {"fused": frames.map(resize_frame), "unfused": frames.map_batches(resize_batch)}
        job = experiment.submit_job(pipelines[fusion])
        time.sleep(10)
        (experiment.directory / "pause").touch()
        paused_s = time.time()
        time.sleep(pause_s)
        (experiment.directory / "pause").unlink()
        resumed_s = time.time()
        status = job.wait()
        sampler = experiment.cluster.sampler
        experiment.report_result(
            status,
            fusion=fusion,
            mib_before_pause=round(sampler.get_peak(0, paused_s) / MIB, 1),
            mib_in_first_5_s=round(sampler.get_peak(paused_s, paused_s + 5) / MIB, 1),
            mib_in_rest_of_pause=round(sampler.get_peak(paused_s + 5, resumed_s) / MIB, 1),
            busy_in_each_second_after=[
                experiment.compute_busy_share(resumed_s + index, resumed_s + index + 1)
                for index in range(5)
            ],
        )


if __name__ == "__main__":
    main(sys.argv[1], *map(float, sys.argv[2:]))
