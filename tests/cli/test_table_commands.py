"""The targets and the output of the commands that work on a table."""

import pytest
from click.testing import CliRunner

from headrace.cli import main
from headrace.cli.run import follow_job
from headrace.protocol.messages.status import JobStatus
from tests.support.commands import run_headrace
from tests.support.table_runs import ERROR, TWO_ROWS, TableRun, run_job


@pytest.mark.parametrize("command", [["compact"], ["vacuum"], ["verify"], ["delete", "a"]])
def test_error_table_is_refused_as_a_target(tmp_path, command):
    TableRun(tmp_path, dict.fromkeys("ab", ERROR)).finish(inputs_per_commit=1)
    paths = sorted(tmp_path.rglob("*"))

    result = CliRunner().invoke(main, [command[0], str(tmp_path / "_errors"), *command[1:]])

    assert result.exit_code == 1 and "is an error table" in result.output
    assert sorted(tmp_path.rglob("*")) == paths


def test_verify_redacts_the_ids_of_a_violation(tmp_path):
    table, manifest_path = tmp_path / "table", tmp_path / "manifest.csv"
    run_job(table, {"a": TWO_ROWS})
    manifest_path.write_text("uri\nhttp://user:hunter2@127.0.0.1/clip\n")

    result = CliRunner().invoke(main, ["verify", str(table), "--manifest", str(manifest_path)])

    assert "127.0.0.1/clip" in result.output and "hunter2" not in result.output


def test_summary_has_the_message_of_a_succeeded_job(capsys):
    status = JobStatus(job_id="job", state="succeeded", table_uri="/t", message="deleted 3 inputs")

    follow_job(lambda on_status: status)

    assert "deleted 3 inputs" in capsys.readouterr().out


def test_table_commands_pass_arguments_to_a_pipeline_file(tmp_path):
    source = "hr.from_items([1, 2]).write_delta(sys.argv[1])"
    (tmp_path / "job.py").write_text(f"import sys\nimport headrace as hr\npipeline = {source}\n")
    run_headrace(tmp_path, "run", "job.py", "--memory=1GiB", "--", "--table")

    results = [
        run_headrace(tmp_path, command, "job.py", "--", "--table").stdout
        for command in ("verify", "errors", "compact", "vacuum")
    ]

    assert "Verified: 2 inputs" in results[0]
    assert "Error entries: 0" in results[1]
