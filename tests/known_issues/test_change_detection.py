"""Changes that pass, and equal pipelines that do not. See journal/bugs/needless-refusals.md."""

import os
import time
import urllib.request
from contextlib import closing

import pytest

import headrace as hr
from tests.end_to_end.test_binding_files import assert_refusal, build_runner
from tests.support.commands import run_headrace
from tests.support.http_server import LoopbackServer
from tests.support.node_processes import TIMEOUT_S

pytestmark = pytest.mark.slow

NET = """
class Base:
    pass

class Net(Base):
    def forward(self):
        return 1.00

def find_subclass(name):
    return {cls.__name__: cls for cls in Base.__subclasses__()}[name]
"""
PIPELINE = """
import os, headrace as hr
{imports}

class Scorer:
    def __init__(self):
        {constructor}

    def __call__(self, row):
        return {{"score": self.model.forward()}}

pipeline = hr.from_items(range(int(os.environ["COUNT"]))).map(Scorer).write_delta("table")
"""


@pytest.fixture
def cluster():
    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        yield cluster


@pytest.fixture
def run_job(cluster, tmp_path):
    return build_runner(cluster, tmp_path / "table")


def run_script(directory, count, expected_code=0):
    arguments = ("run", "pipeline.py", "--cpus=1", "--memory=768MiB")
    variables = {"COUNT": str(count), "PYTHONDONTWRITEBYTECODE": "1"}
    run_headrace(directory, *arguments, expected_code=expected_code, **variables)


@pytest.mark.xfail(strict=True, reason="a positive test for a file opens nothing")
def test_flag_file_that_is_only_tested_is_compared(run_job, tmp_path):
    def score_row(row):
        return {"weight": 1.01 if os.path.exists(path) else 1.0}

    path = tmp_path / "use_gain"
    run_job(score_row, range(5))
    path.touch()

    assert_refusal(run_job, score_row, path)


def test_class_that_is_found_by_reflection_is_compared(tmp_path):
    constructor = "self.model = find_subclass('Net')()"
    script = PIPELINE.format(imports="from net import find_subclass", constructor=constructor)
    (tmp_path / "pipeline.py").write_text(script)
    (tmp_path / "net.py").write_text(NET)
    run_script(tmp_path, 2)
    (tmp_path / "net.py").write_text(NET.replace("1.00", "1.01"))

    run_script(tmp_path, 3, expected_code=1)


def test_class_that_a_library_finds_by_reflection_is_compared(tmp_path):
    imports = "import logging.config\nfrom net import Base"
    resolve = "logging.config.BaseConfigurator({}).resolve"
    constructor = f"self.base, self.model = Base, {resolve}('net.Net')()"
    (tmp_path / "pipeline.py").write_text(PIPELINE.format(imports=imports, constructor=constructor))
    (tmp_path / "net.py").write_text(NET)
    run_script(tmp_path, 2)
    (tmp_path / "net.py").write_text(NET.replace("1.00", "1.01"))

    run_script(tmp_path, 3, expected_code=1)


@pytest.mark.xfail(strict=True, reason="the lookup leaves neither an event nor a reference")
def test_class_that_a_library_finds_for_one_use_is_compared(tmp_path):
    imports = "import logging.config\nfrom net import Base"
    value = "logging.config.BaseConfigurator({}).resolve('net.Net')().forward()"
    constructor = f"self.model = Base(); self.model.forward = {value}.__float__"
    (tmp_path / "pipeline.py").write_text(PIPELINE.format(imports=imports, constructor=constructor))
    (tmp_path / "net.py").write_text(NET)
    run_script(tmp_path, 2)
    (tmp_path / "net.py").write_text(NET.replace("1.00", "1.01"))

    run_script(tmp_path, 3, expected_code=1)


@pytest.mark.xfail(strict=True, reason="the fingerprint has the whole module")
def test_unused_function_of_a_module_that_a_constructor_imports_is_ignored(tmp_path):
    script = PIPELINE.format(imports="", constructor="from net import Net; self.model = Net()")
    (tmp_path / "pipeline.py").write_text(script)
    (tmp_path / "net.py").write_text(NET)
    run_script(tmp_path, 2)
    (tmp_path / "net.py").write_text(f"{NET}\ndef train():\n    pass\n")

    run_script(tmp_path, 3)


def test_keep_adopts_a_new_file_without_new_inputs(cluster, tmp_path):
    class Scorer:
        def __init__(self):
            self.weight = float(path.read_text())

        def __call__(self, row):
            return {"weight": self.weight}

    path = tmp_path / "weights"
    for text, count, on_change in (("1", 2, "error"), ("1.0", 2, "keep"), ("1.0", 3, "error")):
        path.write_text(text)
        rows = hr.from_items(range(count)).map(Scorer)
        pipeline = rows.write_delta(tmp_path / "table", on_change=on_change)
        cluster.client.submit(pipeline).wait(TIMEOUT_S)


@pytest.mark.xfail(strict=True, reason="it makes the system calls of a download of weights")
def test_file_that_a_call_builds_after_a_request_may_differ(run_job, tmp_path):
    def score_row(row):
        urllib.request.urlopen(url).close()
        if not path.exists():
            path.write_text(f"1 {time.time_ns()}")
        return {"weight": path.read_text()[0]}

    path = tmp_path / "index"
    with closing(LoopbackServer(lambda request: request.send_body(b"1"))) as server:
        url = server.endpoint
        for count in (5, 10):
            run_job(score_row, range(count))
            path.unlink()
