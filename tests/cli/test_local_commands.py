import json
import re

import pytest
from deltalake import DeltaTable

from tests.support.commands import BROKEN_ID, run_headrace, write_project


@pytest.fixture
def project(tmp_path):
    return write_project(tmp_path)


def append_source(project, source):
    with open(project / "pipeline.py", "a") as file:
        file.write(source)


def list_frame_files(traceback):
    return re.findall(r'File ".*?([^/]+)", line', traceback)


@pytest.mark.slow
def test_failed_input_is_listed_and_replaced_after_repair(project):
    result = run_headrace(project, "run", "pipeline.py", "--cpus=1", expected_code=3)
    assert "2 committed, 1 failed" in result.stdout
    assert "headrace retry-errors" in result.stdout

    causes = run_headrace(project, "errors", "table", "--traceback").stdout
    assert "1 x ValueError in stage parse\n  [red]b\\x1b[2J is not a number" in causes
    assert list_frame_files(causes) == ["number_stages.py"]
    entry = json.loads(run_headrace(project, "errors", "pipeline.py", "--json").stdout)
    assert entry["input_id"] == BROKEN_ID
    run_headrace(project, "verify", "pipeline.py", expected_code=3)

    (project / "b.txt").write_text("2")
    result = run_headrace(project, "retry-errors", "pipeline.py", "--cpus=1")

    assert "1 committed, 0 failed, 2 skipped" in result.stdout
    assert "Verified: 3 inputs" in run_headrace(project, "verify", "pipeline.py").stdout
    assert "already had a current outcome" in run_headrace(project, "run", "pipeline.py").stdout


@pytest.mark.slow
def test_limited_runs_are_incomplete_and_survive_maintenance(project):
    (project / "b.txt").write_text("2")
    append_source(project, "pipeline.run(limit=1, cpus=1)\n")
    for _ in range(2):
        run_headrace(project, "run", "pipeline.py")

    assert "Merged 2 files into 1" in run_headrace(project, "compact", "table").stdout
    vacuum_arguments = ("vacuum", "table", "--retention-hours=0")
    assert "Would delete 2 files" in run_headrace(project, *vacuum_arguments, "--dry-run").stdout
    assert "Deleted 2 files" in run_headrace(project, *vacuum_arguments).stdout

    assert len(DeltaTable(project / "table").file_uris()) == 1
    result = run_headrace(
        project, "verify", "table", "--manifest=inputs.csv", "--id-column=id", expected_code=1
    )
    assert result.stdout.splitlines()[1:] == ["  1 inputs without an outcome, such as 'c'"]


@pytest.mark.parametrize(
    "source",
    [
        "",
        "pipeline.run()",
        "hr.Client('127.0.0.1:1', token='x' * 32).submit(pipeline).wait()",
        "if __name__ == '__main__': raise RuntimeError",
        "import argparse; argparse.ArgumentParser().parse_args()",
    ],
)
def test_debug_prints_rows_without_running_the_job(project, source):
    append_source(project, source)

    result = run_headrace(project, "debug", "pipeline.py", "--input=c")

    assert result.stdout.splitlines() == ["parsing 3", "value=3", "Rows: 1"]
    assert not (project / "table").exists()


def test_debugger_starts_in_the_failing_stage(project):
    arguments = ("debug", "pipeline.py", f"--input={BROKEN_ID}", "--pdb")

    result = run_headrace(project, *arguments, stdin_text="p text\n", expected_code=1)

    assert "(Pdb) 'two'" in result.stdout
    assert list_frame_files(result.stderr) == ["number_stages.py"]


def test_debug_accepts_the_relative_path_of_a_listed_file(project):
    append_source(project, "pipeline = hr.read_files('*.txt').fetch().map(parse).write_delta('t')")

    assert "value=3" in run_headrace(project, "debug", "pipeline.py", "--input=c.txt").stdout


@pytest.mark.parametrize(
    ("source", "arguments", "expected_code", "expected_text"),
    [
        ("", ["run", "--detach"], 2, "--detach needs --address"),
        ("", ["run", "--address=127.0.0.1:1", "--memory=1GiB"], 2, "--memory configures a local"),
        ("", ["debug", "--input=z"], 1, "no input has the id 'z'"),
        ("del pipeline", ["run"], 1, "top-level variable `pipeline`"),
        ("1 / 0", ["run"], 1, 'pipeline.py", line 6'),
        ("hr.from_items([]).decode_video(size=1)", ["run"], 1, "size must be two"),
        ("def", ["run"], 1, "SyntaxError"),
        *(("", [name], 1, "table") for name in ("errors", "verify", "compact", "vacuum")),
    ],
)
def test_mistake_gets_a_message_without_engine_frames(
    project, source, arguments, expected_code, expected_text
):
    append_source(project, source)

    result = run_headrace(project, *arguments, "pipeline.py", expected_code=expected_code)

    assert expected_text in result.stderr
    assert set(list_frame_files(result.stderr)) <= {"pipeline.py"}
    assert not (project / "table").exists()


def test_script_gets_the_arguments_after_the_separator(project):
    (project / "script.py").write_text(
        "import argparse, headrace as hr\n"
        "parser = argparse.ArgumentParser()\n"
        "parser.add_argument('--output', required=True)\n"
        "pipeline = hr.from_items([7]).write_delta(parser.parse_args().output)\n"
    )
    script = ["script.py", "--", "--output", "chosen"]

    run_headrace(project, "retry-errors", "--cpus=1", *script)

    assert DeltaTable(project / "chosen").to_pyarrow_dataset().count_rows() == 1
    assert "item=7" in run_headrace(project, "debug", "--input=7", *script).stdout


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["run", "pipeline.py", "other.py"], "unexpected argument 'other.py'"),
        (["delete", "pipeline.py", "a", "--", "--output", "b"], "pass its table instead"),
    ],
)
def test_arguments_that_the_script_would_not_get_are_refused(project, arguments, expected_text):
    assert expected_text in run_headrace(project, *arguments, expected_code=2).stderr
