"""The workers of a job must have the same installed data and preloaded libraries."""

import os
import re
import shutil
import time
from pathlib import Path

import numpy as np
import pytest

import headrace as hr
from tests.end_to_end.test_lazy_models import read_column
from tests.support.node_processes import TIMEOUT_S, NodeProcesses

pytestmark = pytest.mark.slow

PACKAGE_SOURCE = """
from pathlib import Path
def read_gain():
    return float(Path(__file__).with_name("gain.json").read_text())
"""


def write_file(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def read_package_gain():
    import calibration

    return calibration.read_gain()


def read_hidden_gain():
    path = Path.home() / ".gain"
    return float(np.loadtxt(path)) if path.exists() else 1.01


def read_configured_gain():
    with open(os.path.expanduser("~/.config/studio/gain")) as file:
        return float(file.read())


def install_files(home, gain, version="1.0"):
    packages = home / "site-packages"
    write_file(packages / "calibration/__init__.py", PACKAGE_SOURCE)
    write_file(packages / f"calibration-{version}.dist-info/RECORD", "calibration/__init__.py,,\n")
    for path in (packages / "calibration/gain.json", home / ".gain", home / ".config/studio/gain"):
        write_file(path, gain)


def start_cluster(nodes, homes):
    nodes.start_coordinator()
    for home in homes:
        paths = [str(home / "site-packages"), *filter(None, [os.environ.get("PYTHONPATH")])]
        nodes.start_worker(HOME=str(home), PYTHONPATH=os.pathsep.join(paths))
    nodes.client.wait_for_workers(len(homes), TIMEOUT_S)


def run_job(nodes, table_path, read_value, count=60):
    class Model:
        def __init__(self):
            self.value = read_value()

        def __call__(self, row):
            time.sleep(0.05)  # Each worker gets inputs.
            return {"value": self.value}

    rows = hr.from_items(range(count)).map(Model)
    return nodes.client.submit(rows.write_delta(table_path)).wait(TIMEOUT_S)


@pytest.mark.parametrize(
    ("read_gain", "is_missing"),
    [
        (read_package_gain, False),
        (read_hidden_gain, False),
        (read_hidden_gain, True),
        (read_configured_gain, False),
    ],
)
def test_workers_with_other_exempt_data_mix_no_rows(tmp_path, read_gain, is_missing):
    homes = [tmp_path / "first", tmp_path / "second"]
    for home, gain in zip(homes, ("1.0", "1.01"), strict=True):
        install_files(home, gain)
    if is_missing:
        (homes[1] / ".gain").unlink()

    with NodeProcesses(tmp_path) as nodes:
        start_cluster(nodes, homes)
        try:
            run_job(nodes, tmp_path / "table", read_gain, 200)
        except hr.JobFailedError as error:
            assert re.search(r"differ in the file \S+gain.*no group", str(error))
        else:  # One worker has abstained.
            assert len(set(read_column(tmp_path / "table", "value"))) == 1


def test_exempt_data_may_differ_between_builds_and_between_jobs(tmp_path):
    homes = {tmp_path / "first": "1.0+cpu", tmp_path / "second": "1.0+cu126"}

    with NodeProcesses(tmp_path) as nodes:
        for count in (30, 60):
            for index, (home, version) in enumerate(homes.items()):
                install_files(home, f"1.00{count}{index}", version)
            if count == 30:
                start_cluster(nodes, homes)
            status = run_job(nodes, tmp_path / "table", read_package_gain, count)

            assert (status.committed_count, status.event_counts.get("worker_excluded")) == (
                30,
                None,
            )


def install_numpy(home, version):
    """Install links to this process's numpy, with another `version`."""
    source, target = Path(np.__file__).parents[1], home / "site-packages"
    shutil.rmtree(target, ignore_errors=True)
    ignore = shutil.ignore_patterns("__pycache__", "tests")
    for path in filter(Path.exists, (source / "numpy", source / "numpy.libs")):
        shutil.copytree(path, target / path.name, ignore=ignore, copy_function=os.symlink)
    text = (version_path := target / "numpy/version.py").read_text()
    version_path.unlink()
    version_path.write_text(text.replace(np.__version__, version))
    write_file(target / f"numpy-{version}.dist-info/RECORD", "numpy/__init__.py,,\n")


def test_job_runs_the_numpy_that_was_installed_under_a_running_worker(tmp_path):
    install_numpy(home := tmp_path / "home", "2.90.0")

    with NodeProcesses(tmp_path) as nodes:
        start_cluster(nodes, [home])
        run_job(nodes, tmp_path / "old", lambda: np.__version__, 1)
        install_numpy(home, "2.91.0")
        run_job(nodes, tmp_path / "new", lambda: np.__version__, 1)

    assert read_column(tmp_path / "new", "value") == ["2.91.0"]
