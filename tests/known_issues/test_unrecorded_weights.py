"""Weights of a call that the table does not compare. See journal/bugs/lazy-weights.md."""

import functools
import hashlib
import subprocess
import tempfile
import urllib.request
from contextlib import closing
from pathlib import Path

import pytest

import headrace as hr
from headrace.protocol.messages.observation import MAX_SHARED_FILE_COUNT
from tests.end_to_end.test_binding_files import assert_refusal, build_runner
from tests.support.http_server import LoopbackServer

pytestmark = pytest.mark.slow


@pytest.fixture
def run_job(request, tmp_path):
    mode = getattr(request, "param", "gate")
    with hr.LocalCluster(memory="768MiB", cpus=1, memory_enforcement=mode) as cluster:
        yield build_runner(cluster, tmp_path / "table")


@pytest.fixture
def weights_path(tmp_path):
    (path := tmp_path / "weights").write_text("1")
    return path


@pytest.mark.parametrize(
    "is_path_computed",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=False, reason="the record is full"))],
)
def test_model_is_recorded_after_many_files_with_computed_names(
    run_job, tmp_path, weights_path, is_path_computed
):
    root = tmp_path if is_path_computed else weights_path
    load_weight = functools.cache(lambda: (root / "weights" if root.is_dir() else root).read_text())

    def get_path(input_id):
        return tmp_path / hashlib.sha256(input_id.encode()).hexdigest()

    def score_row(row):
        if int(row["input_id"].removeprefix("clip-")) >= count:
            return {"weight": float(load_weight())}
        return {"weight": float(get_path(row["input_id"]).read_text())}

    count = MAX_SHARED_FILE_COUNT + 10
    for key in range(count):
        get_path(f"clip-{key}").write_text("0")
    run_job(score_row, range(count + 1))
    weights_path.write_text("1.01")

    assert_refusal(run_job, score_row, weights_path, [count + 1])


@pytest.mark.xfail(strict=True, reason="it makes the system calls of a temporary file")
def test_model_that_a_call_downloads_and_deletes_is_compared(run_job, weights_path):
    @functools.cache
    def load_weight():
        with tempfile.TemporaryDirectory() as directory:
            urllib.request.urlretrieve(url, path := Path(directory, "weights"))
            return path.read_text()

    def score_row(row):
        return {"weight": float(load_weight())}

    with closing(LoopbackServer(lambda r: r.send_body(weights_path.read_bytes()))) as server:
        url = f"{server.endpoint}/weights"
        run_job(score_row, range(5))
        weights_path.write_text("1.01")

        assert_refusal(run_job, score_row, weights_path)


@pytest.mark.xfail(strict=True, reason="it makes the system calls of a model per language")
def test_newest_checkpoint_is_compared(run_job, tmp_path, weights_path):
    def score_row(row):
        return {"weight": float(max(tmp_path.glob("weights*")).read_text())}

    run_job(score_row, range(5))
    (new_path := tmp_path / "weights-new").write_text("1.01")

    assert_refusal(run_job, score_row, new_path)


@pytest.mark.xfail(strict=True, reason="only the gate sees its opens")
@pytest.mark.parametrize("run_job", ["poll"], indirect=True)
def test_file_of_a_subprocess_is_compared_in_poll_mode(run_job, weights_path):
    def score_row(row):
        return {"weight": float(subprocess.check_output(["cat", weights_path], text=True))}

    run_job(score_row, range(5))
    weights_path.write_text("1.01")

    assert_refusal(run_job, score_row, weights_path)
