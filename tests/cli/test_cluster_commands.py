import re
import subprocess
import sys
from pathlib import Path

import psutil
import pytest
from click.testing import CliRunner

import headrace as hr
from headrace.cli import main
from headrace.protocol.transport.security import Security
from headrace.units import GIB
from headrace.worker.runtime.options import WorkerOptions

HEAVY_MODULES = {"cryptography", "deltalake", "numpy", "obstore", "pyarrow", "rich"}


@pytest.fixture
def started_workers(monkeypatch):
    """Replace the worker server with a list of the options that it is started with."""
    options = []
    monkeypatch.setattr("headrace.worker.runtime.server.run_worker", options.append)
    monkeypatch.setenv("HEADRACE_TOKEN", "test-token")
    return options


def test_worker_flags_become_worker_options(started_workers, tmp_path):
    arguments = (
        "worker --coordinator 127.0.0.1:1 --memory 1GiB --cpus 3 --resource model=2 --resource "
        "gpu=1 --stages fetch,decode --listen :2 --memory-enforcement poll --no-tls "
        "--drain-timeout 120 --scratch-limit 2GiB --scratch"
    )
    CliRunner().invoke(main, [*arguments.split(), str(tmp_path)])

    expected_options = WorkerOptions(
        coordinator_address="127.0.0.1:1",
        security=Security("test-token", use_tls=False),
        memory_bytes=GIB,
        cpu_count=3,
        resources={"model": 2, "gpu": 1},
        stage_names=["fetch", "decode"],
        listen_address=":2",
        memory_enforcement="poll",
        scratch_directory=tmp_path,
        scratch_limit_bytes=2 * GIB,
        drain_timeout_s=120,
    )
    assert started_workers == [expected_options]


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ("--memory much", "invalid size 'much'"),
        ("--memory 16", "budget of 16 B is too small"),
        ("--resource model", "expected NAME=COUNT"),
        ("--resource model=1,model=2", "given twice"),
        ("--drain-timeout -1", "--drain-timeout must be"),
        ("--drain-timeout nan", "--drain-timeout must be"),
        ("--stages ,", "such as fetch,decode"),
    ],
)
def test_invalid_worker_flag_is_reported(arguments, expected_message, started_workers):
    result = CliRunner().invoke(main, f"worker {arguments}")

    assert result.exit_code != 0
    assert expected_message in result.output
    assert not started_workers


def test_missing_token_is_reported_in_one_line(started_workers):
    result = CliRunner().invoke(main, "worker", env={"HEADRACE_TOKEN": None})

    assert result.exit_code == 1
    assert re.fullmatch(r"Error: .*HEADRACE_TOKEN.*\n", result.output)


def test_cluster_command_serves_clients_until_sigterm(monkeypatch):
    monkeypatch.delenv("HEADRACE_TOKEN", raising=False)
    arguments = "-m headrace cluster --workers 2 --memory 1GiB --cpus 1 --listen 127.0.0.1:0"
    command = [sys.executable, *arguments.split()]
    with psutil.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            exports = next(line for line in process.stdout if "export" in line)
            address, token_path = re.search(r"ADDRESS=(\S+).*cat (.+)\)", exports).groups()
            assert Path(token_path).stat().st_mode & 0o777 == 0o600
            client = hr.Client(address, token=Path(token_path).read_text())
            workers = client.get_cluster_status().workers
            children = process.children()
        finally:
            process.terminate()
        assert process.wait(30) == 0

    assert [worker.spec.memory_bytes for worker in workers] == [GIB, GIB]
    assert not any(child.is_running() for child in children)
    assert not Path(token_path).exists()


@pytest.mark.parametrize(
    "code",
    ["import headrace.cli.cluster, headrace.worker.runtime.server", "from headrace import *"],
    ids=["supervisor", "client"],
)
def test_process_imports_no_heavy_library(code):
    command = [sys.executable, "-c", f"{code}\nimport sys\nprint(*sys.modules)"]
    assert not HEAVY_MODULES & set(subprocess.check_output(command, text=True).split())
