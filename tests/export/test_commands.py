"""`headrace export`, on this machine and on a cluster, to a directory and to S3."""

import subprocess
import time

import lance
import pytest
from pyiceberg.table import StaticTable

import headrace as hr
from headrace.storage.store import get_delta_location, open_store
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from tests.support.commands import HEADRACE_COMMAND, run_headrace
from tests.support.exports import FORMATS, read_export, read_table, sort_rows
from tests.support.node_processes import wait_until
from tests.support.table_runs import TWO_ROWS, run_job

pytestmark = pytest.mark.slow


def read_bucket(uri, format_name, directory):
    if format_name == "lance":
        url, options = get_delta_location(uri)
        return sort_rows(lance.dataset(url, storage_options=options).to_table().to_pylist())
    if format_name == "iceberg":
        options = get_delta_location(uri)[1]
        properties = {"s3.endpoint": options["aws_endpoint"], "s3.region": options["aws_region"]}
        properties["s3.access-key-id"] = options["aws_access_key_id"]
        properties["s3.secret-access-key"] = options["aws_secret_access_key"]
        return sort_rows(StaticTable.from_metadata(uri, properties).scan().to_arrow().to_pylist())
    directory.mkdir()
    for name in (store := open_store(uri)).list_names(""):
        (directory / name).write_bytes(store.read(name))
    return read_export(directory, format_name)


@pytest.mark.parametrize("format_name", FORMATS)
def test_command_exports_on_a_cluster(cluster, tmp_path, format_name):
    run_job(table := tmp_path / "table", dict.fromkeys("abcdefg", TWO_ROWS))
    arguments = ["export", "table", "target", "--format", format_name, "--address", cluster.address]

    result = run_headrace(tmp_path, *arguments, HEADRACE_TOKEN=cluster.token)

    assert "14 rows in 3 files, of which 3 are new" in result.stdout
    assert read_export(tmp_path / "target", format_name) == read_table(table)
    assert cluster.client.get_cluster_status().jobs[-1].committed_count == 3
    assert list((tmp_path / "target/_headrace/export/jobs").iterdir()) == []


def test_corrupt_file_fails_an_export_on_a_cluster_and_is_named(cluster, tmp_path):
    run_job(table := tmp_path / "table", dict.fromkeys("abcdefg", TWO_ROWS))
    (path := min(table.glob("_data/*/*.parquet"))).write_bytes(b"corrupt")

    with pytest.raises(hr.HeadraceError, match=path.name):
        hr.export_table(table, tmp_path / "target", "parquet", client=cluster.client)


def test_target_that_the_cluster_does_not_share_is_refused(tmp_path, monkeypatch):
    run_job(table := tmp_path / "table", {"a": TWO_ROWS})
    (directory := tmp_path / "client").mkdir()
    (tmp_path / "cluster").mkdir()
    # The path leads to the working directory of each process.
    monkeypatch.chdir(tmp_path / "cluster")
    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        monkeypatch.chdir(directory)

        with pytest.raises(hr.HeadraceError, match="is another directory on the cluster"):
            hr.export_table(table, "/proc/self/cwd/target", "parquet", client=cluster.client)


def test_cluster_export_continues_after_a_vacuum_of_its_files(cluster, tmp_path):
    run_job(table := tmp_path / "table", dict.fromkeys("abcdefg", TWO_ROWS))

    def replace_files(copied_count, total_count):
        if (copied_count, total_count) == (0, 3):
            compact_table(str(table))
            vacuum_table(str(table), retention_hours=0)

    result = hr.export_table(
        table, tmp_path / "target", "lance", client=cluster.client, on_progress=replace_files
    )

    assert result.file_count == 1
    assert read_export(tmp_path / "target", "lance") == read_table(table)


def test_cluster_export_cancels_its_job_once_another_export_has_finished(tmp_path):
    run_job(table := tmp_path / "table", dict.fromkeys("abcdefg", TWO_ROWS))
    target = tmp_path / "target"

    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        rows = hr.from_items([0]).map(lambda row: time.sleep(600))
        blocking_job = cluster.client.submit(rows.write_delta(tmp_path / "other"), priority=1)

        def run_rival(copied_count, total_count):
            if len(cluster.client.get_cluster_status().jobs) == 2:
                hr.export_table(table, target, "iceberg")

        hr.export_table(table, target, "iceberg", client=cluster.client, on_progress=run_rival)
        blocking_job.cancel()
        job_id = cluster.client.get_cluster_status().jobs[-1].job_id

        wait_until(lambda: cluster.client.get_job(job_id).get_status().state == "cancelled")
    assert read_export(target, "iceberg") == read_table(table)


def test_command_reports_a_refusal_without_a_traceback(tmp_path):
    run_job(tmp_path / "table", {"a": TWO_ROWS})

    result = run_headrace(tmp_path, "export", "table", ".", "--format=parquet", expected_code=1)

    assert result.stderr.startswith("Error: another program has written")


@pytest.mark.parametrize("format_name", FORMATS)
def test_commands_succeed_together_after_one_was_killed(tmp_path, format_name):
    run_job(table := tmp_path / "table", dict.fromkeys(map(str, range(90)), TWO_ROWS))
    command = [*HEADRACE_COMMAND, "export", table, tmp_path / "target", "--format", format_name]
    with subprocess.Popen(command) as process:
        while process.poll() is None and not any(tmp_path.glob("target/*/export/receipts/*")):
            time.sleep(0.001)
        process.kill()

    processes = [subprocess.Popen(command) for _ in range(3)]

    assert [process.wait() for process in processes] == [0, 0, 0]
    assert read_export(tmp_path / "target", format_name) == read_table(table)


@pytest.mark.parametrize("format_name", FORMATS)
def test_export_follows_a_table_in_s3(s3_uri, tmp_path, format_name):
    table_uri, target_uri = f"{s3_uri}/table", f"{s3_uri}/exports/week 1"
    with hr.LocalCluster(memory="768MiB", cpus=2) as cluster:
        for index, client in enumerate([None, cluster.client, None]):
            items = [{"input_id": f"clip-{item}", "value": item} for item in range(3 * index + 3)]
            cluster.client.submit(hr.from_items(items).write_delta(table_uri)).wait()
            if index == 2:
                hr.delete_inputs(table_uri, ["clip-1"])

            hr.export_table(table_uri, target_uri, format_name, client=client)

            rows = read_bucket(target_uri, format_name, tmp_path / str(index))
            assert rows == read_table(table_uri)
    store = open_store(target_uri)
    assert not any(b"clip-1" in store.read(info.path) for info in store.list_objects())
