"""The job summary recommends memory when memory is what limits a stage."""

import time

import numpy as np

import headrace
from headrace.units import MIB


def test_summary_recommends_memory_if_a_slot_stays_unused(run_job):
    class LargeModel:
        def __init__(self):
            self.weights = np.ones(200 * MIB, np.uint8)

        def __call__(self, batch):
            time.sleep(0.02 * len(batch["value"]))
            return {"value": batch["value"]}

    inputs = headrace.from_items([{"value": index} for index in range(150)])

    status = run_job(inputs.map_batches(LargeModel, resources={"model": 1}))

    assert status.bottleneck.startswith("Stage 'LargeModel' is the bottleneck")
    assert "add memory" in status.bottleneck
