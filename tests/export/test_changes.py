"""An export follows its table, and refuses any other target."""

import shutil

import duckdb
import lance
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable

import headrace as hr
from headrace.errors import TableError
from headrace.export import table_version
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from tests.support.exports import (
    FORMATS,
    VERSIONED_FORMATS,
    read_export,
    read_files,
    read_table,
    read_versions,
    sort_rows,
)
from tests.support.table_runs import NO_ROWS, OTHER_TWO_ROWS, THREE_ROWS, TWO_ROWS, run_job

VERSIONS = {f"clip-{index}": TWO_ROWS for index in range(8)} | {"withdrawn": THREE_ROWS}


@pytest.fixture
def table(tmp_path):
    """A table of three files."""
    run_job(tmp_path / "table", VERSIONS)
    return tmp_path / "table"


@pytest.fixture
def target(tmp_path):
    return tmp_path / "target"


@pytest.mark.parametrize("format_name", FORMATS)
def test_export_copies_only_the_files_that_have_changed(table, target, format_name):
    def export_changes():
        result = hr.export_table(table, target, format_name)
        assert read_export(target, format_name) == read_table(table)
        assert result.table_version == DeltaTable(table).version()
        assert result.row_count == len(read_table(table))
        return result.copied_count, result.file_count

    assert export_changes() == (3, 3)
    run_job(table, VERSIONS | {"new": TWO_ROWS})
    assert export_changes() == (1, 4)
    run_job(table, {"new": OTHER_TWO_ROWS})
    assert export_changes() == (1, 4)
    hr.delete_inputs(table, ["clip-0"])
    assert export_changes() == (1, 4)
    compact_table(str(table))
    vacuum_table(str(table), retention_hours=0)
    export_changes()
    hr.delete_inputs(table, [*VERSIONS, "new"])
    assert export_changes() == (0, 0)
    run_job(table, {"last": TWO_ROWS})
    assert export_changes() == (1, 1)


@pytest.mark.parametrize("format_name", FORMATS)
def test_repeated_export_changes_no_file(table, target, format_name):
    hr.export_table(table, target, format_name)
    files = read_files(target)

    assert hr.export_table(table, target, format_name).copied_count == 0

    assert read_files(target) == files


@pytest.mark.parametrize("format_name", FORMATS)
def test_export_needs_no_file_of_the_table(table, target, format_name):
    hr.export_table(table, target, format_name)
    expected_rows = read_table(table)

    shutil.rmtree(table)

    assert read_export(target, format_name) == expected_rows


@pytest.mark.parametrize("format_name", FORMATS)
def test_export_of_a_table_without_rows_gains_its_columns_later(tmp_path, target, format_name):
    run_job(table := tmp_path / "table", {"a": NO_ROWS})
    hr.export_table(table, target, format_name)
    assert read_export(target, format_name) == []

    run_job(table, VERSIONS)
    hr.export_table(table, target, format_name)

    assert read_export(target, format_name) == read_table(table)


@pytest.mark.parametrize("format_name", FORMATS)
def test_export_follows_the_optimize_of_another_program(table, target, format_name):
    hr.export_table(table, target, format_name)
    DeltaTable(table).optimize.compact()

    assert hr.export_table(table, target, format_name).file_count == 1

    assert read_export(target, format_name) == read_table(table)


@pytest.mark.parametrize("format_name", VERSIONED_FORMATS)
def test_versions_remain_after_a_replacement_until_the_retention_ends(
    table, target, format_name, monkeypatch
):
    expected_versions = []
    for version in (TWO_ROWS, THREE_ROWS, OTHER_TWO_ROWS):
        run_job(table, {"clip-0": version})
        result = hr.export_table(table, target, format_name)
        expected_versions.append((result.table_version, read_table(table)))
    assert read_versions(target, format_name) == expected_versions

    monkeypatch.setattr(table_version, "RETENTION_S", 0)
    run_job(table, {"new": TWO_ROWS})
    result = hr.export_table(table, target, format_name)

    expected_versions.append((result.table_version, read_table(table)))
    assert read_versions(target, format_name) == expected_versions[2:]
    assert len(list(target.glob("data/*"))) == result.file_count


@pytest.mark.parametrize("format_name", FORMATS)
@pytest.mark.parametrize("last_version", [TWO_ROWS, NO_ROWS])
def test_export_after_a_deletion_leaves_no_byte_of_the_input(
    table, target, format_name, last_version
):
    def has_input():
        return any(b"withdrawn" in data for data in read_files(target).values())

    hr.export_table(table, target, format_name)
    assert has_input()
    run_job(table, {"withdrawn": last_version})
    hr.export_table(table, target, format_name)
    hr.delete_inputs(table, ["withdrawn"])

    hr.export_table(table, target, format_name)

    assert not has_input()
    assert read_export(target, format_name) == read_table(table)
    if format_name in VERSIONED_FORMATS:
        assert [rows for _, rows in read_versions(target, format_name)] == [read_table(table)]


@pytest.mark.parametrize("kind", ["tag", "branch"])
def test_lance_reference_keeps_its_version_until_a_deletion(table, target, kind, monkeypatch):
    monkeypatch.setattr(table_version, "RETENTION_S", 0)
    hr.export_table(table, target, "lance")
    dataset, expected_rows = lance.dataset(target), read_table(table)
    dataset.tags.create("first", 1) if kind == "tag" else dataset.create_branch("first")
    for version in (THREE_ROWS, OTHER_TWO_ROWS, TWO_ROWS):
        run_job(table, {"withdrawn": version + 4})
        hr.export_table(table, target, "lance")
    pinned = lance.dataset(target).checkout_version("first" if kind == "tag" else ("first", None))
    assert sort_rows(pinned.to_table().to_pylist()) == expected_rows

    hr.delete_inputs(table, ["withdrawn"])
    with pytest.raises(TableError, match=f"its {kind} 'first' keeps a version"):
        hr.export_table(table, target, "lance")

    (dataset.tags if kind == "tag" else dataset.branches).delete("first")
    hr.export_table(table, target, "lance")
    assert not any(b"withdrawn" in data for data in read_files(target).values())


def test_moved_target_gets_its_new_paths_without_a_copy(tmp_path, table, target):
    hr.export_table(table, tmp_path / "earlier", "iceberg")
    (tmp_path / "earlier").rename(target)

    assert hr.export_table(table, target, "iceberg").copied_count == 0

    assert [rows for _, rows in read_versions(target, "iceberg")] == [read_table(table)]


def test_duckdb_reads_a_parquet_export_with_a_glob(table, target):
    hr.export_table(table, target, "parquet")

    rows = duckdb.sql(f"FROM '{target}/**/*.parquet'").to_arrow_table().to_pylist()

    assert sort_rows(rows) == read_table(table)


def assert_refused_unchanged(table, target, format_name, message):
    files = read_files(target)
    with pytest.raises(TableError, match=message):
        hr.export_table(table, target, format_name)
    assert read_files(target) == files


@pytest.mark.parametrize("format_name", FORMATS)
def test_target_with_other_content_is_refused(table, target, format_name):
    lance.write_dataset(pa.table({"a": [1]}), target)

    assert_refused_unchanged(table, target, format_name, "another program has written")


@pytest.mark.parametrize("format_name", FORMATS)
def test_export_of_another_table_is_refused(tmp_path, table, target, format_name):
    run_job(tmp_path / "other", VERSIONS)
    hr.export_table(tmp_path / "other", target, format_name)

    assert_refused_unchanged(table, target, format_name, "export of another table")


def test_export_in_another_format_is_refused(table, target):
    hr.export_table(table, target, "parquet")

    assert_refused_unchanged(table, target, "webdataset", "format='parquet'")


def add_parquet_file(target):
    pq.write_table(pa.table({"a": [1]}), target / "own.parquet")


def append_to_lance(target):
    lance.write_dataset(lance.dataset(target).head(1), target, mode="append")


FOREIGN_WRITES = [
    ("lance", append_to_lance),
    ("lance", lambda target: lance.dataset(target).delete("input_id = 'clip-1'")),
    ("lance", lambda target: lance.dataset(target).update({"value": "7"})),
    ("lance", lambda target: lance.dataset(target).add_columns(pa.field("a", pa.int8()))),
    ("lance", lambda target: lance.dataset(target).drop_columns(["value"])),
    ("lance", lambda target: lance.dataset(target).optimize.compact_files()),
    ("lance", lambda target: lance.dataset(target, version=1).restore()),
    ("iceberg", lambda target: (target / "metadata/v3.metadata.json").write_text("{}")),
    ("iceberg", lambda target: (target / "metadata/v2.metadata.json").write_text("{}")),
    ("iceberg", lambda target: (target / "metadata/00003-a.metadata.json").write_text("{}")),
    ("iceberg", lambda target: max(target.glob("data/*")).unlink()),
    ("parquet", add_parquet_file),
    ("parquet", lambda target: min(target.glob("*.parquet")).unlink()),
    ("webdataset", lambda target: min(target.glob("*.tar")).write_bytes(b"")),
]


@pytest.mark.parametrize(("format_name", "write"), FOREIGN_WRITES)
def test_export_that_another_program_has_changed_is_refused(table, target, format_name, write):
    hr.export_table(table, target, format_name)
    run_job(table, {"second": TWO_ROWS})
    hr.export_table(table, target, format_name)
    write(target)
    run_job(table, {"third": TWO_ROWS})

    assert_refused_unchanged(table, target, format_name, "another program has written")


def test_other_files_beside_an_export_remain(table, target):
    hr.export_table(table, target, "parquet")
    (target / "README.md").write_text("text")
    hr.delete_inputs(table, ["clip-0"])

    hr.export_table(table, target, "parquet")

    assert (target / "README.md").read_text() == "text"


@pytest.mark.parametrize(
    ("table_name", "target_name", "format_name", "message"),
    [
        ("missing", "target", "parquet", "there is no table"),
        ("table", "table/copy", "parquet", "is in the table"),
        ("table", "table", "parquet", "is in the table"),
        ("table", "target", "csv", "format must be one of"),
    ],
)
def test_invalid_arguments_write_nothing(
    tmp_path, table, table_name, target_name, format_name, message
):
    files = read_files(tmp_path)

    with pytest.raises(hr.HeadraceError, match=message):
        hr.export_table(tmp_path / table_name, tmp_path / target_name, format_name)

    assert read_files(tmp_path) == files


@pytest.mark.parametrize("format_name", FORMATS)
def test_missing_live_file_fails_the_export_and_is_named(table, target, format_name):
    path = min(table.glob("_data/*/*.parquet"))
    path.unlink()

    with pytest.raises(hr.HeadraceError, match=path.name):
        hr.export_table(table, target, format_name)
