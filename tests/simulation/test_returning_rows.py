"""The jobs of `tests/faults/test_returning_rows.py`, with limits in virtual time."""

import pytest
from msgspec.structs import replace

from headrace.protocol.messages.job import WorkerSpec
from headrace.units import KIB, MIB
from simulation.runner import run_seed
from simulation.scenario import InputProfile, Scenario, build_stages
from simulation.stage_executors import RowExecutor

DECODE_INDEX, EMBED_INDEX, LAST_INDEX = range(3)


class CopyingExecutor(RowExecutor):
    """Each stage has a copy of its row in the heap. Only "embed" is slow."""

    model_bytes = 0
    last_copy_count = 1

    def get_construction_bytes(self):
        return self.model_bytes * (self.stage_index == LAST_INDEX)

    def _push_rows(self, attempt_id, rows):
        for row in rows:
            if attempt_id in self.abandoned_ids:
                return
            profile = self.scenario.inputs[row.position]
            if row.stage_index > self.stage_index:
                is_last = self.stage_index == LAST_INDEX
                heap_bytes = profile.row_bytes * (self.stage_index == DECODE_INDEX)
                yield from self.allocate_heap(heap_bytes)
                yield from self.output.append_row(row, KIB if is_last else 0)
            else:
                self.status.begin_step(0)
                copy_count = [0, 1, self.last_copy_count][self.stage_index]
                yield from self.allocate_heap(heap_bytes := copy_count * profile.row_bytes)
                duration_s = profile.row_s if self.stage_index == EMBED_INDEX else 0.01
                self.busy_s += duration_s
                yield duration_s
                yield from self._push_output(attempt_id, row)
            self.free_heap(heap_bytes)


def measure_job_duration(seed, inputs, budgets_mib, monkeypatch, **attributes):
    """Return the job's virtual duration. The simulator asserts that no input gets an entry."""
    executor_class = type("Executor", (CopyingExecutor,), attributes)
    classes = dict.fromkeys(["flat_map", "map"], executor_class)
    monkeypatch.setattr(Scenario, "executor_classes", classes)
    stages = build_stages(["flat_map", "map", "map"])
    stages = [replace(stage, timeout_s=600) for stage in stages]
    for stage in stages[EMBED_INDEX : LAST_INDEX + ("model_bytes" in attributes)]:
        stage.resources["gpu"] = 1
    workers = [
        WorkerSpec(
            worker_id="",
            address=f"node{index}",
            memory_bytes=budgets_mib[index] * MIB,
            cpu_count=2,
            resources={"gpu": 1},
            stage_names=stage_names,
        )
        for index, stage_names in enumerate([["flat_map0", "map2", "write"], ["map1"]])
    ]
    scenario = Scenario(stages, workers, inputs, tick_interval_s=0.1)
    return run_seed(seed, scenario=scenario).virtual_s


depends_on_seed = pytest.mark.xfail(reason="three rows are in memory at once", strict=False)


@pytest.mark.parametrize("budget_mib", [450, 470, pytest.param(400, marks=depends_on_seed)])
@pytest.mark.parametrize("seed", range(3))
def test_long_input_whose_rows_return_to_a_full_worker_finishes(seed, budget_mib, monkeypatch):
    inputs = [InputProfile(row_count=20, row_bytes=10) for _ in range(15)]
    inputs[5] = InputProfile(row_count=20, row_bytes=80 * MIB, row_s=1.5)

    assert measure_job_duration(seed, inputs, [budget_mib, 3072], monkeypatch) < 55


@pytest.mark.parametrize("seed", range(3))
def test_rows_that_return_to_a_worker_with_a_large_model_create_no_entry(seed, monkeypatch):
    inputs = [InputProfile(row_count=8, row_bytes=30 * MIB, row_s=0.5) for _ in range(3)]
    attributes = {"model_bytes": 330 * MIB, "last_copy_count": 4}

    assert measure_job_duration(seed, inputs, [700, 1500], monkeypatch, **attributes) < 35
