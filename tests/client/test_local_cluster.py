import contextlib
import os
import signal
import socket
import subprocess
import sys
import time

import psutil
import pytest
from deltalake import DeltaTable

import headrace as hr
from headrace.client.local import compute_required_resources
from headrace.protocol.messages.job import StageSpec

BLOCKED_SCRIPT = """
import pathlib, signal, time
import headrace as hr

signal.signal(signal.SIGINT, signal.default_int_handler)  # Background jobs inherit SIG_IGN.
marker = pathlib.Path("started").resolve()
pipeline = hr.from_items([1]).map(lambda row: marker.touch() or time.sleep(100))
pipeline.write_delta("table").run(memory="768MiB", cpus=1, scratch="scratch")
"""


def wait_until(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def read_column(table_path, name):
    return sorted(DeltaTable(table_path).to_pyarrow_dataset().to_table()[name].to_pylist())


def test_run_offers_the_required_resources_and_shows_stage_output(tmp_path, capsys):
    def double(batch):
        print("doubling")
        return {"value": 2 * batch["item"]}

    previous_children = psutil.Process().children()
    pipeline = hr.from_items(range(10)).map_batches(double, resources={"model": 2})

    status = pipeline.write_delta(tmp_path).run(memory="768MiB", cpus=2)

    assert (status.state, status.committed_count) == ("succeeded", 10)
    assert read_column(tmp_path, "value") == list(range(0, 20, 2))
    assert set(psutil.Process().children()) <= set(previous_children)
    assert "doubling" in capsys.readouterr().err


def test_idle_worker_reports_its_memory():
    with hr.LocalCluster(1, memory="768MiB", cpus=1) as cluster:
        wait_until(lambda: cluster.client.get_cluster_status().workers[0].used_bytes > 10 << 20)


def test_local_module_reaches_the_workers_of_a_running_cluster_over_tls(tmp_path, monkeypatch):
    monkeypatch.setenv("HEADRACE_FORCE_TLS", "1")
    (tmp_path / "shipped_module.py").write_text("OFFSET = 100")

    def add_offset(row):
        import shipped_module

        return {"value": row["item"] + shipped_module.OFFSET}

    with hr.LocalCluster(2, memory="768MiB", cpus=1) as cluster:
        monkeypatch.syspath_prepend(tmp_path)
        pipeline = hr.from_items(range(3)).map(add_offset).write_delta(tmp_path / "table")
        cluster.client.submit(pipeline).wait(60)

    assert read_column(tmp_path / "table", "value") == [100, 101, 102]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_process_or_scratch_file_outlives_the_script(signal_number, tmp_path):
    (tmp_path / "job.py").write_text(BLOCKED_SCRIPT)
    script = psutil.Popen([sys.executable, "job.py"], cwd=tmp_path)
    try:
        wait_until((tmp_path / "started").exists)
        descendants = script.children(recursive=True)
        script.send_signal(signal_number)
        script.wait(30)
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            script.kill()

    assert len(descendants) >= 4
    wait_until(lambda: not any(map(is_running, descendants)))
    assert not [path for path in (tmp_path / "scratch").rglob("*") if path.is_file()]


def test_worker_that_fails_at_start_reports_its_message():
    previous_children = psutil.Process().children()
    with pytest.raises(hr.ConfigurationError, match=r"budget of 10\.0 MiB is too small"):
        hr.LocalCluster(memory="10MiB")
    assert set(psutil.Process().children()) <= set(previous_children)


def test_loss_of_the_only_worker_ends_a_wait():
    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        os.kill(cluster.process_ids[1], signal.SIGKILL)
        with pytest.raises(hr.JobFailedError, match="worker exited with signal 9"):
            cluster.client.wait_for_workers(2, timeout_s=30)


def test_address_in_use_is_refused():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        pytest.raises(hr.ConfigurationError, match="already in use"),
    ):
        hr.LocalCluster(listen=f"127.0.0.1:{listener.getsockname()[1]}")


def test_required_resources_cover_one_executor_of_every_stage():
    stages = [
        StageSpec(name="detect", kind="map", resources={"gpu": 1}),
        StageSpec(name="embed", kind="map", resources={"gpu": 2, "model": 1}),
    ]

    assert compute_required_resources(stages, {"model": 4}) == {"gpu": 3, "model": 4}
    with pytest.raises(hr.ConfigurationError, match="the stages need 3"):
        compute_required_resources(stages, {"gpu": 2})


FORKING_SCRIPT = """
import os
import headrace as hr

with hr.LocalCluster(memory="768MiB", cpus=1, scratch="scratch") as cluster:
    if (pid := os.fork()) == 0:
        try:
            cluster.check_health()
        except hr.HeadraceError:
            os._exit(1)
        os._exit(0)
    assert os.waitpid(pid, 0)[1] == 0
"""


def test_forked_process_does_not_report_the_cluster_as_dead(tmp_path):
    subprocess.run([sys.executable, "-c", FORKING_SCRIPT], cwd=tmp_path, check=True, timeout=120)
