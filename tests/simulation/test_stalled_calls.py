"""Hangs, slow calls and crashes of a model hold up no other input. Invariants hold at each step."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from headrace.protocol.messages.job import WorkerSpec
from headrace.units import MIB
from headrace.worker.commands import LowerPriority, StartExecutor
from simulation.churn.scenario import ChurnScenario, ChurnWorkload
from simulation.clock import Clock
from simulation.cluster import Cluster
from simulation.runner import run_seed
from simulation.scenario import InputProfile, Scenario, build_stages, generate_scenario
from simulation.stage_executors import StageExecutor

pytestmark = pytest.mark.slow

DECODER, MODEL = 0, 1
TIMEOUT_S = 120


class RecordingClock(Clock):
    def __init__(self):
        super().__init__(1, None)
        self.commands = []

    def record_step(self, name, events, commands):
        super().record_step(name, events, commands)
        self.commands += [c for c in commands if isinstance(c, StartExecutor | LowerPriority)]


class Job:
    """Two workers with 40 s of the model's time each."""

    def __init__(self, defects, memory_bytes=512 * MIB, **options):
        defaults = {"worker_count": 2, "work_s": 40, "input_s": 1, "load_s": 3, "churn_share": 0}
        workload = ChurnWorkload(defects=defects, timeout_s=TIMEOUT_S, **defaults | options)
        self.clock = RecordingClock()
        self.scenario = scenario = ChurnScenario(workload, self.clock.random)
        scenario.workers = [replace(spec, memory_bytes=memory_bytes) for spec in scenario.workers]
        self._cluster = Cluster(self.clock, scenario)

    def commit_valid_inputs(self):
        """Return the time at which all valid inputs have an output."""
        valid_count = sum(profile.defect is None for profile in self.scenario.inputs)
        return self._run_until(lambda: len(self._cluster.world.table.outputs) == valid_count)

    def finish(self, timeout_count=10):
        return self._run_until(lambda: self._cluster.has_succeeded, timeout_count)

    def count_starts(self):
        starts = [c for c in self.clock.commands if isinstance(c, StartExecutor)]
        return Counter(self.scenario.stages.index(command.stages[0]) for command in starts)

    def _run_until(self, is_done, timeout_count=10):
        while not is_done():
            self.clock.run_next_timer()
            assert self.clock.now_s < timeout_count * TIMEOUT_S
        return self.clock.now_s


@pytest.mark.parametrize("is_computing", [False, True], ids=["sleeping", "spinning"])
def test_more_hangs_than_fit_in_the_budget_delay_no_valid_input_until_a_timeout(is_computing):
    job = Job((("hang", DECODER),) * 36, is_decoder_computing=is_computing)

    assert job.commit_valid_inputs() < TIMEOUT_S

    assert any(isinstance(item, LowerPriority) for item in job.clock.commands) == is_computing
    # Two attempts at each of 36 spinning calls take 18 timeouts on four cores.
    job.finish(18 if is_computing else 10)


def test_hangs_that_fit_in_the_budget_are_confirmed_beside_their_first_attempts():
    job = Job((("hang", DECODER),) * 10, memory_bytes=1024 * MIB)

    last_output_s = job.commit_valid_inputs()

    assert job.finish() < last_output_s + TIMEOUT_S + 60


def test_hanging_model_calls_delay_no_valid_input_until_a_timeout():
    job = Job((("hang", MODEL),) * 2, memory_bytes=1024 * MIB)

    assert job.commit_valid_inputs() < TIMEOUT_S

    job.finish()


@pytest.mark.parametrize(("crash_count", "max_unused_count"), [(1, 0), (4, 4)])
def test_input_that_crashes_the_model_costs_three_loads(crash_count, max_unused_count):
    job = Job((("crash", MODEL),) * crash_count)

    job.finish()

    assert job.count_starts()[MODEL] <= 2 + 3 * crash_count + max_unused_count


def test_confirmation_of_a_valid_slow_call_does_not_run_on_a_busy_core(monkeypatch):
    slow_positions = []
    call_stage = StageExecutor.call_stage

    def record_call(executor, rows):
        slow_positions.extend(row.position for row in rows if row.position == 8)
        return call_stage(executor, rows)

    monkeypatch.setattr(StageExecutor, "call_stage", record_call)
    stages = [replace(stage, timeout_s=TIMEOUT_S) for stage in build_stages(["map"])]
    worker = WorkerSpec(worker_id="", address="node", memory_bytes=512 * MIB, cpu_count=1)
    inputs = [InputProfile(row_s=40 if position == 8 else 0.01) for position in range(12)]

    run_seed(1, scenario=Scenario(stages, [worker], inputs))

    assert slow_positions == [8]


@pytest.mark.parametrize("seed", range(12))
def test_drawn_job_with_slow_valid_calls_has_the_right_outcomes(seed):
    random = Random(seed)
    scenario = generate_scenario(random)
    scenario.stages = [replace(stage, timeout_s=40) for stage in scenario.stages]
    for _ in range(12):
        scenario.inputs.append(InputProfile(row_count=random.choice([1, 2])))
    for profile in random.sample(scenario.inputs[-9:], 2):
        profile.row_s, profile.row_count = random.choice([18, 25]), 1

    run_seed(seed, scenario=scenario)
