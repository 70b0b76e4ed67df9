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
_LOWER_BOUND_S = 25
_MAX_DATASET_BYTES = 10**9
# The cores and model slots of each worker, for 8 cores. With no slots at all, the model is a
# stage without resources.
_LAYOUTS = (
    [(8, 0)],
    [(8, 1)],
    [(8, 6)],
    [(8, 12)],
    [(4, 0)] * 2,
    [(4, 1)] * 2,
    [(4, 3)] * 2,
    [(4, 4)] * 2,
    [(2, 1)] * 4,
    [(2, 2)] * 4,
    [(4, 0), (4, 4)],
    [(3, 0), (3, 0), (2, 2)],
    [(6, 1), (2, 2)],
    [(1, 1), (2, 0), (5, 4)],
)
_SIZES = ((240, 426), (360, 640), (720, 1280), (1080, 1920))


def draw_workload(seed: int, cpu_count: int = CPU_COUNT) -> Workload:
    """Draw a workload for `cpu_count` cores, which is a multiple of `CPU_COUNT`."""
    rng = random.Random(seed)
    layout, scale = rng.choice(_LAYOUTS), cpu_count // CPU_COUNT
    if len(layout) == 1 or rng.random() < 0.5:
        layout = [(cores * scale, slots * scale) for cores, slots in layout]
    else:
        layout = layout * scale
    has_slots = any(slots for _, slots in layout)
    model = ModelSpec(
        row_ms=rng.choice([1, 2, 5, 10, 40]),
        call_ms=rng.choice([0, 0, 3, 10]),
        mode=rng.choice(["cpu", "sleep"]) if has_slots else "cpu",
        weights_mib=rng.choice([0, 100, 400]),
        load_s=rng.choice([0, 0, 1]),
        has_slots=has_slots,
    )
    # What the models leave of each budget, beyond what the processes take by existing.
    free_mib = rng.choice([512, 768, 2048, 8192])
    workers = []
    for cores, slots in layout:
        model_mib = (slots if has_slots else cores) * (model.weights_mib + 24)
        memory_mib = free_mib + 24 * cores + model_mib
        workers.append(Worker(cores, memory_mib, {"model": slots} if slots else {}))
    group_count, is_shuffled = rng.randint(1, 3), rng.random() < 0.5
    workload = Workload(
        f"Drawn from seed {seed}",
        workers,
        [],
        (model,),
        is_shuffled=is_shuffled,
        ids_per_file=4 if is_shuffled or group_count == 1 else 1,
        decode_ms_per_megapixel=rng.choice([2, 5, 15]),
        store_link=rng.choice([None, None, Link(round_trip_ms=30)]),
        node_link=rng.choice([None, None, Link(round_trip_ms=10)]),
        measures_cpu=True,
    )
    duration_s = _LOWER_BOUND_S / group_count / workload.ids_per_file
    groups = [_draw_clips(rng, workload, duration_s) for _ in range(group_count)]
    return replace(workload, clip_groups=groups)


def run_random_workload(trial: Trial, cpu_count: int = CPU_COUNT) -> Iterator[Result]:
    print(workload := draw_workload(trial.seed, cpu_count))
    return run_workload(workload, trial)


def _draw_clips(rng: random.Random, workload: Workload, duration_s: float) -> ClipGroup:
    """Return clips that occupy the most loaded resource of `workload` for `duration_s`."""
    (model,) = workload.models
    height, width = size = rng.choice(_SIZES)
    decode_s, model_s = workload.compute_decode_cost(height, width), model.row_ms / 1000
    cpu_s = decode_s + (model_s if model.mode == "cpu" else 0)
    frame_s = max(model_s / workload.count_model_executors(model), cpu_s / workload.cpu_count)
    frame_count, frame_bytes = duration_s / frame_s, height * width * 3
    total_bytes = frame_count * frame_bytes * _LOWER_BOUND_S / duration_s
    expansion = max(rng.choice([5, 50, 500]), total_bytes / _MAX_DATASET_BYTES)
    # No schedule can hide the decoding of a long clip that comes last.
    max_frames = min(rng.choice([10, 100, 1000]), 1.5 / decode_s)
    min_frames = max_frames / 10
    mean_frames = (max_frames - min_frames) / math.log(max_frames / min_frames)
    sizes = (min_frames * frame_bytes / expansion, max_frames * frame_bytes / expansion)
    return ClipGroup(math.ceil(frame_count / mean_frames), sizes, (expansion, expansion), (size,))
