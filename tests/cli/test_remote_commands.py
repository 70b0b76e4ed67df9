import json
import re
import subprocess
import urllib.request
from functools import partial

import pytest

from tests.support.commands import HEADRACE_COMMAND, build_environment, run_headrace, write_project

TOKEN = "token-of-the-test-cluster-0123456789"


@pytest.fixture(scope="module")
def cluster_output():
    """What a running `headrace cluster` printed until it was ready."""
    arguments = ["cluster", "--cpus=1", "--listen=127.0.0.1:0", "--dashboard=127.0.0.1:0"]
    with subprocess.Popen(
        [*HEADRACE_COMMAND, *arguments],
        env=build_environment(HEADRACE_TOKEN=TOKEN),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as process:
        try:
            output = ""
            while "HEADRACE_ADDRESS" not in output:
                line = process.stdout.readline()
                assert line, output
                output += line
            yield output
        finally:
            process.terminate()
            process.communicate()


@pytest.fixture
def run_command(cluster_output, tmp_path):
    address = re.search(r"HEADRACE_ADDRESS=(\S+)", cluster_output)[1]
    project = write_project(tmp_path)
    return partial(run_headrace, project, HEADRACE_ADDRESS=address, HEADRACE_TOKEN=TOKEN)


def test_detached_job_has_status_and_logs(run_command):
    job_id = run_command("run", "pipeline.py", "--detach", "--limit=2").stdout.strip()

    assert "ValueError" in run_command("logs", job_id, "--follow", expected_code=3).stdout

    status = json.loads(run_command("status", job_id, "--json").stdout)
    assert (status["state"], status["committed_count"], status["error_count"]) == (
        "succeeded",
        1,
        1,
    )
    assert re.search(rf"{job_id} +succeeded +1 +1", run_command("status").stdout)
    assert [event["kind"] for event in status["history"]["events"]][-1] == "job_ended"
    assert re.search(r"finished +[\d.]+ ?MiB", run_command("status", job_id).stdout)
    assert "the job succeeded" in run_command("logs").stdout
    assert " parse [red]b\\x1b[2J]" in run_command("logs").stdout


def test_cancel_stops_a_job_that_no_worker_can_run(run_command, tmp_path):
    source = (tmp_path / "pipeline.py").read_text()
    (tmp_path / "pipeline.py").write_text(source.replace("(parse)", "(parse, resources={'a': 1})"))
    job_id = run_command("run", "pipeline.py", "--detach").stdout.strip()

    run_command("cancel", job_id)

    assert "was cancelled" in run_command("logs", job_id, "--follow", expected_code=1).stderr


def test_failed_job_names_its_cause_once(run_command, tmp_path):
    (tmp_path / "inputs.csv").unlink()

    result = run_command("run", "pipeline.py", expected_code=1)

    assert "inputs.csv" in result.stderr
    assert "inputs.csv" not in result.stdout


def test_unknown_job_is_a_failure(run_command):
    assert "no job with the id 'absent'" in run_command("status", "absent", expected_code=1).stderr


def test_dashboard_key_opens_metrics_and_is_not_logged(run_command, cluster_output):
    key = run_command("dashboard-key").stdout.strip()
    url = re.search(r"http://127.0.0.1:\d+/", cluster_output)[0]
    request = urllib.request.Request(f"{url}metrics", headers={"Authorization": f"Bearer {key}"})

    with urllib.request.urlopen(request) as response:
        assert b"headrace_" in response.read()
    assert key not in cluster_output
