"""What a constructor draws from a generator that the script has seeded."""

import pickle
import subprocess
import sys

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


@pytest.mark.slow
@pytest.mark.parametrize("seed", [0, -1, 20270109133000])
def test_torch_layer_is_equal_in_all_executors(run_executors, seed):
    pytest.importorskip("torch")
    constructor = f"{RUN_ONCE}; self.w = torch.nn.Linear(2, 2).weight.tolist()"

    first, second = run_executors(constructor, setup=f"import torch; torch.manual_seed({seed})")

    assert first["w"] == second["w"]


@pytest.mark.slow
def test_preview_does_not_change_the_weights_of_a_job(run_executors):
    pytest.importorskip("torch")
    constructor, setup = "self.w = torch.rand(2).tolist()", "import torch; torch.manual_seed(0)"
    preview = "; hr.from_items([0]).map(lambda _: dict(x=torch.rand(1))).take()"

    results = [run_executors(constructor, setup + suffix)[0] for suffix in ("", preview)]

    assert results[0]["w"] == results[1]["w"]


def test_constructor_that_draws_runs_once_and_has_a_unique_name(run_executors):
    constructor = f"{RUN_ONCE}; self.name, self.w = random.getrandbits(64), np.random.randn(9)"

    first, second = run_executors(constructor)

    assert first["name"] != second["name"]
    assert first["call_value"] != second["call_value"]


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="a cached result is sent with the job")
def test_scratch_directory_that_the_script_has_cached_is_not_shared(run_executors):
    setup = """
import functools, tempfile
get_directory = functools.cache(lambda: tempfile.TemporaryDirectory())
get_directory()
"""

    first, second = run_executors("self.name = get_directory().name", setup)

    assert first["name"] != second["name"]
