"""The counts of a watching job add up to its `input_count`."""

import pytest

import headrace as hr
from tests.support.standby import add_standby
from tests.support.watching import build_pipeline, wait_for_texts, wait_until

pytestmark = pytest.mark.slow


def write_manifest(directory, file_name):
    (directory / "partial").write_text(f"id,uri\na,{file_name}\n")
    (directory / "partial").replace(directory / "manifest.csv")


def submit_job(cluster, directory, table_uris):
    for name in ("first", "second"):
        (directory / name).write_text(name)
    cluster.start_nodes()
    source = hr.read_manifest(directory / "manifest.csv", id_column="id")
    pipeline = hr.combine(*(build_pipeline(source, uri) for uri in table_uris))
    return cluster.client.submit(pipeline, watch_s=0.2)


def check_counts(job):
    wait_until(job, lambda: (s := job.get_status()).input_count and not s.remaining_count)
    status = job.get_status()
    job.cancel()
    for table in status.tables.values():
        total = table.committed_count + table.error_count + table.skipped_count
        assert total == status.input_count, table


def test_superseded_version_counts_in_each_table(cluster, tmp_path):
    table_uris = [str(tmp_path / name) for name in ("left", "right")]
    write_manifest(tmp_path, "missing")
    cluster.add_workers(1)
    job = submit_job(cluster, tmp_path, table_uris)
    wait_until(job, lambda: job.get_status().remaining_count)

    write_manifest(tmp_path, "first")
    for uri in table_uris:
        wait_for_texts(job, uri, {"a": "first"})

    check_counts(job)


def test_replaced_version_counts_as_an_input_after_a_takeover(cluster, tmp_path):
    table_uri = str(tmp_path / "watched")
    write_manifest(tmp_path, "first")
    active, _ = add_standby(cluster, tmp_path / "state")
    job = submit_job(cluster, tmp_path, [table_uri])
    wait_for_texts(job, table_uri, {"a": "first"})
    write_manifest(tmp_path, "second")
    wait_for_texts(job, table_uri, {"a": "second"})

    active.kill_processes()
    wait_until(job, lambda: job.get_status().event_counts.get("coordinator_changed"))
    wait_until(job, lambda: job.get_status().state == "running")

    check_counts(job)
