"""A watching job goes on after a takeover, and after an outage of its store."""

import pytest

import headrace as hr
from headrace.storage.store import open_store
from tests.support.standby import add_standby
from tests.support.watching import build_pipeline, wait_for_message, wait_for_texts, wait_until


@pytest.mark.slow
def test_standby_takes_over_while_the_manifest_is_damaged(cluster, tmp_path):
    def write_manifest(**file_names):
        lines = [f"{input_id},{name}" for input_id, name in file_names.items()]
        (tmp_path / "partial").write_text("\n".join(["id,uri", *lines]))
        (tmp_path / "partial").replace(manifest_path)

    manifest_path, table = tmp_path / "manifest.csv", str(tmp_path / "watched")
    (tmp_path / "first").write_text("one two")
    (tmp_path / "second").write_text("three")
    write_manifest(a="first")
    active, _ = add_standby(cluster, tmp_path / "state")
    cluster.start_nodes()
    source = hr.read_manifest(manifest_path, id_column="id")
    job = cluster.client.submit(build_pipeline(source, table), watch_s=0.2)
    write_manifest(a="first", b="first")
    wait_for_texts(job, table, {"a": "one two", "b": "one two"})

    manifest_path.write_text("id,uri\na,first\na,second")
    active.kill_processes()
    wait_until(job, lambda: job.get_status().event_counts.get("coordinator_changed"))
    wait_for_message(job, "manifest.csv")
    write_manifest(c="second", b="second", a="first")

    wait_for_texts(job, table, {"a": "one two", "b": "three", "c": "three"})
    wait_until(job, lambda: job.get_status().committed_count == 4)
    assert job.cancel().state == "cancelled"


@pytest.mark.slow
def test_polls_outlast_an_outage_of_the_source(s3_cluster, s3_uri, store_proxy, tmp_path):
    inbox, table = open_store(f"{s3_uri}/inbox"), str(tmp_path / "watched")
    s3_cluster.add_worker()
    s3_cluster.start_nodes()
    pipeline = build_pipeline(hr.read_files(f"{s3_uri}/inbox"), table)
    job = s3_cluster.client.submit(pipeline, watch_s=0.2)
    inbox.put("a", b"one")
    wait_for_texts(job, table, {"a": "one"})

    store_proxy.is_down = True
    wait_until(job, lambda: store_proxy.fault_counts["dropped"] >= 10)
    inbox.put("a", b"two")
    inbox.put("b", b"three")
    store_proxy.is_down = False

    wait_for_texts(job, table, {"a": "two", "b": "three"})
    job.cancel()


@pytest.mark.slow
def test_found_inputs_run_after_a_takeover_although_they_have_left_the_source(cluster, tmp_path):
    def write_manifest(input_id):
        (tmp_path / "partial").write_text(f"id,uri\n{input_id},clip")
        (tmp_path / "partial").replace(manifest_path)

    manifest_path, table = tmp_path / "manifest.csv", str(tmp_path / "watched")
    write_manifest("a")  # Its input is held for as long as the object is invalid.
    (tmp_path / "clip").write_text("invalid")
    active, _ = add_standby(cluster, tmp_path / "state")
    cluster.start_nodes()
    source = hr.read_manifest(manifest_path, id_column="id")
    job = cluster.client.submit(build_pipeline(source, table), watch_s=0.2)
    for count, input_id in enumerate("bc", 1):
        wait_until(job, lambda count=count: job.get_status().input_count == count)
        write_manifest(input_id)

    active.kill_processes()
    wait_until(job, lambda: job.get_status().event_counts.get("coordinator_changed"))
    (tmp_path / "partial").write_text("one")
    (tmp_path / "partial").replace(tmp_path / "clip")

    wait_for_texts(job, table, dict.fromkeys("abc", "one"))
    job.cancel()
