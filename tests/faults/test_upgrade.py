"""Jobs that earlier releases left unfinished, in `--state` and in their table.

The commit that names each directory ran `flat_map(split_words)` on four texts, and was killed
before the last one had finished. The table's URI is /proc/self/cwd/table, which can move.
"""

import secrets
import shutil
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

import headrace as hr
from headrace.table.maintenance.verification import verify_table
from tests.support.commands import HEADRACE_COMMAND, build_environment
from tests.support.fault_cluster import TIMEOUT_S
from tests.support.fault_node import Node


@pytest.mark.parametrize("release", ["477185e", "52cf5c4"])
def test_unfinished_job_of_an_earlier_release_resumes(tmp_path, release):
    directory = shutil.copytree(Path(__file__).parent / "released_jobs" / release, tmp_path / "job")
    table, token = directory / "table", secrets.token_hex(16)
    [marker_path] = table.glob("_headrace/jobs/*")
    with ExitStack() as cleanup:
        nodes = coordinator, worker = [
            cleanup.enter_context(
                closing(Node(tmp_path / name, build_environment(HEADRACE_TOKEN=token)))
            )
            for name in ("coordinator", "worker")
        ]
        coordinator.command = [*HEADRACE_COMMAND, "coordinator", f"--state={directory / 'state'}"]
        options = [f"--coordinator={coordinator.address}", "--memory=768MiB", "--cpus=1"]
        worker.command = [*HEADRACE_COMMAND, "worker", *options]
        for node in nodes:
            (node.directory / "table").symlink_to(table)
            node.start_process()
        client = hr.Client(coordinator.address, token=token, connect_timeout_s=TIMEOUT_S)

        status = client.get_job(marker_path.name).wait(TIMEOUT_S)

    assert (status.committed_count + status.skipped_count, status.changed_count) == (4, 0)
    words = hr.read_outputs(table, list("abcd"))["word"].to_pylist()
    assert words == ["one", "two", "three", "four", "five"]
    assert verify_table(table).violations == {}
