import os
import subprocess
from contextlib import ExitStack

import deltalake
import pytest

import headrace as hr
from tests.support.commands import HEADRACE_COMMAND, build_environment


@pytest.fixture(scope="module")
def cluster():
    resources = {"model": 2, "gpu": 2}
    with hr.LocalCluster(2, memory="768MiB", cpus=2, resources=resources) as cluster:
        yield cluster


@pytest.fixture
def run_pipeline(cluster, tmp_path):
    """Run a pipeline; return its rows in order by input id, and its error entries by input id."""

    def run(pipeline, **table_options):
        table_path = tmp_path / "table"
        cluster.client.submit(pipeline.write_delta(table_path, **table_options)).wait()
        rows = {}
        table = (
            deltalake.DeltaTable(table_path).to_pyarrow_dataset().to_table().sort_by("row_index")
        )
        for row in table.to_pylist():
            input_rows = rows.setdefault(row.pop("input_id"), [])
            assert row.pop("row_index") == len(input_rows)
            input_rows.append(row)
        errors = (
            deltalake.DeltaTable(table_path / "_errors").to_pyarrow_dataset().to_table().to_pylist()
        )
        return rows, {entry["input_id"]: entry for entry in errors}

    return run


@pytest.fixture(scope="module")
def mixed_cluster():
    """A client and the pids of three workers, of which two must send rows to other workers."""
    resources = {"model": 2, "gpu": 2}
    with ExitStack() as cleanup:
        cluster = hr.LocalCluster(memory="768MiB", cpus=2, resources=resources)
        worker_pids = cleanup.enter_context(cluster).process_ids[1:]
        command = [*HEADRACE_COMMAND, "worker", f"--coordinator={cluster.address}", "--cpus=2"]
        command += ["--memory=768MiB", "--resource=model=2", f"--parent-pid={os.getpid()}"]
        environment = build_environment(HEADRACE_TOKEN=cluster.token)
        for stage_names in ("stage0,stage2,stage3,stage5", "stage1,stage2,stage4,write"):
            worker = subprocess.Popen([*command, f"--stages={stage_names}"], env=environment)
            cleanup.callback(cleanup.enter_context(worker).terminate)
            worker_pids.append(worker.pid)
        cluster.client.wait_for_workers(3)
        yield cluster.client, worker_pids
