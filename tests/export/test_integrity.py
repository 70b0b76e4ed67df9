"""An export deletes only its own verified files, and succeeds only on a readable target."""

import os
import shutil

import lance
import obstore.store
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.io.pyarrow import pyarrow_to_schema
from pyiceberg.table import StaticTable

import headrace as hr
from headrace.errors import TableError
from headrace.export.formats import iceberg
from headrace.storage.store import open_store
from tests.support.exports import VERSIONED_FORMATS, read_export, read_table, read_versions
from tests.support.table_runs import TWO_ROWS, run_job

VERSIONS = {f"clip-{index}": TWO_ROWS for index in range(8)}


@pytest.fixture
def table(tmp_path):
    run_job(tmp_path / "table", VERSIONS)
    return tmp_path / "table"


@pytest.fixture
def target(tmp_path):
    return tmp_path / "target"


def check_field_ids(target):
    """Each field of each file, at any depth, must have the id and type of the table's field."""
    export = StaticTable.from_metadata(str(target))
    tasks = export.scan().plan_files()
    for task in tasks:
        for field in pyarrow_to_schema(pq.read_schema(task.file.file_path)).fields:
            assert field == export.schema().find_field(field.name)
    assert tasks


def test_iceberg_files_have_the_field_ids_of_an_evolving_schema(write_rows, target):
    boxes = [{"label": "cat", "corners": [[1.5, 2.5]]}]
    for index, row in enumerate(
        [
            {"boxes": boxes, "size": 1, "empty": None},
            {"boxes": boxes, "area": {"value": 2}, "empty": [1]},
            {"size": 1.5},
        ]
    ):
        table = write_rows({str(index): [row]})
        hr.export_table(table, target, "iceberg")

        check_field_ids(target)
        assert len(read_export(target, "iceberg")) == index + 1


def test_iceberg_files_without_field_ids_are_replaced(table, target, monkeypatch):
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr(iceberg, "set_field_ids", lambda *_: None)
        earlier_release.setattr(iceberg.IcebergFormat, "file_version", 0)
        file_count = hr.export_table(table, target, "iceberg").file_count

    assert hr.export_table(table, target, "iceberg").copied_count == file_count

    check_field_ids(target)
    assert [rows for _, rows in read_versions(target, "iceberg")] == [read_table(table)] * 2
    assert hr.export_table(table, target, "iceberg").copied_count == 0


@pytest.mark.parametrize("directory_name", ["dataset-shards", "data/shards", "_headrace/exports"])
def test_files_of_another_export_in_the_target_stay(table, target, directory_name):
    hr.export_table(table, target, "lance")
    hr.export_table(table, target / directory_name, "parquet")

    hr.export_table(table, target, "lance")

    assert read_export(target / directory_name, "parquet") == read_table(table)
    assert hr.export_table(table, target / directory_name, "parquet").copied_count == 0


@pytest.mark.parametrize("select_path", [min, max])
@pytest.mark.parametrize(
    ("format_name", "pattern"), [("lance", "data/*.lance"), ("iceberg", "metadata/*.avro")]
)
def test_truncated_file_is_refused(table, target, format_name, pattern, select_path):
    hr.export_table(table, target, format_name)
    os.truncate(path := select_path(target.glob(pattern)), 100)

    with pytest.raises(TableError, match=path.name):
        hr.export_table(table, target, format_name)


@pytest.mark.parametrize("format_name", VERSIONED_FORMATS)
def test_deletion_from_a_restored_table_erases_older_versions(table, target, format_name):
    backup = shutil.copytree(table, table.with_name("backup"))
    hr.delete_inputs(table, ["clip-1"])
    hr.export_table(table, target, format_name)
    shutil.rmtree(table)
    shutil.copytree(backup, table)

    hr.delete_inputs(table, ["clip-7"])
    hr.export_table(table, target, format_name)

    assert [rows for _, rows in read_versions(target, format_name)] == [read_table(table)]


def test_rebuilt_text_index_keeps_its_options_and_the_delta_version(write_rows, target):
    table = write_rows({str(index): [{"text": f"{str(index) * 64} logo"}] for index in range(3)})
    hr.export_table(table, target, "lance")
    options = {"max_token_length": None, "custom_stop_words": ["logo"]}
    lance.dataset(target).create_scalar_index("text", "INVERTED", **options)
    hr.delete_inputs(table, ["0"])

    result = hr.export_table(table, target, "lance")

    dataset = lance.dataset(target)
    assert dataset.to_table(full_text_query="2" * 64)["input_id"].to_pylist() == ["2"]
    assert dataset.to_table(full_text_query="logo").num_rows == 0
    assert read_versions(target, "lance") == [(result.table_version, read_table(table))]


@pytest.mark.parametrize("partial_content", [None, b""], ids=["no object", "incomplete object"])
def test_copy_that_fails_without_an_error_loses_no_file(
    table, s3_uri, monkeypatch, partial_content
):
    copy_object, failed_keys = obstore.store.S3Store.copy, set()

    def fail_first_copy(client, key, new_key):
        if key in failed_keys:
            copy_object(client, key, new_key)
        elif partial_content is not None:
            client.put(new_key, partial_content)
        failed_keys.add(key)

    monkeypatch.setattr(obstore.store.S3Store, "copy", fail_first_copy)
    monkeypatch.setattr("headrace.storage.backends.object_store._PENDING_COPY_TIMEOUT_S", 0)

    hr.export_table(table, f"{s3_uri}/export", "parquet")

    store = open_store(f"{s3_uri}/export")
    paths = [info.path for info in store.list_objects("") if info.path.startswith("part-")]
    row_counts = [pq.read_table(pa.BufferReader(store.read(path))).num_rows for path in paths]
    assert failed_keys and sum(row_counts) == len(read_table(table))
