"""What a constructor draws from a generator that the script has seeded."""

import pickle
import subprocess
import sys

import pytest

SCRIPT = """
import multiprocessing, pickle, random, sys, time, uuid, headrace as hr
import numpy as np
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
pytestmark = pytest.mark.slow
RUN_ONCE = "multiprocessing.set_start_method('spawn')"


@pytest.fixture
def run_executors(tmp_path):
    """Return the attributes of the stage in two processes, or their error messages."""

    def run_python(*arguments, data=b""):
        command = [sys.executable, *arguments]
        return subprocess.run(command, input=data, capture_output=True, cwd=tmp_path)

    def run_executors(constructor, setup="", *, is_seeded=True):
        setup = "random.seed(0); np.random.seed(0)\n" * is_seeded + setup
        (tmp_path / "main.py").write_text(SCRIPT.format(constructor=constructor, setup=setup))
        results = [client := run_python("main.py")] * 2
        if not client.returncode:
            results = [run_python("-c", EXECUTOR_CODE, data=client.stdout) for _ in range(2)]
        return [r.stderr.decode() if r.returncode else pickle.loads(r.stdout) for r in results]

    return run_executors


@pytest.mark.parametrize("seed", [0, -1, 20270109133000])
def test_torch_layer_is_equal_in_all_executors(run_executors, seed):
    pytest.importorskip("torch")
    constructor = f"{RUN_ONCE}; self.w = torch.nn.Linear(2, 2).weight.tolist()"

    first, second = run_executors(constructor, setup=f"import torch; torch.manual_seed({seed})")

    assert first["w"] == second["w"]


def test_preview_does_not_change_the_weights_of_a_job(run_executors):
    pytest.importorskip("torch")
    constructor, setup = "self.w = torch.rand(2).tolist()", "import torch; torch.manual_seed(0)"
    preview = "; hr.from_items([0]).map(lambda _: dict(x=torch.rand(1))).take()"

    results = [run_executors(constructor, setup + suffix)[0] for suffix in ("", preview)]

    assert results[0]["w"] == results[1]["w"]


@pytest.mark.parametrize(
    ("constructor", "setup", "module_name"),
    [
        ("self.w = random.gauss()", "", "random"),
        ("self.w = random.gauss()", "random.shuffle(list(range(1000)))", "random"),
        ("np.random.randn(9)", "np.random.random()", "numpy.random"),
        ("self.w = [random.gauss() for _ in range(2_000_000)]", "", "random"),
    ],
)
def test_constructor_that_draws_without_the_seed_of_the_script_is_refused(
    run_executors, constructor, setup, module_name
):
    message, _ = run_executors(constructor, setup)

    assert f"Call {module_name}.seed(SEED) at the start of the constructor" in message


@pytest.mark.parametrize(("seed", "is_equal"), [("0", True), ("", False)])
def test_constructor_that_sets_a_seed_may_draw(run_executors, seed, is_equal):
    constructor = (
        f"{RUN_ONCE}; seed({seed}); np.random.seed({seed}); "
        "self.name, self.w = random.getrandbits(64), np.random.random()"
    )

    first, second = run_executors(constructor, setup="from random import seed")

    assert (first["name"] == second["name"], first["w"] == second["w"]) == (is_equal, is_equal)


@pytest.mark.parametrize(
    "constructor",
    [
        "self.w = np.random.random(); np.random.seed(0)",
        "self.w = random.random(); random.seed(0)",
        "s = np.random.get_state(); np.random.seed(0); np.random.set_state(s); np.random.random()",
        "s = random.getstate(); random.seed(0); random.setstate(s); random.random()",
    ],
)
def test_constructor_that_draws_while_its_seed_does_not_apply_is_refused(
    run_executors, constructor
):
    message, _ = run_executors(constructor)

    assert ".seed(SEED) at the start of the constructor" in message


@pytest.mark.parametrize(
    ("constructor", "module_name"),
    [
        ("self.g = np.random.RandomState(); self.g.set_state(np.random.get_state())", "numpy"),
        ("self.g = pickle.loads(pickle.dumps(np.random.mtrand._rand))", "numpy"),
        ("self.state = np.random.get_state(); np.random.seed(0)", "numpy"),
        ("self.g = random.Random(); self.g.setstate(random.getstate())", "random"),
    ],
)
def test_constructor_that_copies_a_state_without_the_seed_of_the_script_is_refused(
    run_executors, constructor, module_name
):
    message, _ = run_executors(constructor)

    assert f"its constructor draws from {module_name}" in message


def test_constructor_may_draw_under_a_temporary_seed_and_pickle_the_generators(run_executors):
    constructor = (
        "states = random.getstate(), np.random.get_state(); random.seed(0); np.random.seed(0); "
        "self.w = pickle.loads(pickle.dumps((random.random, np.random.mtrand._rand.random))); "
        "self.w = [draw() for draw in (*self.w, random.random, np.random.random)]; "
        "random.setstate(states[0]); np.random.set_state(states[1])"
    )

    first, second = run_executors(constructor)

    assert first["w"] == second["w"] == first["w"][:2] * 2
    assert first["call_value"] != second["call_value"]


def test_constructor_may_set_the_seeds_with_a_helper_of_a_module(run_executors, tmp_path):
    (tmp_path / "seeds.py").write_text(
        "from numpy.random import seed\nfrom random import seed as seed_random\n"
        "def set_seeds(): seed(1), seed_random(1)"
    )
    constructor = "set_seeds(); self.w = np.random.random() + random.random()"

    first, second = run_executors(constructor, setup="from seeds import set_seeds; set_seeds()")

    assert first["w"] == second["w"]


def test_constructor_may_draw_after_its_module_has_set_a_seed(run_executors, tmp_path):
    source = "import numpy as np\nnp.random.seed(1)\ndef draw(): return np.random.random()"
    (tmp_path / "weights.py").write_text(source)

    first, second = run_executors("self.w = weights.draw()", setup="import weights")

    assert first["w"] == second["w"]


@pytest.mark.parametrize("setup", ["", "random.shuffle(list(range(1000))); np.random.random()"])
def test_constructor_may_draw_if_the_script_has_no_seed(run_executors, setup):
    constructor = "self.name = random.getrandbits(64), np.random.random()"

    first, second = run_executors(constructor, setup, is_seeded=False)

    assert first["name"] != second["name"]


def test_calls_do_not_share_the_seed_of_the_script(run_executors):
    first, second = run_executors("pass")

    assert first["call_value"] != second["call_value"]


@pytest.mark.parametrize("is_in_module", [False, True])
@pytest.mark.parametrize("value", ["TemporaryDirectory()", "dict(file=NamedTemporaryFile())"])
def test_cached_temporary_file_is_refused(run_executors, tmp_path, value, is_in_module):
    source = f"from functools import *\nfrom tempfile import *\n@cache\ndef get(): return {value}"
    (tmp_path / "scratch.py").write_text(source)
    setup = "from scratch import get" if is_in_module else source

    message, _ = run_executors("self.name = str(get())", f"{setup}\nget()")

    assert "the cached result of get holds a temporary file" in message


def test_temporary_directory_that_only_executors_cache_is_not_shared(run_executors):
    setup = "import functools, tempfile; get = functools.cache(lambda: tempfile.mkdtemp())"

    first, second = run_executors("self.name = get()", setup)

    assert first["name"] != second["name"]


def test_seed_of_torch_applies_if_the_constructor_imports_it(run_executors):
    pytest.importorskip("torch")
    constructor = "import torch; self.w = torch.rand(2).tolist()"

    first, second = run_executors(constructor, setup="import torch; torch.manual_seed(0)")

    assert first["w"] == second["w"]
