"""What a constructor draws from a generator that the script has seeded."""

import pickle
import subprocess
import sys

import numpy as np
import pytest

SCRIPT = """
import multiprocessing, pickle, random, sys, time, uuid, headrace as hr
import numpy as np
random.seed(0)
np.random.seed(0)
{setup}
class Stage:
    def __init__(self):
        {constructor}
    def __call__(self, row, *_):
        return vars(self) | dict(call_value=np.random.random() + random.random())
spec = hr.from_items([0]).map(Stage, fn_args=[1]).write_delta("table").build_job_spec()
pickle.dump(spec.stages[0], sys.stdout.buffer)
"""
EXECUTOR_CODE = """
import pickle, sys, numpy.random
from headrace.executor.stages import construct_stage
pickle.dump(construct_stage(pickle.load(sys.stdin.buffer))({}), sys.stdout.buffer)
"""
RUN_ONCE = "multiprocessing.set_start_method('spawn')"


@pytest.fixture
def run_executors(tmp_path):
    """Return the attributes of the stage in two processes, or their error messages."""

    def run_executors(constructor, setup=""):
        (tmp_path / "main.py").write_text(SCRIPT.format(constructor=constructor, setup=setup))
        stage = subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path)
        command = [sys.executable, "-c", EXECUTOR_CODE]
        results = [subprocess.run(command, input=stage, capture_output=True) for _ in range(2)]
        return [r.stderr.decode() if r.returncode else pickle.loads(r.stdout) for r in results]

    return run_executors


def test_projection_is_that_of_the_script_and_calls_stay_random(run_executors):
    first, second = run_executors("self.w, self.id = np.random.randn(4, 4), uuid.uuid4().hex")

    expected = np.random.RandomState(0).randn(4, 4).tolist()
    assert first["w"].tolist() == second["w"].tolist() == expected
    assert first["call_value"] != second["call_value"]


@pytest.mark.parametrize(
    "weights", ["random.gauss()", "random.sample(range(99), 9)", "{1: [[random.random()] * 2]}"]
)
def test_weights_are_equal_in_all_executors(run_executors, weights):
    first, second = run_executors(f"self.w = {weights}", setup="random.random()")

    assert first["w"] == second["w"]


def test_torch_layer_is_equal_in_all_executors(run_executors):
    pytest.importorskip("torch")
    constructor = f"{RUN_ONCE}; self.w = torch.nn.Linear(2, 2).weight.tolist()"

    first, second = run_executors(constructor, setup="import torch; torch.manual_seed(0)")

    assert first["w"] == second["w"]


@pytest.mark.parametrize("name", ["random.getrandbits(64)", "f'scratch-{np.random.random()}'"])
def test_random_name_is_unique(run_executors, name):
    first, second = run_executors(f"self.name, self.start_s = {name}, time.time()")

    assert first["name"] != second["name"]


@pytest.mark.parametrize(
    "constructor",
    ["self.name = random.random()", "self.name, self.w = random.randbytes(8), np.random.randn(9)"],
)
def test_value_that_may_have_to_be_unique_is_refused(run_executors, constructor):
    assert "name' from a generator that the script has seeded" in run_executors(constructor)[0]


@pytest.mark.parametrize(
    "constructor",
    ["np.random.seed(1); self.w = np.random.randn()", "np.random.rand(9); self.w = [0.485, 0.456]"],
    ids=["own_seed", "warm_up"],
)
def test_constructor_without_weights_from_the_script_runs_once(run_executors, constructor):
    first, second = run_executors(f"{RUN_ONCE}; {constructor}")

    assert first["w"] == second["w"]
