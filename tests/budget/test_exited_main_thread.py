"""A subprocess is charged for as long as any of its threads runs."""

import subprocess
import sys

import pytest

import headrace as hr
from tests.support.measured_cluster import read_errors

PROGRAM = """
import ctypes, mmap, os, threading, time

def allocate_frames():
    time.sleep(0.3)
    frames = [{allocation} for _ in range(24)]
    os._exit(0)

threading.Thread(target=allocate_frames).start()
ctypes.CDLL(None).pthread_exit(None)
"""


@pytest.mark.parametrize(
    "allocation",
    ["bytearray(50 << 20)", "(mmap.mmap(-1, 50 << 20), time.sleep(0.2))"],
    ids=["heap", "shared"],
)
def test_subprocess_whose_main_thread_has_exited_is_charged(run_job, table_path, allocation):
    command = [sys.executable, "-c", PROGRAM.format(allocation=allocation)]

    def run_program(row):
        if row["input_id"] == "large":
            subprocess.run(command, check=True)
        return {"value": 1}

    run_job(hr.from_items([{"input_id": "small"}, {"input_id": "large"}]).map(run_program))

    errors = read_errors(table_path)
    assert {key: entry.error_type for key, entry in errors.items()} == {
        "large": "MemoryBudgetExceeded"
    }
