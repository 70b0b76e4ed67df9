"""A table of release 52cf5c4 accepts its unchanged stage, and refuses a changed one."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from headrace.table.commit.pipelines import PipelineFingerprint, list_differences, select_revision

PROGRAMS = {
    "lock": """
LOCK = threading.Lock()
STATE = {'scale': VALUE, 'lock': threading.Lock()}
def stage(row):
    with LOCK: return {'x': dict(STATE)['scale'] + OFFSET}
""",
    "library_object": """
CONFIG = configparser.ConfigParser()
CONFIG.read_string('[a]\\nb=VALUE')
def stage(row): return {'x': int(CONFIG['a']['b']) + OFFSET}
""",
    "iterated_dict": """
WEIGHTS = {'b': VALUE, 'a': 1}
def stage(row): return {key: value + OFFSET for key, value in WEIGHTS.items()}
""",
    "iterated_attribute": """
class Model:
    def __call__(self, row): return {'x': next(iter(self.rules.values())) + OFFSET}
stage = Model()
stage.rules = {'b': VALUE, 'a': 1}
""",
    "seeded_generator": """
import random
GENERATOR = random.Random()
GENERATOR.seed(VALUE)
def stage(row): return {'x': GENERATOR.getstate()[1][1] + OFFSET}
""",
    "modified_attribute": """
class Model:
    def __init__(self):
        self.scale = VALUE
        self.last_row = None
    def __call__(self, row):
        self.last_row = row
        return {'x': self.scale + OFFSET}
stage = Model()
""",
    "global_import": """
def import_functions():
    global floor
    from math import floor
import_functions()
def stage(row): return {'x': floor(VALUE) + OFFSET}
""",
    "default_cache": """
START_S = time.time()
SCALE = VALUE
def stage(row, cache={}): return cache.setdefault(row['n'], {'x': SCALE + OFFSET, 'y': START_S})
""",
}
PRINT_CODE = """
import importlib, json, sys
import headrace as hr
sys.path.insert(0, sys.argv[1])
specs = {
    name: hr.from_items([{"n": 4}]).map(importlib.import_module(name).stage, name="stage")
    .write_delta("table").build_job_spec(include_modules=False).stages[0]
    for name in sys.argv[2:]
}
print(json.dumps({k: [v.fingerprint, getattr(v, "legacy_digests", {})] for k, v in specs.items()}))
"""
# The first element of each output of `PRINT_CODE` in release 52cf5c4, under Python 3.11.7.
RELEASED_PATH = Path(__file__).with_name("legacy_fingerprints.json")


def compute_digests(directory, value=2, offset=0):
    for name, text in PROGRAMS.items():
        text = text.replace("VALUE", str(value)).replace("OFFSET", str(offset))
        (directory / f"{name}.py").write_text(f"import configparser, threading, time\n{text}")
    command = [sys.executable, "-c", PRINT_CODE, directory, *PROGRAMS]
    return json.loads(subprocess.check_output(command))


def list_refused_programs(digests):
    return {
        name
        for name, stored in json.loads(RELEASED_PATH.read_text()).items()
        if list_differences(PipelineFingerprint(["stage"], "", [stored]), build_job(*digests[name]))
    }


def build_job(parts, legacy_digests):
    return PipelineFingerprint(["stage"], "", [parts], legacy_digests=[legacy_digests])


def test_unchanged_stage_matches(tmp_path):
    refused_names = list_refused_programs(compute_digests(tmp_path))

    assert refused_names - {"modified_attribute", "library_object"} == set()


@pytest.mark.skipif(
    sys.version_info < (3, 11, 17) and sys.version_info[:3] != (3, 11, 7),
    reason="it is unknown which release of Python 3.11 has changed the internals of ConfigParser",
)
def test_library_object_matches_only_on_the_python_that_recorded_it(tmp_path):
    is_refused = "library_object" in list_refused_programs(compute_digests(tmp_path))

    assert is_refused == (sys.version_info[:3] != (3, 11, 7))


def test_unchanged_object_that_modifies_an_attribute_matches(tmp_path):
    assert "modified_attribute" not in list_refused_programs(compute_digests(tmp_path))


@pytest.mark.parametrize("change", [{"value": 3}, {"offset": 1}])
def test_changed_value_or_code_is_refused(tmp_path, change):
    assert list_refused_programs(compute_digests(tmp_path, **change)) == set(PROGRAMS)


@pytest.mark.parametrize("on_change", ["reprocess", "keep"])
def test_table_stores_no_legacy_digests(on_change):
    pipelines, revision = select_revision([], 0, build_job({"code": "a"}, {"code": "b"}), "error")
    job = build_job({"code": "c"}, {"code": "d"})

    pipelines, _ = select_revision(pipelines, revision, job, on_change)

    assert [item.legacy_digests for item in pipelines] == [[], []]
