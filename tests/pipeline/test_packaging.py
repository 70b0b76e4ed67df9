"""Stages are built in one interpreter and run in another that cannot see the user's files."""

import io
import subprocess
import sys
import zipfile

import pytest

import headrace as hr
from headrace.protocol.codec import decode_message
from headrace.protocol.messages.job import JobSpec

EXPORT_CODE = """
import sys, headrace as hr
from headrace.protocol.codec import encode_message
spec = hr.read_manifest("m.csv").map(stage).write_delta("table").build_job_spec()
sys.stdout.buffer.write(encode_message(spec))
"""
EXECUTOR_CODE = """
import pickle, sys
sys.path.insert(0, sys.argv[1])
print(pickle.load(sys.stdin.buffer)()({}))
"""
PROJECT_FILES = {
    "constants.py": "VALUE = 42",
    "helper.py": "import json, constants as c\ndef stage(row): return c.VALUE",
    "models/__init__.py": "",
    "models/base.py": "from constants import VALUE",
    "models/net.py": (
        "class Net:\n"
        "    def __call__(self, row):\n"
        "        from . import base\n"
        "        return base.VALUE"
    ),
    "models/credentials.json": "{}",
    "models/old-build/lib/native.so": "",
    "models/old-build/lib/net.py": "import unused",
    "namespace/tools.py": "def stage(row): return 42",
    "unused.py": "raise SystemExit",
    "unguarded.py": f"import helper\ndef stage(row): return helper.stage(row)\n{EXPORT_CODE}exit()",
}
LOAD_FROM_PATH_CODE = """
import importlib.util, sys
spec = importlib.util.spec_from_file_location("plugin", "helper.py")
sys.modules["plugin"] = module = importlib.util.module_from_spec(spec)
spec.loader.exec_module(module)
stage = module.stage
"""
HELPER_FILES = ["constants.py", "helper.py"]
MODEL_FILES = ["constants.py", "models/__init__.py", "models/base.py", "models/net.py"]
VALUE = 42


def get_value(row):
    return VALUE


def run_first_stage(spec, directory):
    if spec.module_archive:
        zipfile.ZipFile(io.BytesIO(spec.module_archive)).extractall(directory / "modules")
    command = [sys.executable, "-I", "-c", EXECUTOR_CODE, directory / "modules"]
    return subprocess.check_output(command, input=spec.stages[0].factory, cwd=directory)


@pytest.mark.parametrize(
    ("code", "expected_files"),
    [
        ("import click\nstage = lambda row: click and 42", []),
        ("import functools\nget = functools.cache(lambda: 42)\nstage = lambda row: get()", []),
        ("from helper import stage", HELPER_FILES),
        ("def stage(row):\n    import helper\n    return helper.stage(row)", HELPER_FILES),
        ("from models.net import Net as stage", MODEL_FILES),
        ("from models.net import Net\nstage = Net()", MODEL_FILES),
        ("from namespace.tools import stage", ["namespace/tools.py"]),
        ("import unguarded", HELPER_FILES),
        (LOAD_FROM_PATH_CODE, ["constants.py"]),
    ],
    ids=[
        "script",
        "cache",
        "module",
        "lazy",
        "class",
        "instance",
        "namespace",
        "unguarded",
        "path",
    ],
)
def test_stage_runs_with_only_the_archived_modules(code, expected_files, tmp_path):
    project = tmp_path / "project"
    for name, source in (PROJECT_FILES | {"main.py": code + EXPORT_CODE}).items():
        (project / name).parent.mkdir(parents=True, exist_ok=True)
        (project / name).write_text(source)

    output = subprocess.check_output([sys.executable, "main.py"], cwd=project)

    spec = decode_message(output, JobSpec)
    archive = spec.module_archive
    assert (zipfile.ZipFile(io.BytesIO(archive)).namelist() if archive else []) == expected_files
    assert run_first_stage(spec, tmp_path) == b"42\n"


def test_function_of_a_pytest_module_is_pickled_by_value(tmp_path):
    spec = hr.read_manifest("m.csv").map(get_value).write_delta("table").build_job_spec()

    assert spec.module_archive == b""
    assert run_first_stage(spec, tmp_path) == b"42\n"
