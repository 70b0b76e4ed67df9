"""The wall time of `import headrace`, of `pipeline.run()` and of each command, in new processes."""

import contextlib
import os
import secrets
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import headrace
from benchmarks.harness.network import find_free_address
from benchmarks.harness.trial import Result, Trial

_INPUT_COUNTS = (10, 100_000)
_EXIT_CODE_WITH_ERROR_ENTRIES = 3
# The input "0" fails.
_PIPELINE_SOURCE = """
import headrace as hr

inputs = hr.read_manifest("inputs.csv", id_column="id")
pipeline = inputs.map(lambda row: {"inverse": 1 / int(row["input_id"])}).write_delta("table")
if __name__ == "__main__":
    status = pipeline.run()
    assert status.committed_count == status.input_count
"""


def time_commands(trial: Trial) -> Iterator[Result]:
    os.environ.pop("HEADRACE_ADDRESS", None)
    os.environ["HEADRACE_TOKEN"] = secrets.token_hex(32)
    with _enter_project(trial.directory / "script", range(1, 11)):
        yield _time_python("import headrace", ["-c", "import headrace"])
        yield _time_python("import the whole API", ["-c", "from headrace import *"])
        yield _time_python("pipeline.run()/10", ["pipeline.py"])
        for command in ("--help", "dashboard-key", "demo"):
            yield _time_command(command)
    for input_count in _INPUT_COUNTS:
        with _enter_project(trial.directory / str(input_count), range(input_count)):
            for result in _time_local_commands():
                result.case += f"/{input_count}"
                yield result
    with _enter_project(trial.directory / "remote", range(1, 11)):
        yield from _time_cluster_commands()


def _time_local_commands() -> Iterator[Result]:
    for name in ("run", "retry-errors", "verify"):
        yield _time_command(f"{name} pipeline.py", _EXIT_CODE_WITH_ERROR_ENTRIES)
    yield _time_command("debug pipeline.py --input 9")
    for name in ("errors", "compact", "vacuum"):
        yield _time_command(f"{name} table")


def _time_cluster_commands() -> Iterator[Result]:
    """Time servers until they are ready, and the job commands on a job that waits for workers."""
    address = find_free_address()
    with _start_server(f"cluster --workers 2 --listen {address}", address, 2) as result:
        yield result
    os.environ["HEADRACE_ADDRESS"] = address = find_free_address()
    with _start_server(f"coordinator --listen {address}", address, 0) as result:
        yield result
        yield _time_python("run --detach", ["-m", "headrace", "run", "--detach", "pipeline.py"])
        job_id = headrace.Client().get_cluster_status().jobs[0].job_id
        for name in ("status", "logs", "cancel"):
            yield _time_command(f"{name} {job_id}")
        with _start_server("worker --memory 1GiB", address, 1) as result:
            yield result


def _enter_project(directory: Path, input_ids: range) -> contextlib.chdir:
    directory.mkdir()
    (directory / "pipeline.py").write_text(_PIPELINE_SOURCE)
    rows = "".join(f"{input_id},{input_id}.bin\n" for input_id in input_ids)
    (directory / "inputs.csv").write_text(f"id,uri\n{rows}")
    return contextlib.chdir(directory)


def _time_command(command: str, expected_code: int = 0) -> Result:
    return _time_python(command.split()[0], ["-m", "headrace", *command.split()], expected_code)


def _time_python(case: str, arguments: list[str], expected_code: int = 0) -> Result:
    start_time = time.monotonic()
    # With a pipe, `run` returns when the process exits instead of polling for it.
    process = subprocess.run([sys.executable, *arguments], stdout=subprocess.PIPE, timeout=120)
    wall_s = time.monotonic() - start_time
    return Result(case, {"wall_s": wall_s}, {"exit_code": int(process.returncode != expected_code)})


@contextlib.contextmanager
def _start_server(command: str, address: str, worker_count: int) -> Iterator[Result]:
    start_time = time.monotonic()
    with subprocess.Popen([sys.executable, "-m", "headrace", *command.split()]) as process:
        try:
            headrace.Client(address).wait_for_workers(worker_count, timeout_s=60)
            yield Result(command.split()[0], {"wall_s": time.monotonic() - start_time})
        finally:
            process.send_signal(signal.SIGTERM)
