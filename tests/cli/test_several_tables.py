"""Each command with a pipeline file that combines three pipelines."""

import json
import re
import signal
import subprocess
import sys

import pytest
from msgspec.structs import replace

import headrace as hr
from headrace.cli.rendering import print_job
from headrace.protocol.messages.status import TableStatus
from tests.support.cluster_status import build_job, build_stage
from tests.support.commands import HEADRACE_COMMAND, build_environment, run_headrace
from tests.support.exports import read_table
from tests.support.node_processes import TIMEOUT_S, NodeProcesses, wait_until

PIPELINE_SOURCE = """
import headrace as hr

def parse(row):
    return {"value": int(row["data"])}

def double(row):
    return {"value": 2 * row["value"]}

def invert(row):
    return {"value": 1 / row["value"]}

files = hr.read_manifest("inputs.csv", id_column="id").fetch()
numbers = files.map(parse)
pipeline = hr.combine(
    numbers.map(double).write_delta("doubles"),
    numbers.map(invert).write_delta("inverses"),
    files.write_delta("copies"),
)
"""
TABLE_NAMES = ("doubles", "inverses", "copies")


@pytest.fixture
def project(tmp_path):
    """The input "b" fails only for the table "inverses"."""
    (tmp_path / "pipeline.py").write_text(PIPELINE_SOURCE)
    (tmp_path / "inputs.csv").write_text("id,uri\na,a.txt\nb,b.txt\nc,c.txt\n")
    for name, text in zip("abc", "104", strict=True):
        (tmp_path / f"{name}.txt").write_text(text)
    return tmp_path


def run_command(project, command, *arguments, **options):
    """Return stdout and stderr, with the URIs of the tables relative to `project`."""
    is_job = command in ("run", "retry-errors") and "--dry-run" not in arguments
    arguments = [command, "pipeline.py", *arguments, *["--cpus=1"] * is_job]
    result = run_headrace(project, *arguments, **options)
    return (result.stdout + result.stderr).replace(f"{project}/", "")


def edit_pipeline(project, old, new):
    path = project / "pipeline.py"
    path.write_text(path.read_text().replace(old, new))


def read_values(project, name):
    return {row["input_id"]: row["value"] for row in read_table(str(project / name))}


@pytest.mark.slow
def test_entry_of_one_table_is_reported_listed_and_retried(project):
    output = run_command(project, "run", expected_code=3)

    assert "doubles: 3 committed, 0 failed; 3 rows" in output
    assert "inverses: 2 committed, 1 failed; 2 rows" in output
    assert re.findall(r"headrace errors (\S+)", output) == ["inverses"]

    output = run_command(project, "errors")
    assert re.findall(r"Table (\S+)\nError entries: (\d)", output) == [
        *zip(TABLE_NAMES, "010", strict=True)
    ]
    entry = json.loads(run_command(project, "errors", "--json"))
    assert (entry["table"], entry["input_id"], entry["stage"]) == ("inverses", "b", "invert")
    assert run_command(project, "verify", expected_code=3).count("Verified") == 3
    assert "inverses: 0 committed, 0 failed, 3 skipped, 1 of them failed" in run_command(
        project, "run", expected_code=3
    )

    edit_pipeline(project, '1 / row["value"]', '1 / (row["value"] or 0.5)')
    output = run_command(project, "retry-errors", "--on-change=replay")

    assert "doubles: 0 committed, 0 failed, 3 skipped" in output
    assert read_values(project, "inverses") == {"a": 1, "b": 2, "c": 0.25}
    run_command(project, "verify")


@pytest.mark.slow
def test_changed_branch_is_refused_by_name_and_reprocessed_alone(project):
    (project / "b.txt").write_text("2")
    run_command(project, "run", "--limit=2")
    edit_pipeline(project, "2 * row", "3 * row")

    refusal = run_command(project, "run", "--dry-run", expected_code=1)
    counts = run_command(project, "run", "--dry-run", "--on-change=reprocess")

    assert re.search(r"refused: doubles: .*double", refusal, re.DOTALL)
    assert counts.splitlines()[:3] == [
        "doubles: 1 new, 2 changed, 0 skipped, 0 duplicates",
        "inverses: 1 new, 0 changed, 2 skipped, 0 duplicates",
        "copies: 1 new, 0 changed, 2 skipped, 0 duplicates",
    ]
    assert "doubles" in run_command(project, "run", expected_code=1)
    output = run_command(project, "run", "--on-change=reprocess")
    assert "doubles: 3 committed, 0 failed, 2 changed" in output
    assert read_values(project, "doubles") == {"a": 3, "b": 6, "c": 12}
    assert read_values(project, "inverses") == {"a": 1, "b": 0.5, "c": 0.25}


@pytest.mark.slow
def test_table_commands_continue_after_a_table_that_does_not_exist(project):
    run_command(project, "run", "--table=inverses/", f"--table={project}/copies", expected_code=3)
    assert not (project / "doubles").exists()

    for command, *arguments in (["verify"], ["errors"], ["compact"], ["delete", "a"], ["vacuum"]):
        output = run_command(project, command, *arguments, expected_code=1)
        assert re.findall(r"^Table (\S+)", output, re.MULTILINE) == list(TABLE_NAMES)
        assert output.count("Error: ") == 1

    assert read_values(project, "inverses") == {"c": 0.25}
    assert [row["input_id"] for row in read_table(str(project / "copies"))] == ["b", "c"]


def test_summary_draws_the_tree_of_stages(capsys):
    nodes = [("fetch", 0, False, (2,)), ("parse", 1, True, ()), ("scale", 1, False, ())]
    nodes += [("double", 2, True, (0,)), ("invert", 2, True, (1,)), ("write", 0, False, ())]
    stages = [
        replace(build_stage(name), fork_count=count, starts_branch=is_first, table_indexes=indexes)
        for name, count, is_first, indexes in nodes
    ]
    tables = {f"s3://bucket/week/{name}": TableStatus() for name in ("a/x", "a/y", "ab")}

    print_job(build_job(stages=stages, table_statuses=tables))

    assert re.findall(r"^(.*?) +900 +90%", capsys.readouterr().out, re.MULTILINE) == [
        "fetch -> ab",
        "+ parse",
        "  scale",
        "  + double -> a/x",
        "  + invert -> a/y",
        "write",
    ]


def test_unknown_table_is_refused_with_the_known_ones(project):
    output = run_command(project, "run", "--table=halves", expected_code=2)

    assert "'doubles', 'inverses', 'copies'], not 'halves'" in output


@pytest.mark.parametrize("suffix", ["", "pipeline.run()"])
def test_debug_shows_each_table_and_continues_after_a_failure(project, suffix):
    (project / "pipeline.py").write_text(PIPELINE_SOURCE + suffix)

    output = run_command(project, "debug", "--input=b", expected_code=1)

    assert output.startswith("Table doubles\nvalue=0\nRows: 1\nTable inverses\nTable copies\n")
    assert "data=b'0'" in output
    assert "ZeroDivisionError" in output
    assert run_command(project, "debug", "--input=c", "--table=inverses") == "value=0.25\nRows: 1\n"
    assert not any((project / name).exists() for name in TABLE_NAMES)


@pytest.mark.slow
def test_status_of_a_cluster_has_each_table(project):
    with hr.LocalCluster(cpus=1, token="t" * 32) as cluster:
        variables = {"HEADRACE_ADDRESS": cluster.client.address, "HEADRACE_TOKEN": "t" * 32}
        job_id = run_headrace(project, "run", "pipeline.py", "--detach", **variables).stdout.strip()
        run_headrace(project, "logs", "--follow", expected_code=3, **variables)
        overview = run_headrace(project, "status", COLUMNS="300", **variables).stdout
        details = run_headrace(project, "status", job_id, **variables).stdout
        document = json.loads(run_headrace(project, "status", job_id, "--json", **variables).stdout)

    assert all(str(project / name) in overview for name in TABLE_NAMES)
    assert "inverses: 2 committed, 1 failed" in details
    assert {uri: table["error_count"] for uri, table in document["tables"].items()} == {
        str(project / name): name == "inverses" for name in TABLE_NAMES
    }


def test_take_returns_the_rows_of_each_table(project):
    script = f"{PIPELINE_SOURCE}rows = pipeline.take(1)\nprint(len(rows), rows['doubles/'])"

    output = subprocess.check_output(
        [sys.executable, "-c", script], cwd=project, env=build_environment(), text=True
    )

    assert output == "3 [{'value': 2}]\n"
    assert not (project / "doubles").exists()


@pytest.mark.slow
def test_interrupted_deletion_continues_in_every_table(project):
    run_command(project, "run", expected_code=3)
    with NodeProcesses(project) as nodes:
        nodes.start_coordinator()
        # Without a worker, no deletion can rewrite a file and end.
        arguments = ("delete", "pipeline.py", "a", f"--address={nodes.address}")
        command = nodes.start_process(*HEADRACE_COMMAND, *arguments)
        wait_until(lambda: nodes.read_log(command).count("submitted job") == len(TABLE_NAMES))

        command.send_signal(signal.SIGINT)

        assert command.wait(TIMEOUT_S) == 130
        job_ids = re.findall(r"headrace cancel (\w+)", nodes.read_log(command))
        nodes.start_worker()
        for job_id, name in zip(job_ids, TABLE_NAMES, strict=True):
            nodes.client.get_job(job_id).wait(TIMEOUT_S)
            assert "a" not in {row["input_id"] for row in read_table(str(project / name))}
