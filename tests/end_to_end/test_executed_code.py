"""Local code that a stage reaches by a name in its data is part of its pipeline."""

import subprocess
import sys

import pytest

from tests.support.commands import run_headrace
from tests.support.node_processes import NodeProcesses

pytestmark = pytest.mark.slow

# The edit is within the tolerance of replay.
NET = """
def get_scale():
    return 1.00

class Net:
    def forward(self):
        return 100 * get_scale()

def train():  # Old comment.
    return 1
"""
STAGE = """
import importlib, os, pickle, runpy

class Embedder:
    def __init__(self):
        self.model = {model}

    def __call__(self, row):
        return {{"score": self.model.forward()}}
"""
PIPELINE = """
import os, headrace as hr
pipeline = hr.from_items(range(int(os.environ["COUNT"]))).map(Embedder).write_delta("table")
"""
LOAD_PICKLE = 'pickle.load(open("model.pkl", "rb"))'
# A library's registry, as the standard library has one.
REGISTER = """
import builtins
def register(cls):
    builtins.registry = {cls.__name__: cls}
    return cls
"""
CREATE = 'importlib.import_module("builtins").registry["Net"]()'
SUBCLASS_NET = "class Base: pass" + NET.replace("class Net:", "class Net(Base):")
LOAD_MODULE = "import pydoc, sys\nfrom studio.net import Base"
LIBRARY_LOOKUP = 'logging.config.BaseConfigurator({}).resolve(open("config").read() + ".Net")()'
LAZY_MODEL = """
import functools, logging.config, studio.net

class Lazy:
    def __init__(self, load_model):
        self.load_model = functools.cache(load_model)

    def forward(self):
        return self.load_model().forward()
"""
# What defines `Net`, and the expression that gives an object with `forward` from it.
NESTED_NETS = {
    "local_class": (
        "def Net():\n class Local:\n  def forward(self): return 100 * get_scale()\n return Local()",
        "{}Net')()",
    ),
    "closure": ("def Net(): return lambda: 100 * get_scale()", "Model(forward={}Net')())"),
    "nested_class": (
        "class Net:\n class Inner:\n  def forward(self): return 100 * get_scale()",
        "{}Net.Inner')()",
    ),
    "static_method": (
        "class Net:\n @staticmethod\n def forward(): return 100 * get_scale()",
        "Model(forward={}Net.forward'))",
    ),
    "cached_function": (
        "import functools\n@functools.cache\ndef Net(): return 100 * get_scale()",
        "Model(forward={}Net'))",
    ),
}


def build_package(model, net=NET, imports=""):
    return {
        "studio/__init__.py": "",
        "studio/net.py": net,
        "studio/stages.py": imports + STAGE.format(model=model),
        "pipeline.py": f"from studio.stages import Embedder{PIPELINE}",
    }


def build_script(definitions):
    return {"pipeline.py": definitions + STAGE.format(model=LOAD_PICKLE) + PIPELINE}


# The files, the code that defines the class of the pickle, and whether unused code may change.
PROJECTS = {
    "pickle_of_module": (build_package(LOAD_PICKLE), "from studio.net import Net", True),
    "pickle_of_stage_module": (
        build_package(LOAD_PICKLE, "", NET),
        "from studio.stages import Net",
        True,
    ),
    "pickle_of_script": (build_script(NET), NET, True),
    "pickle_of_unsent_module": (build_script("") | {"net.py": NET}, "from net import Net", True),
    "import_module": (
        build_package('importlib.import_module(open("config").read()).Net()'),
        "",
        False,
    ),
    "import_function": (build_package('__import__(open("config").read()).net.Net()'), "", False),
    "decorator": (
        build_package(
            CREATE, REGISTER + NET.replace("class", "@register\nclass"), "import studio.net"
        ),
        "",
        True,
    ),
    "registration_call": (build_package(CREATE, "", f"{REGISTER}{NET}\nregister(Net)"), "", True),
    # The module is loaded already, so its lookup raises no audit event.
    **{
        name: (build_package(model, SUBCLASS_NET, LOAD_MODULE), "", name == "subclasses")
        for name, model in {
            "subclasses": "Base.__subclasses__()[0]()",
            "loaded_import_function": '__import__(open("config").read()).net.Net()',
            "locate": 'pydoc.locate(open("config").read() + ".Net")()',
            "module_table": 'sys.modules[open("config").read()].Net()',
        }.items()
    },
    "library_lookup": (
        build_package(LIBRARY_LOOKUP, SUBCLASS_NET, "import logging.config, studio.net"),
        "",
        True,
    ),
    "library_lookup_in_call": (
        build_package(f"Lazy(lambda: {LIBRARY_LOOKUP})", SUBCLASS_NET, LAZY_MODEL),
        "",
        True,
    ),
    **{
        f"library_lookup_of_{name}": (
            build_package(
                model.format("logging.config.BaseConfigurator({}).resolve('studio.net."),
                NET.replace("class Net:", "class Unused:") + definition,
                "import logging.config, studio.net\nfrom types import SimpleNamespace as Model",
            ),
            "",
            True,
        )
        for name, (definition, model) in NESTED_NETS.items()
    },
    "run_path": (
        build_package('runpy.run_path(os.path.dirname(__file__) + "/net.py")["Net"]()'),
        "",
        False,
    ),
}


@pytest.fixture(params=["local", "cluster"])
def run_job(request, tmp_path):
    """A local cluster imports the modules in place, and any other one from their copies."""

    def run_job(count, *options, expected_code=0):
        arguments = ("run", "pipeline.py", *local_options, *options)
        return run_headrace(
            tmp_path,
            *arguments,
            expected_code=expected_code,
            COUNT=str(count),
            PYTHONDONTWRITEBYTECODE="1",
            **variables,
        )

    if request.param == "local":
        local_options, variables = ("--cpus=1", "--memory=768MiB"), {}
        yield run_job
        return
    with NodeProcesses(tmp_path) as nodes:
        nodes.start_coordinator()
        nodes.start_worker()
        local_options = ()
        variables = {"HEADRACE_ADDRESS": nodes.address, "HEADRACE_TOKEN": nodes.token}
        yield run_job


def write_project(directory, name):
    files, pickled_code, _ = PROJECTS[name]
    for path, text in (files | {"config": "studio.net"}).items():
        (directory / path).parent.mkdir(exist_ok=True)
        (directory / path).write_text(text)
    if pickled_code:
        code = f'{pickled_code}\nimport pickle; pickle.dump(Net(), open("model.pkl", "wb"))'
        subprocess.run([sys.executable, "-B", "-c", code], cwd=directory, check=True)


def edit_project(directory, name, old, new):
    for path in (directory / path for path in PROJECTS[name][0]):
        path.write_text(path.read_text().replace(old, new))


@pytest.mark.parametrize("name", PROJECTS)
def test_edit_of_code_that_only_data_names_is_refused(request, run_job, tmp_path, name):
    if "unsent" in name and "cluster" in request.node.callspec.id:
        pytest.skip("only a local cluster can import a module that was not sent")
    write_project(tmp_path, name)
    run_job(2)
    edit_project(tmp_path, name, "Old comment", "New comment")
    if PROJECTS[name][2]:
        edit_project(tmp_path, name, "return 1\n", "return 2\n")
    run_job(3)
    edit_project(tmp_path, name, "1.00", "1.01")

    assert "which has changed" in run_job(4, expected_code=1).stderr


@pytest.mark.parametrize("run_job", ["local"], indirect=True)
def test_class_that_the_stage_names_may_read_an_edited_dict(run_job, tmp_path):
    """The syntax of `SCALES` differs, but the fingerprint has only the key that `Net` reads."""
    net = 'SCALES = {"used": 1, "unused": 2}' + NET.replace("return 1.00", 'return SCALES["used"]')
    for path, text in build_package("Net()", net, "from studio.net import Net").items():
        (tmp_path / path).parent.mkdir(exist_ok=True)
        (tmp_path / path).write_text(text)
    run_job(2)
    (tmp_path / "studio/net.py").write_text(net.replace('"unused": 2', '"unused": 3'))

    run_job(3)


@pytest.mark.parametrize("run_job", ["local"], indirect=True)
def test_nested_code_that_the_stage_names_may_read_an_edited_dict(run_job, tmp_path):
    """The stage keeps a cached function, and a generator whose code belongs to a decorator."""
    net = """
import functools
SCALES = {"used": 1, "unused": 2}

def repeat(function):
    @functools.wraps(function)
    def repeat_call():
        while True:
            yield function() * SCALES["used"]
    return repeat_call

@repeat
def get_scores():
    return 100

@functools.cache
def get_scale():
    return SCALES["used"]

class Net:
    def __init__(self):
        self.scores, self.get_scale = get_scores(), get_scale

    def forward(self):
        return next(self.scores) * self.get_scale()
"""
    for path, text in build_package("Net()", net, "from studio.net import Net").items():
        (tmp_path / path).parent.mkdir(exist_ok=True)
        (tmp_path / path).write_text(text)
    run_job(2)
    (tmp_path / "studio/net.py").write_text(net.replace('"unused": 2', '"unused": 3'))

    run_job(3)


@pytest.mark.parametrize("run_job", ["local"], indirect=True)
def test_replay_accepts_a_harmless_edit_of_the_stage_and_of_such_code(run_job, tmp_path):
    write_project(tmp_path, name := "pickle_of_module")
    run_job(2)
    edit_project(tmp_path, name, "100 * get_scale()", "get_scale() * 100")
    edit_project(tmp_path, name, "self.model", "self.net")

    run_job(3, "--on-change=replay")
    run_job(4)


@pytest.mark.parametrize("run_job", ["local"], indirect=True)
@pytest.mark.parametrize(("model", "expected_code"), [("torch.rand(1).item()", 1), ("1", 0)])
def test_new_seed_of_torch_is_refused_if_the_constructor_draws(
    run_job, tmp_path, model, expected_code
):
    pytest.importorskip("torch")
    stage = STAGE.format(model=model).replace("self.model.forward()", "1.0")
    for seed in (0, 1):
        script = f"import torch; torch.manual_seed({seed})\n{stage}{PIPELINE}"
        (tmp_path / "pipeline.py").write_text(script)
        run_job(2 + seed, "--memory=2GiB", expected_code=seed and expected_code)


@pytest.mark.parametrize("run_job", ["local"], indirect=True)
def test_replay_decides_about_an_edit_of_only_such_code(run_job, tmp_path):
    write_project(tmp_path, name := "pickle_of_module")
    run_job(2)
    edit_project(tmp_path, name, "100 * get_scale()", "get_scale() * 100")
    run_job(3, "--on-change=replay")
    run_job(4)
    edit_project(tmp_path, name, "1.00", "2.00")

    assert "column 'score'" in run_job(5, "--on-change=replay", expected_code=1).stderr
    assert "which has changed" in run_job(5, expected_code=1).stderr


CONFIGURED_NET = """
{imports}
import atexit

class Application:
    def add_command(self, function):
        return function

application = Application()
print({prefix}REPORT_PATH)

class Net:
    def forward(self):
        print("forward")
        return 100 * {prefix}SCALE * len({prefix}RUN_ID)

@application.add_command
def print_report():
    print("week1")

def write_report():
    return "week1"

atexit.register(write_report)
"""


@pytest.mark.parametrize("run_job", ["local"], indirect=True)
@pytest.mark.parametrize(
    ("imports", "prefix"),
    [
        ("import studio.config", "studio.config."),
        ("import studio.config as settings", "settings."),
        ("from . import config", "config."),
        ("from .config import *", ""),
    ],
)
def test_such_code_binds_only_the_values_that_it_reads(run_job, tmp_path, imports, prefix):
    write_project(tmp_path, "pickle_of_module")
    for week, scale in enumerate(("1.00", "1.00", "1.01"), 1):
        config = f"SCALE = {scale}\nRUN_ID = 'week{week}'\nREPORT_PATH = 'week{week}.html'\n"
        (tmp_path / "studio/config.py").write_text(config)
        net = CONFIGURED_NET.format(imports=imports, prefix=prefix)
        (tmp_path / "studio/net.py").write_text(net.replace("week1", f"week{week}"))
        if week == 2:
            options = '"table", volatile_values=["RUN_ID"]'
            edit_project(tmp_path, "pickle_of_module", '"table"', options)
        result = run_job(1 + week, expected_code=int(week == 3))

    assert "uses value studio.config.SCALE, which has changed" in result.stderr
