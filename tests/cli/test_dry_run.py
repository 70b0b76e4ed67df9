import os

import pyarrow as pa
import pytest
from deltalake import write_deltalake

import headrace as hr
from tests.support.commands import run_headrace, write_project

pytestmark = pytest.mark.slow


def list_files(directory):
    """Return the change time of each file and directory, which any write to it updates."""
    return {path: path.stat().st_ctime_ns for path in directory.rglob("*")}


def run_dry(project, *arguments, command="run", expected_code=0):
    """Check that the command writes nothing, and return its stdout and stderr."""
    files = list_files(project)
    arguments = (command, "pipeline.py", "--dry-run", *arguments)
    result = run_headrace(
        project, *arguments, expected_code=expected_code, PYTHONDONTWRITEBYTECODE="1"
    )
    assert list_files(project) == files
    return result.stdout.strip(), result.stderr


def write_pipeline(project, reader, table="table", stages='.map(lambda row: {"value": 1})'):
    text = f"import headrace as hr\npipeline = hr.{reader}{stages}.write_delta({table!r})\n"
    (project / "pipeline.py").write_text(text)


def test_counts_are_those_of_the_next_job(tmp_path):
    project = write_project(tmp_path)
    assert run_dry(project)[0] == "3 new, 0 changed, 0 skipped, 0 duplicates"
    run_headrace(project, "run", "pipeline.py", "--cpus=1", expected_code=3)
    manifest = (project / "inputs.csv").read_text().replace("c,c.txt", "c,a.txt")
    (project / "inputs.csv").write_text(f"{manifest}d,c.txt\nd,c.txt\n")

    stdout, stderr = run_dry(project, "--limit=1")

    assert stdout == "1 new, 1 changed, 2 skipped, 1 duplicates"
    assert "only 1 inputs" in stderr
    assert "a difference there would refuse the job" in stderr
    stdout, _ = run_dry(project, command="retry-errors")
    assert stdout == "1 new, 2 changed, 1 skipped, 1 duplicates"
    summary = run_headrace(project, "run", "pipeline.py", "--cpus=1", expected_code=3).stdout
    assert "2 committed, 0 failed, 2 skipped, 1 of them failed earlier, 1 changed, 1 dup" in summary


def test_changed_pipeline_is_refused_unless_on_change_allows_it(tmp_path):
    reader = 'read_manifest("inputs.csv", id_column="id", unique_by="key")'
    (tmp_path / "inputs.csv").write_text("id,key\na,1\nb,1\nc,2\n")
    write_pipeline(tmp_path, reader)
    run_headrace(tmp_path, "run", "pipeline.py", "--cpus=1")
    write_pipeline(tmp_path, reader, stages='.map(lambda row: {"value": 2})')

    stdout, stderr = run_dry(tmp_path, expected_code=1)

    assert stdout == "0 new, 0 changed, 2 skipped, 1 duplicates"
    assert "would be refused: the table holds the output of another pipeline" in stderr
    for on_change in ("keep", "replay"):
        assert run_dry(tmp_path, f"--on-change={on_change}")[0] == stdout
    stdout, _ = run_dry(tmp_path, "--on-change=reprocess")
    assert stdout == "0 new, 2 changed, 0 skipped, 1 duplicates"


def test_replaced_file_is_changed_until_a_job_has_processed_it(tmp_path):
    (path := tmp_path / "files" / "a").parent.mkdir()
    path.write_text("1")
    write_pipeline(tmp_path, 'read_files("files")')
    run_headrace(tmp_path, "run", "pipeline.py", "--cpus=1")
    modified_ns = path.stat().st_mtime_ns
    path.write_text("2")
    os.utime(path, ns=(modified_ns, modified_ns))

    assert run_dry(tmp_path)[0] == "0 new, 1 changed, 0 skipped, 0 duplicates"
    assert "1 changed" in run_headrace(tmp_path, "run", "pipeline.py", "--cpus=1").stdout
    assert run_dry(tmp_path)[0] == "0 new, 0 changed, 1 skipped, 0 duplicates"


def test_deletions_that_follow_a_source_table_are_reported(tmp_path):
    for reader, table in (("from_items([1, 2])", "source"), ('read_results("source")', "table")):
        write_pipeline(tmp_path, reader, table)
        run_headrace(tmp_path, "run", "pipeline.py", "--cpus=1")
    hr.delete_inputs(tmp_path / "source", ["1"])

    stdout, stderr = run_dry(tmp_path)

    assert stdout == "0 new, 0 changed, 1 skipped, 0 duplicates"
    assert "would delete 1 inputs" in stderr


def test_invalid_manifest_and_foreign_table_are_refused(tmp_path):
    project = write_project(tmp_path)
    write_deltalake(project / "table", pa.table({"value": [1]}))
    assert "Headrace did not create" in run_dry(project, expected_code=1)[1]

    (project / "inputs.csv").write_text("id,uri\na,a.txt\na,b.txt\n")
    assert "id 'a' has two URIs" in run_dry(project, expected_code=1)[1]
