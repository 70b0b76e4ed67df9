"""Reprocessing and deletion while nodes are killed, with a reader that checks every version."""

import secrets
import time
from collections import defaultdict
from contextlib import ExitStack, closing
from random import Random

import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable

import headrace as hr
from headrace.table.commit.deletion import delete_inputs
from headrace.table.maintenance.verification import verify_table
from tests.support.commands import HEADRACE_COMMAND, build_environment
from tests.support.fault_cluster import TIMEOUT_S
from tests.support.fault_node import Node

INPUT_COUNT = 4000


def build_pipeline(table, model, **options):
    delay_path = table.with_name("delay")

    def embed(row):
        time.sleep(0.1 if delay_path.exists() else 0)
        return [{"model": model}] * (1 + (row["index"] + model) % 4)

    items = [{"index": index} for index in range(INPUT_COUNT)]
    return hr.from_items(items, id_column="index").flat_map(embed).write_delta(table, **options)


def read_models(table, version=None):
    """Return the model of each input, and assert that its rows are one whole output."""
    rows_by_input = defaultdict(list)
    for path in DeltaTable(table, version).file_uris():
        for row in pq.read_table(path).to_pylist():
            rows_by_input[int(row["input_id"])].append((row["row_index"], row["model"]))
    for index, rows in rows_by_input.items():
        model = rows[0][1]
        assert sorted(rows) == [(row_index, model) for row_index in range(1 + (index + model) % 4)]
    return {index: rows[0][1] for index, rows in rows_by_input.items()}


@pytest.mark.slow
def test_every_version_has_the_old_output_or_the_new_one(tmp_path):
    table, token, seed = tmp_path / "table", secrets.token_hex(16), secrets.randbits(32)
    print(f"{seed=}")
    random = Random(seed)
    with ExitStack() as cleanup:
        nodes = coordinator, *workers = [
            cleanup.enter_context(
                closing(Node(tmp_path / name, build_environment(HEADRACE_TOKEN=token)))
            )
            for name in ("coordinator", "worker0", "worker1")
        ]
        coordinator.command = [*HEADRACE_COMMAND, "coordinator", "--state=state"]
        for worker in workers:
            options = [f"--coordinator={coordinator.address}", "--memory=768MiB", "--cpus=1"]
            worker.command = [*HEADRACE_COMMAND, "worker", *options]
        for node in nodes:
            node.start_process()
        client = hr.Client(
            coordinator.address,
            token=token,
            connect_timeout_s=TIMEOUT_S,
            reconnect_timeout_s=TIMEOUT_S,
        )
        client.submit(build_pipeline(table, 0)).wait(TIMEOUT_S)
        first_version = DeltaTable(table).version()

        table.with_name("delay").touch()
        job = client.submit(build_pipeline(table, 2, on_change="reprocess"))
        for node in [coordinator, *random.choices(nodes, k=3)]:
            version, deadline_s = DeltaTable(table).version(), time.monotonic() + TIMEOUT_S
            while DeltaTable(table).version() < version + 3:
                assert time.monotonic() < deadline_s
                time.sleep(0.02)
            node.kill_processes()
            node.start_process()
        coordinator.kill_processes()
        deletion_version = DeltaTable(table).version()
        assert set(read_models(table).values()) == {0, 2}
        deleted = set(random.sample(range(INPUT_COUNT), 40))
        assert delete_inputs(table, deleted) == len(deleted)
        assert read_models(table).keys() == set(range(INPUT_COUNT)) - deleted
        table.with_name("delay").unlink()
        version = DeltaTable(table).version()
        coordinator.start_process()
        with pytest.raises(hr.JobFailedError, match="a newer job has taken over"):
            job.wait(TIMEOUT_S)
        assert DeltaTable(table).version() == version
        client.submit(build_pipeline(table, 2, on_change="reprocess")).wait(TIMEOUT_S)

    previous_models = {}
    for version in range(first_version, DeltaTable(table).version() + 1):
        models = read_models(table, version)
        missing = set(range(INPUT_COUNT)) - models.keys()
        assert missing <= (deleted if version > deletion_version else set())
        assert all(model >= previous_models.get(index, 0) for index, model in models.items())
        previous_models = models
    assert previous_models == dict.fromkeys(range(INPUT_COUNT), 2)
    assert verify_table(table).violations == {}
