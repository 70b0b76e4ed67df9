"""`--memory-enforcement` may differ between jobs and workers, although "poll" sees fewer files."""

import os
import subprocess
from contextlib import ExitStack

import pytest

import headrace as hr
from tests.support.commands import HEADRACE_COMMAND, build_environment

pytestmark = pytest.mark.slow

MODE_CHANGES = [("gate", "poll"), ("poll", "gate"), ("gate", "mixed"), ("mixed", "gate")]


@pytest.fixture(scope="module")
def clients():
    with ExitStack() as cleanup:
        clusters = {
            name: cleanup.enter_context(
                hr.LocalCluster(memory="768MiB", cpus=1, memory_enforcement=mode)
            )
            for name, mode in (("gate", "gate"), ("poll", "poll"), ("mixed", "gate"))
        }
        command = [*HEADRACE_COMMAND, "worker", f"--coordinator={clusters['mixed'].address}"]
        command += ["--cpus=1", "--memory=768MiB", "--memory-enforcement=poll"]
        environment = build_environment(HEADRACE_TOKEN=clusters["mixed"].token)
        worker = subprocess.Popen([*command, f"--parent-pid={os.getpid()}"], env=environment)
        cleanup.callback(cleanup.enter_context(worker).terminate)
        clusters["mixed"].client.wait_for_workers(2)
        yield {name: cluster.client for name, cluster in clusters.items()}


@pytest.fixture
def run_job(clients, tmp_path):
    """The rows do not show the files, so that replay finds no difference."""

    class Model:
        def __init__(self):
            subprocess.run(["cat", tmp_path / "native"], check=True, capture_output=True)
            for path in tmp_path.glob("python*"):
                path.read_text()

        def __call__(self, row):
            return row

    def run_job(mode, input_count):
        pipeline = hr.from_items(range(input_count)).map(Model).write_delta(tmp_path / "table")
        return clients[mode].submit(pipeline).wait(60)

    for name in ("native", "python"):
        (tmp_path / name).write_text(name)
    return run_job


@pytest.mark.parametrize("has_python_file", [False, True])
@pytest.mark.parametrize("modes", MODE_CHANGES, ids="-".join)
def test_unchanged_pipeline_passes(run_job, tmp_path, modes, has_python_file):
    if not has_python_file:
        (tmp_path / "python").unlink()

    for job_count, mode in enumerate(modes, start=1):
        status = run_job(mode, 20 * job_count)

        assert status.committed_count == 20
        assert "worker_excluded" not in status.event_counts


@pytest.mark.parametrize("change", ["edited", "added", "removed"])
@pytest.mark.parametrize("modes", MODE_CHANGES, ids="-".join)
def test_change_of_a_file_that_python_opens_is_refused(run_job, tmp_path, modes, change):
    run_job(modes[0], 2)
    if change == "removed":
        (tmp_path / "python").unlink()
    else:
        (tmp_path / ("python" if change == "edited" else "python-adapter")).write_text("new")

    with pytest.raises(hr.JobFailedError, match=r"another pipeline.*/python"):
        run_job(modes[1], 3)


@pytest.mark.parametrize("modes", [("gate", "poll"), ("poll", "gate")], ids="-".join)
def test_job_without_the_gate_does_not_erase_the_record_of_native_files(run_job, tmp_path, modes):
    for input_count, mode in enumerate(modes, start=1):
        run_job(mode, input_count)
    (tmp_path / "native").write_text("new")

    with pytest.raises(hr.JobFailedError, match=r"another pipeline.*/native"):
        run_job("gate", 3)


def test_change_of_a_native_file_is_refused_in_a_mixed_cluster(run_job, tmp_path):
    run_job("gate", 2)
    (tmp_path / "native").write_text("new")

    with pytest.raises(hr.JobFailedError, match=r"another pipeline.*/native"):
        run_job("mixed", 3)
