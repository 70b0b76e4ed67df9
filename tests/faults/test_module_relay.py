"""Local modules reach workers that get them from other workers."""

import importlib
import secrets

import pytest

import headrace as hr
from headrace.protocol.transport.module_relay import FAN_OUT, MIN_RELAYED_BYTES


@pytest.mark.slow
@pytest.mark.parametrize("is_source_paused", [False, True])
def test_every_worker_imports_a_large_local_module(cluster, monkeypatch, is_source_paused):
    directory = cluster.directory / "client"
    directory.mkdir()
    name = f"large_module_{secrets.token_hex(4)}"
    (directory / f"{name}.py").write_text(
        f"import os, time\nPADDING = {secrets.token_hex(2 * MIN_RELAYED_BYTES)!r}\n"
        "def mark_node(row):\n"
        "    open('imported', 'w').close()\n"
        "    time.sleep(0.05)\n"
        "    return {'size': len(PADDING)}\n"
    )
    monkeypatch.syspath_prepend(directory)
    items = hr.from_items([{"input_id": str(index)} for index in range(100_000)])
    pipeline = items.map(importlib.import_module(name).mark_node).write_delta(directory / "table")
    source, *workers = cluster.add_workers(FAN_OUT + 2)
    for node in (cluster.coordinator, source):
        node.start_process()
    cluster.wait_for_worker_count(1)
    cluster.start_nodes()
    cluster.wait_for_worker_count(1 + len(workers))
    if is_source_paused:
        source.pause_processes()

    job = cluster.client.submit(pipeline)

    cluster.wait_until(lambda: all((node.directory / "imported").exists() for node in workers))
    assert "worker_excluded" not in job.cancel().event_counts
