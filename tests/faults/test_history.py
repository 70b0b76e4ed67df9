"""What an operator sees of real faults: in the status, the logs and a real Prometheus."""

import json
import shutil
import subprocess
import time
import urllib.parse
import urllib.request
from contextlib import suppress

import deltalake
import pytest

import headrace as hr
from benchmarks.harness.network import find_free_address
from headrace.dashboard.server import derive_dashboard_key


def wait_for_message(cluster, text):
    cluster.wait_until(lambda: text in cluster.job.get_status().message)


@pytest.mark.slow
def test_store_outage_and_lost_worker_are_reported_and_survive_a_restart(s3_cluster, store_proxy):
    cluster = s3_cluster
    _, killed_worker = cluster.add_workers(2)
    cluster.start_job()

    store_proxy.is_throttling = True
    wait_for_message(cluster, "the store is unavailable")
    store_proxy.is_throttling = False
    cluster.wait_until(lambda: not cluster.job.get_status().ongoing_incidents)
    killed_worker.kill_processes()
    cluster.finish_job()
    cluster.wait_until(lambda: not list(cluster.coordinator.directory.rglob("*.history.*")))
    logs = [record.text for record in cluster.job.get_logs()], cluster.coordinator.read_log()
    cluster.coordinator.kill_processes()
    cluster.coordinator.start_process()

    for text in ("the store is unavailable", "lost the connection to the worker"):
        assert text in "".join(logs[0]) and text in logs[1]
    history = cluster.job.get_history()
    assert (history.event_counts["store_outage"], history.event_counts["worker_lost"]) == (1, 1)
    assert sorted(record.state for record in history.workers) == ["finished", "lost"]
    assert all(0 < record.peak_bytes <= record.memory_bytes for record in history.workers)


@pytest.mark.slow
def test_partition_that_idles_all_models_is_reported(create_cluster):
    cluster = create_cluster(is_proxied=True)
    decoder, model = cluster.add_worker("fetch,decode"), cluster.add_worker("embed,write")
    cluster.start_job()

    model.write_file("embed_blocked", "")  # The inputs of its batch are lost with the link.
    cluster.wait_until((model.directory / "embed_waiting").exists)
    cluster.block_traffic(model, decoder)
    wait_for_message(cluster, "the network is partitioned")
    # A link survives a short partition, so this one lasts until the link is closed.
    cluster.wait_until(lambda: cluster.job.get_status().repeated_count)
    (model.directory / "embed_blocked").unlink()
    cluster.heal_partitions()

    status = cluster.finish_job()
    decoded = [index for call in cluster.read_calls("decode") for index in call.input_indexes]
    assert status.repeated_count == len(decoded) - len(set(decoded)) > 0
    assert status.event_counts["partition"] == 1


@pytest.mark.slow
def test_inputs_that_sigterm_cuts_short_are_counted(cluster):
    leaving_worker = cluster.add_worker()
    cluster.start_job()
    leaving_worker.write_file("embed_blocked", "")
    cluster.wait_until((leaving_worker.directory / "embed_waiting").exists)

    leaving_worker.process.terminate()
    assert leaving_worker.wait_for_exit() == 0
    rows = deltalake.DeltaTable(cluster.table_uri).to_pyarrow_dataset().to_table()
    committed_indexes = set(map(int, rows["input_id"].to_pylist()))
    (new_worker := cluster.add_worker()).start_process()

    status = cluster.finish_job()
    decoded = [index for call in cluster.read_calls("decode") for index in call.input_indexes]
    new_calls = cluster.read_calls("decode", [new_worker])
    checked_count = sum(call.input_indexes[0] in committed_indexes for call in new_calls)
    assert status.repeated_count == len(decoded) - len(set(decoded)) - checked_count > 0
    assert checked_count <= 4


@pytest.mark.slow
def test_worker_that_is_killed_while_it_drains_is_lost(cluster):
    worker = cluster.add_worker()
    cluster.start_job()
    worker.write_file("embed_blocked", "")
    cluster.wait_until((worker.directory / "embed_waiting").exists)
    worker.process.terminate()
    cluster.wait_until(lambda: cluster.get_worker_status(worker).is_draining)

    worker.kill_processes()
    cluster.wait_for_worker_count(0)

    assert [record.state for record in cluster.job.get_history().workers] == ["lost"]


@pytest.mark.slow
def test_long_input_that_is_pooled_into_one_row_is_no_hang(cluster):
    def generate_frames(row):
        for index in range(row["frame_count"]):
            time.sleep(0.01)
            yield {"index": index}

    cluster.add_worker()
    cluster.start_nodes()
    items = [{"input_id": str(i), "frame_count": 1600 if i == 99 else 3} for i in range(100)]
    frames = hr.from_items(items).flat_map(generate_frames)
    pipeline = frames.flat_map_groups(lambda rows: [{"row_count": sum(1 for _ in rows)}])

    status = cluster.client.submit(pipeline.write_delta(cluster.directory / "pooled")).wait(90)

    assert "stage_unresponsive" not in status.event_counts


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("prometheus"), reason="prometheus is not on PATH")
def test_prometheus_scrapes_progress_and_events(cluster, tmp_path):
    dashboard_address, prometheus_address = find_free_address(), find_free_address()
    cluster.coordinator.command.append(f"--dashboard={dashboard_address}")
    scrape = {
        "job_name": "headrace",
        "scrape_interval": "1s",
        "authorization": {"credentials": derive_dashboard_key(cluster.token)},
        "static_configs": [{"targets": [dashboard_address]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps({"scrape_configs": [scrape]}))

    def has_result(query):
        url = f"http://{prometheus_address}/api/v1/query?query={urllib.parse.quote(query)}"
        with suppress(OSError), urllib.request.urlopen(url) as response:
            return json.load(response)["data"]["result"]
        return None

    _, killed_worker = cluster.add_workers(2)
    cluster.start_job()
    command = ["prometheus", f"--web.listen-address={prometheus_address}", "--log.level=error"]
    with subprocess.Popen(command, cwd=tmp_path) as prometheus:
        try:
            cluster.wait_until(lambda: has_result("headrace_job_workers == 2"))
            killed_worker.kill_processes()
            for query in (
                'increase(headrace_job_events_total{kind="worker_lost"}[1m]) > 0',
                "rate(headrace_stage_busy_seconds_total[1m])"
                " / rate(headrace_stage_executor_seconds_total[1m]) > 0.5",
                "rate(headrace_job_committed_inputs_total[1m]) > 0",
            ):
                cluster.wait_until(lambda query=query: has_result(query))
        finally:
            prometheus.kill()
    cluster.finish_job()
