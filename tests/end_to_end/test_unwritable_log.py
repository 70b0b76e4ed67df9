import subprocess
import sys

import pytest

import headrace as hr
from tests.support.commands import HEADRACE_COMMAND
from tests.support.node_processes import TIMEOUT_S, NodeProcesses


@pytest.mark.slow
@pytest.mark.parametrize("source", ["print", "subprocess", "named stream"])
def test_full_disk_of_the_worker_log_creates_no_entry(tmp_path, source):
    def write_log(row):
        if source == "print":
            for index in range(100_000 if row["item"] == 3 else 1):
                print(index)
        elif row["item"] == 3:
            stream = None if source == "subprocess" else sys.stdout
            subprocess.run(["echo", "text"], stdout=stream, check=True)
        return row

    pipeline = hr.from_items(range(8)).map(write_log).write_delta(tmp_path / "table")
    with NodeProcesses(tmp_path) as nodes:
        nodes.start_coordinator()
        command = (*HEADRACE_COMMAND, "worker", "--memory=768MiB", "--cpus=1", "--scratch=scratch")
        nodes.start_process("sh", "-c", 'exec "$@" > /dev/full', "sh", *command)

        status = nodes.client.submit(pipeline).wait(TIMEOUT_S, on_log=lambda _: None)

    assert (status.committed_count, status.error_count) == (8, 0)
