"""What a stage's subprocesses and libraries get from its executor."""

import os
import re
import subprocess
from pathlib import Path

import pytest

import headrace as hr


@pytest.mark.slow
@pytest.mark.parametrize("capture_output", [False, True])
def test_error_entry_has_the_stderr_of_a_failed_subprocess(run_pipeline, capture_output):
    def transcode(row):
        command = f"echo diagnostic $((40 + {row['item']})) >&2; test {row['item']} != 2"
        subprocess.run(command, shell=True, check=True, capture_output=capture_output)
        return row

    _, errors = run_pipeline(hr.from_items(range(4)).map(transcode))

    assert errors.keys() == {"2"}
    assert "diagnostic 42" in errors["2"]["traceback"]


@pytest.mark.slow
@pytest.mark.parametrize("capture_output", [False, True])
def test_error_entry_has_stderr_if_the_stage_checks_the_exit_code(run_pipeline, capture_output):
    def transcode(row):
        if row["item"] == 3:
            raise ValueError("no subprocess has run for this input")
        command = f"echo diagnostic $((40 + {row['item']})) >&2; exit {row['item']}"
        if subprocess.run(command, shell=True, capture_output=capture_output).returncode != 2:
            raise ValueError("unexpected exit code")
        return row

    _, errors = run_pipeline(hr.from_items(range(4)).map(transcode))

    diagnostics = {key: re.findall(r"diagnostic \d+", errors[key]["traceback"]) for key in errors}
    assert diagnostics == {"0": [], "1": ["diagnostic 41"], "3": []}


@pytest.mark.slow
def test_error_entry_has_stderr_after_a_cleanup_or_without_a_wait(run_pipeline):
    def transcode(row):
        command = ["sh", "-c", "echo diagnostic $((40 + 2)) >&2; exit 1"]
        if row["item"] == 1:
            subprocess.run(command)
            subprocess.run(["true"])
            raise ValueError("no output")
        if row["item"] == 2:
            process = subprocess.Popen(command)
            while process.poll() is None:
                pass
            raise ValueError("no output")
        return row

    _, errors = run_pipeline(hr.from_items(range(3)).map(transcode))

    assert {key for key in errors if "diagnostic 42" in errors[key]["traceback"]} == {"1", "2"}


def test_each_thread_pool_gets_the_thread_count_of_its_executor(run_pipeline):
    names = ["OMP_NUM_THREADS", "ORT_INTRA_OP_NUM_THREADS", "OPENCV_FOR_THREADS_NUM"]
    names += ["RAYON_NUM_THREADS", "NUMBA_NUM_THREADS"]

    class Model:
        def __init__(self):
            import polars

            self.counts = [polars.thread_pool_size(), *(int(os.environ[name]) for name in names)]

        def __call__(self, row):
            return {"counts": self.counts}

    rows, _ = run_pipeline(hr.from_items([0]).map(Model))

    assert rows == {"0": [{"counts": [1] * 6}]}


def test_executor_process_is_named_after_its_stage(run_pipeline):
    def resize(_):
        return {"name": Path("/proc/self/comm").read_text().strip()}

    rows, _ = run_pipeline(hr.from_items([0]).map(resize))

    assert rows == {"0": [{"name": "hr:resize"}]}


@pytest.mark.slow
def test_error_entry_has_stderr_that_was_redirected_to_stdout(run_pipeline):
    def transcode(row):
        command = f"echo diagnostic $((40 + 2)) >&2; exit {int(row['item'] == 1)}"
        subprocess.check_output(["sh", "-c", command], stderr=subprocess.STDOUT)
        return row

    _, errors = run_pipeline(hr.from_items(range(3)).map(transcode))

    assert "diagnostic 42" in errors["1"]["traceback"]
