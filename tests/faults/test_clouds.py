"""Jobs on Google Cloud Storage and Azure, and on a Delta table as the manifest, under faults."""

from contextlib import closing
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.csv
import pytest
from deltalake import write_deltalake

import headrace as hr
from headrace.storage.store import get_delta_location, open_store
from tests.support.fault_proxy import FaultProxy


def read_manifest_from_delta_table(table_uri, monkeypatch):
    """Make a cluster's job read its rows from a new table. Return a function to overwrite it."""
    url, options = get_delta_location(table_uri)

    def write_rows(rows):
        write_deltalake(url, rows, mode="overwrite", storage_options=options)

    def read_manifest(path, id_column):
        write_rows(pyarrow.csv.read_csv(path))
        return hr.read_delta(table_uri, id_column)

    monkeypatch.setattr(hr, "read_manifest", read_manifest)
    return write_rows


def test_restarted_coordinator_reads_the_pinned_snapshot(cluster, tmp_path, monkeypatch):
    write_rows = read_manifest_from_delta_table(str(tmp_path / "clips"), monkeypatch)
    cluster.add_workers(2)
    cluster.start_job()

    write_rows(pa.table({"id": [10**6], "uri": ["missing"]}))
    cluster.coordinator.kill_processes()
    cluster.coordinator.start_process()

    cluster.finish_job()


@pytest.mark.slow
@pytest.mark.parametrize("scheme", ["gs", "az"])
def test_job_survives_store_faults_and_crashes(
    scheme, connect_emulator, create_cluster, monkeypatch
):
    """The manifest, the inputs, the table and `--state` are all in the bucket."""
    emulator = connect_emulator(scheme)
    bucket_uri = emulator.create_bucket()
    cluster = create_cluster(input_count=600, s3_uri=bucket_uri)
    read_manifest_from_delta_table(f"{bucket_uri}/clips", monkeypatch)
    cluster.corrupt_inputs(20)
    workers = cluster.add_workers(2)
    cluster.coordinator.command.append(f"--state={bucket_uri}/state")
    written_paths = set()

    def lose_first_reply(method, path, phase):
        if (method, phase) != ("PUT", "after") or path in written_paths:
            return False
        written_paths.add(path)
        return True

    with closing(FaultProxy(emulator.endpoint)) as proxy:
        for node in cluster.nodes:
            node.environment |= emulator.build_environment(proxy.endpoint)
        cluster.start_job()
        proxy.is_throttling = True
        cluster.wait_until(lambda: proxy.fault_counts["throttled"] >= 20)
        proxy.is_throttling, proxy.is_down = False, True
        cluster.wait_until(lambda: proxy.fault_counts["dropped"] >= 20)
        proxy.is_down, proxy.on_forward = False, lose_first_reply
        cluster.wait_for_progress()
        for node in (workers[0], cluster.coordinator):
            node.kill_processes()
            node.start_process()
        cluster.finish_job()

    assert any("_delta_log" in unquote(path) for path in written_paths)
    assert list(open_store(f"{bucket_uri}/state").list_objects())
