"""A stage in another interpreter has the values of its script, or names the one that differs."""

import pickle
import subprocess
import sys
import textwrap

import pytest

from headrace.protocol.codec import decode_message
from headrace.protocol.messages.job import JobSpec

MODULE = """
import argparse, dataclasses, enum, functools, sys, threading, types, typing
import numpy as np
import config

__version__ = 1
IS_SCALED, REGISTRY = False, {}
STATE, EVENT = threading.local(), threading.Event()
STATE.scale = 1

class Mode(enum.Enum):
    FAST = 1
    def __init__(self, scale): self.scale = scale

class Detection:
    def compute_score(self): return config.SCALE
def detect_object(row): return {"detection": Detection()}

@dataclasses.dataclass(frozen=True)
class Settings:
    scale: int = config.SCALE
    options: dict = dataclasses.field(default_factory=dict)
class Size(typing.NamedTuple):
    scale: int = config.SCALE

def configure(is_scaled):
    global IS_SCALED
    IS_SCALED = is_scaled
class Embedder:
    def __init__(self, is_scaled=None):
        if is_scaled is not None: configure(is_scaled)
    def __call__(self, row): return 5 if IS_SCALED else 1

def build_small(): return config.SCALE
def call_builder(row): return getattr(sys.modules[__name__], "build_" + "SMALL".lower())()

@functools.cache
def get_settings(): return Settings()
@functools.cache
def parse_scale():
    parser = argparse.ArgumentParser()
    parser.add_argument("--scale", type=int, default=1)
    return parser.parse_known_args()[0].scale

class Plugin:
    def __init_subclass__(cls): REGISTRY[cls.__name__] = cls
    def get_scale(self): return 1

# An object of a library's class that is too large to be sent.
LARGE = argparse.ArgumentError(None, "")
LARGE.weights, LARGE.head = np.ones(200_000), types.SimpleNamespace(scale=1.0)
"""
SCRIPT = """
import random, sys, config, headrace as hr
import numpy as np
from headrace.pipeline import packaging
from headrace.protocol.codec import encode_message
packaging._MAX_STAGE_BYTES, config.SCALE = 1_000_000, 5
import model
rows = hr.from_items([0])
{code}
spec = rows.map(stage).write_delta("table").build_job_spec(include_modules=False)
sys.stdout.buffer.write(encode_message(spec))
"""
# Runs one stage, as an executor does: from the pickle of a row to the pickle of its result.
EXECUTOR_CODE = """
import pickle, sys
from headrace.batch.layout import _pickle_values, load_values
factory, row = pickle.load(sys.stdin.buffer)
function = pickle.loads(factory)()
sys.stdout.buffer.write(_pickle_values(function(load_values(row))))
"""


@pytest.fixture
def build_job(tmp_path):
    """Run a script, and return a function that runs each of its stages in a new interpreter."""

    def build(code, module=MODULE):
        (tmp_path / "config.py").write_text("SCALE = 1")
        (tmp_path / "model.py").write_text(module)
        (tmp_path / "main.py").write_text(SCRIPT.format(code=textwrap.dedent(code)))
        output = subprocess.check_output([sys.executable, "main.py", "--scale=5"], cwd=tmp_path)
        spec = decode_message(output, JobSpec)

        def run_stages():
            row = spec.source.rows[0]
            for stage in spec.stages[:-1]:
                command, data = [sys.executable, "-c", EXECUTOR_CODE], (stage.factory, row)
                process = subprocess.run(
                    command, input=pickle.dumps(data), cwd=tmp_path, capture_output=True
                )
                if process.returncode:
                    return process.stderr.decode()
                row = process.stdout
            return pickle.loads(row)

        return run_stages

    return build


SCORER = "\nstage = lambda row: row['detection'].compute_score()"
PROGRAMS = {
    "object_of_an_earlier_stage": f"rows = rows.map(model.detect_object){SCORER}",
    "object_of_an_item": f"rows = hr.from_items([dict(detection=model.Detection())]){SCORER}",
    "script_object_of_an_item": (
        "class Box:\n def compute_score(self): return config.SCALE\n"
        f"rows = hr.from_items([dict(detection=Box())]){SCORER}"
    ),
    "dataclass_default": "stage = lambda row: model.Settings().scale",
    "named_tuple_default": "stage = lambda row: model.Size().scale",
    "enum_attribute": "model.Mode.FAST.scale = 5; stage = lambda row: model.Mode(1).scale",
    "flag": "model.configure(True); stage = model.Embedder",
    "function_in_sys_modules": "stage = model.call_builder",
    "special_name": "model.__version__ = 5; stage = lambda row: model.__version__",
    "cached_argument": "model.parse_scale(); stage = lambda row: model.parse_scale()",
    "cached_frozen_dataclass": (
        "model.get_settings().options['x'] = 5\n"
        "stage = lambda row: model.get_settings().options['x']"
    ),
    "registered_subclass": (
        "class Tuned(model.Plugin):\n def get_scale(self): return 5\n"
        "stage = lambda row: model.REGISTRY['Tuned']().get_scale()"
    ),
    "unchanged_large_object": "stage = lambda row: 5 * model.LARGE.head.scale",
}


@pytest.mark.slow
@pytest.mark.parametrize("name", PROGRAMS)
def test_stage_has_the_value_of_the_script(build_job, name):
    assert build_job(PROGRAMS[name])() == 5


@pytest.mark.parametrize(
    ("change", "name"),
    [("STATE.scale = 5", "STATE"), ("EVENT.set()", "EVENT"), ("LARGE.head.scale = 5.0", "LARGE")],
)
def test_changed_value_that_cannot_be_sent_is_refused_by_name(build_job, change, name):
    result = build_job(f"model.{change}\nstage = lambda row: bool(model.{name})")()

    assert f"model.{name} has another value" in result


@pytest.mark.slow
@pytest.mark.parametrize(
    "change",
    [
        "pass",
        "net[1] = model.nn.Identity()",
        "net[1].negative_slope = 0.5",
        "net.register_forward_hook(lambda *_: 1)",
    ],
)
def test_changed_layer_of_a_large_model_is_refused_by_name(build_job, change):
    pytest.importorskip("torch")
    module = "import torch\nfrom torch import nn\ntorch.manual_seed(0)\n"
    module += "net = nn.Sequential(nn.Linear(600, 600), nn.LeakyReLU())"

    result = build_job(f"net = model.net; {change}\nstage = lambda row: len(model.net)", module)()

    assert result == 2 if change == "pass" else "model.net has another value" in result


@pytest.mark.parametrize("text", ["SCALE = 7", "SCALE = ("])
def test_edit_after_the_submission_has_no_effect(build_job, tmp_path, text):
    (tmp_path / "weights.py").write_text("SCALE = 5")
    run_stages = build_job(
        "def stage(row):\n import weights\n return weights.SCALE, weights.__file__"
    )

    (tmp_path / "weights.py").write_text(f"{text}  # A comment changes the size of the file.")

    assert run_stages() == (5, str(tmp_path / "weights.py"))


def test_random_name_differs_between_executors_despite_a_seed(build_job):
    run_stages = build_job(
        """
        random.seed(0)
        class stage:
            def __init__(self): self.path = f"scratch-{random.getrandbits(64)}"
            def __call__(self, row): return self.path
        """
    )

    assert run_stages() != run_stages()
