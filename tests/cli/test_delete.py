"""`headrace delete`."""

from click.testing import CliRunner

from headrace.cli.tables import delete_rows
from tests.support.table_runs import ERROR, TWO_ROWS, assert_current, run_job


def test_ids_come_from_arguments_and_lines_of_a_file(tmp_path):
    table, id_path = tmp_path / "table", tmp_path / "ids.txt"
    run_job(table, {"a": TWO_ROWS, "b c": TWO_ROWS, "failed": ERROR, "kept": TWO_ROWS})
    id_path.write_bytes("\ufeffb c\r\n\r\nfailed\r\nabsent".encode())

    result = CliRunner().invoke(delete_rows, [str(table), "a", "--ids-from", str(id_path)])

    assert "Deleted the outcomes of 3 inputs" in result.output
    assert "without an outcome in the table: 1\n  'absent'\n" in result.output
    assert result.exit_code == 1
    assert_current(table, {"kept": TWO_ROWS})


def test_command_without_ids_is_a_usage_error(tmp_path):
    assert CliRunner().invoke(delete_rows, [str(tmp_path)]).exit_code == 2


def test_repeated_deletion_succeeds_only_with_missing_ok(tmp_path):
    run_job(tmp_path, {"a": TWO_ROWS, "kept": TWO_ROWS})

    exit_codes = [
        CliRunner().invoke(delete_rows, [str(tmp_path), "a", *options]).exit_code
        for options in ([], [], ["--missing-ok"])
    ]

    assert exit_codes == [0, 1, 0]
