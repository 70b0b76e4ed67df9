"""Jobs that earlier releases left unfinished, in `--state` and in their table.

The commit that names each directory ran `flat_map(split_words)` on four texts, and was killed
before the last one had finished. From a55ee90 on, a second job with a fifth text was queued.
The table's URI is /proc/self/cwd/table, which can move.
"""

import re
import secrets
import shutil
import sys
import time
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import pytest

import headrace as hr
from headrace.table.maintenance.verification import verify_table
from tests.support.commands import HEADRACE_COMMAND, build_environment
from tests.support.fault_cluster import TIMEOUT_S
from tests.support.fault_node import Node

RELEASES = ["477185e", "52cf5c4", "a55ee90", "187154c"]
WORDS = ["one", "two", "three", "four", "five"]


@pytest.fixture
def table(tmp_path, release):
    source = Path(__file__).parent / "released_jobs" / release
    return shutil.copytree(source, tmp_path / "job") / "table"


@contextmanager
def resume_jobs(tmp_path, link_name="table"):
    """Start a cluster on the copied `--state`, and yield its jobs in submission order."""
    directory, token = tmp_path / "job", secrets.token_hex(16)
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
            (node.directory / link_name).symlink_to(directory / link_name)
            node.start_process()
        client = hr.Client(coordinator.address, token=token, connect_timeout_s=TIMEOUT_S)
        yield [client.get_job(job.job_id) for job in client.get_cluster_status().jobs]


def wait_for_exclusion(job):
    """Return the message of the job's first excluded worker."""
    deadline_s = time.monotonic() + TIMEOUT_S
    while not (events := [e for e in job.get_history().events if e.kind == "worker_excluded"]):
        assert time.monotonic() < deadline_s, "no worker was excluded"
        time.sleep(0.1)
    return events[0].text


@pytest.mark.skipif(sys.version_info[:2] == (3, 11), reason="the saved bytecode runs on it")
@pytest.mark.slow
@pytest.mark.timeout(420)
@pytest.mark.parametrize("release", RELEASES[-1:])
def test_saved_job_with_other_bytecode_fails_once_no_worker_returns(tmp_path, table):
    with resume_jobs(tmp_path) as jobs:
        with pytest.raises(hr.JobFailedError, match=r"minor .* submit the job again"):
            jobs[0].wait(360)

        assert jobs[0].get_status().error_count == 0


@pytest.mark.parametrize("release", RELEASES)
def test_unfinished_job_of_an_earlier_release_resumes(tmp_path, table, release):
    if release in RELEASES[2:] and sys.version_info[:2] != (3, 11):
        # These releases saved the stage's bytecode, which is that of Python 3.11.
        with resume_jobs(tmp_path) as jobs:
            for job in jobs:
                # It fails only after minutes, in which its previous worker might return.
                fault = wait_for_exclusion(job)
                assert re.search(r"minor .* submit the job again", fault)
                assert job.get_status().error_count == 0
                job.cancel()
        return
    with resume_jobs(tmp_path) as jobs:
        status, *queued_statuses = [job.wait(TIMEOUT_S) for job in jobs]

    assert (status.committed_count + status.skipped_count, status.changed_count) == (4, 0)
    has_queued_job = release in RELEASES[2:]
    counts = [(item.committed_count, item.skipped_count) for item in queued_statuses]
    assert counts == [(1, 4)] * has_queued_job
    words = hr.read_outputs(table, list("abcde"))["word"].to_pylist()
    assert words == WORDS + ["six"] * has_queued_job
    assert verify_table(table).violations == {}


@pytest.mark.slow
@pytest.mark.parametrize("release", RELEASES)
def test_job_of_an_earlier_release_does_not_undo_a_deletion(tmp_path, table):
    assert hr.delete_inputs(table, ["a"]) == 1

    with resume_jobs(tmp_path) as jobs:
        assert jobs
        for job in jobs:
            with pytest.raises(hr.JobFailedError, match="inputs were deleted"):
                job.wait(TIMEOUT_S)

    assert "one" not in hr.read_outputs(table, list("abcde"))["word"].to_pylist()
