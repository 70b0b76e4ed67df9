"""A workload drawn from a trial's seed, so that nothing can have been tuned to it."""

import math
import random
from collections.abc import Iterator
from dataclasses import replace

from benchmarks.clips.benchmark import run_workload
from benchmarks.clips.spec import ClipGroup, ModelSpec, Workload
from benchmarks.harness.network import Link
from benchmarks.harness.topology import Worker
from benchmarks.harness.trial import Result, Trial

CPU_COUNT = 8
_LOWER_BOUND_S = 15
_MAX_DATASET_BYTES = 10**9
# The cores and model slots of each worker.
_LAYOUTS = (
    [(8, 1)],
    [(8, 6)],
    [(4, 1)] * 2,
    [(4, 3)] * 2,
    [(4, 4)] * 2,
    [(2, 1)] * 4,
    [(2, 2)] * 4,
    [(4, 0), (4, 4)],
    [(3, 0), (3, 0), (2, 2)],
    [(6, 1), (2, 2)],
)
_SIZES = ((240, 426), (360, 640), (720, 1280), (1080, 1920))


def draw_workload(seed: int) -> Workload:
    rng = random.Random(seed)
    model = ModelSpec(
        row_ms=rng.choice([1, 2, 5, 10, 40]),
        call_ms=rng.choice([0, 0, 3, 10]),
        mode=rng.choice(["cpu", "sleep"]),
        weights_mib=rng.choice([0, 100, 400]),
    )
    layout, free_mib = rng.choice(_LAYOUTS), rng.choice([768, 1024, 2048, 8192])
    workload = Workload(
        f"Drawn from seed {seed}",
        [
            Worker(cores, free_mib + slots * model.weights_mib, {"model": slots} if slots else {})
            for cores, slots in layout
        ],
        [],
        (model,),
        is_shuffled=rng.random() < 0.5,
        decode_ms_per_megapixel=rng.choice([2, 5, 15]),
        store_link=rng.choice([None, None, Link(round_trip_ms=30)]),
        node_link=rng.choice([None, None, Link(round_trip_ms=10)]),
    )
    group_count = rng.randint(1, 3)
    groups = [_draw_clips(rng, workload, _LOWER_BOUND_S / group_count) for _ in range(group_count)]
    return replace(workload, clip_groups=groups)


def run_random_workload(trial: Trial) -> Iterator[Result]:
    print(workload := draw_workload(trial.seed))
    return run_workload(workload, trial)


def _draw_clips(rng: random.Random, workload: Workload, duration_s: float) -> ClipGroup:
    """Return clips that occupy the most loaded resource of `workload` for `duration_s`."""
    (model,) = workload.models
    height, width = size = rng.choice(_SIZES)
    decode_s, model_s = workload.compute_decode_cost(height, width), model.row_ms / 1000
    cpu_s = decode_s + (model_s if model.mode == "cpu" else 0)
    frame_count = duration_s / max(model_s / workload.count_slots(), cpu_s / CPU_COUNT)
    frame_bytes = height * width * 3
    expansion = max(rng.choice([5, 50, 500]), frame_count * frame_bytes / _MAX_DATASET_BYTES)
    # No schedule can hide the decoding of a long clip that comes last.
    max_frames = min(rng.choice([10, 100, 1000]), 1.5 / decode_s)
    min_frames = max_frames / 10
    mean_frames = (max_frames - min_frames) / math.log(max_frames / min_frames)
    sizes = (min_frames * frame_bytes / expansion, max_frames * frame_bytes / expansion)
    return ClipGroup(math.ceil(frame_count / mean_frames), sizes, (expansion, expansion), (size,))
