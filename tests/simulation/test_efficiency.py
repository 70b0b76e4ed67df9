"""The scheduler keeps the bottleneck busy, in virtual time."""

import numpy as np
import pytest

from benchmarks.clips.random_workload import draw_workload
from benchmarks.clips.spec import ClipGroup, ModelSpec, Workload
from benchmarks.harness.topology import Worker
from simulation.efficiency.runner import measure_efficiency

CLIPS = [ClipGroup(60, (0.2e6, 1e6), (1, 100))]


@pytest.mark.parametrize(
    ("workers", "model"),
    [
        ([Worker(4, 2048)], ModelSpec(row_ms=80, weights_mib=200, load_s=1, has_slots=False)),
        ([Worker(2, 1024, {"model": 6})], ModelSpec(row_ms=40)),
        ([Worker(1, 512), Worker(2, 1024, {"model": 2})], ModelSpec(row_ms=40)),
    ],
    ids=["model without resources", "more slots than cores", "worker that only decodes"],
)
def test_cpu_model_is_kept_busy(workers, model):
    workload = Workload("", workers, CLIPS, (model,), decode_ms=10)

    assert measure_efficiency(workload, seed=0) > 0.9


@pytest.mark.slow
@pytest.mark.timeout(1200)  # It takes a minute of CPU time.
def test_drawn_workloads():
    values = [measure_efficiency(draw_workload(seed), seed) for seed in range(1000, 1030)]

    assert np.median(values) > 0.92
    assert min(values) > 0.7
