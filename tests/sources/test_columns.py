"""Columns that a manifest stores in directory names or as INT96, or does not have."""

import datetime

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

import headrace as hr
from headrace.errors import ManifestError
from tests.support.manifests import read_unique_rows

PARTITION_COLUMNS = {
    "language": ["en/US", "a=b c", None],
    "year": [2024, None, -1],
    "speaker": ["007", "7", "8"],
    "is_valid": [False, True, None],
    "answer": ["false", "0", "true"],
}


def read_rows(pattern, directory, **options):
    rows = read_unique_rows(hr.read_manifest(pattern, **options).source, directory)
    return sorted(rows, key=lambda row: row["input_id"])


def write_partitions(directory, partition_names, file_format="parquet"):
    table = pa.table({"id": ["a", "b", "c"], "uri": ["/a", "/b", "/c"], **PARTITION_COLUMNS})
    ds.write_dataset(
        table,
        directory,
        format=file_format,
        partitioning=partition_names,
        partitioning_flavor="hive",
    )
    return [row | {"input_id": row["id"]} for row in table.to_pylist()]


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
@pytest.mark.parametrize("pattern", ["", "/", "/language=*/**"])
def test_directories_below_the_pattern_are_partition_columns(tmp_path, pattern, file_format):
    expected_rows = write_partitions(tmp_path / "week=2", list(PARTITION_COLUMNS), file_format)

    assert read_rows(f"{tmp_path}/week=2{pattern}", tmp_path, id_column="id") == expected_rows


@pytest.mark.parametrize("partition_names", [["id"], ["id", "uri", "year"]])
def test_key_columns_may_be_partition_columns(tmp_path, partition_names):
    expected_rows = write_partitions(tmp_path / "clips", partition_names)

    rows = read_rows(tmp_path / "clips", tmp_path, id_column="id", version_column="year")

    assert rows == expected_rows


def test_stored_column_overrides_its_directory_name(tmp_path):
    (directory := tmp_path / "clips/speaker=7").mkdir(parents=True)
    pq.write_table(pa.table({"uri": ["/a"], "speaker": ["7"]}), directory / "0.parquet")

    assert read_rows(tmp_path / "clips", tmp_path)[0]["speaker"] == "7"


def test_int96_timestamps_keep_their_value_in_any_year(tmp_path):
    times = [datetime.datetime(year, 12, 31, microsecond=1) for year in (1, 2024, 9999)]
    table = pa.table({"uri": ["a", "b", "c"], "time": times, "times": [[time] for time in times]})
    path = tmp_path / "clips.parquet"
    pq.write_table(table, path, use_deprecated_int96_timestamps=True, store_schema=False)

    rows = read_rows(path, tmp_path)

    assert [(row["time"], row["times"]) for row in rows] == [(time, [time]) for time in times]


@pytest.mark.parametrize("suffix", ["csv", "jsonl", "parquet"])
def test_manifest_with_ids_needs_no_uri_column(tmp_path, suffix):
    path = tmp_path / f"prompts.{suffix}"
    if suffix == "parquet":
        pq.write_table(pa.table({"id": ["a", "a"], "text": ["dog", "dog"]}), path)
    else:
        texts = {"csv": "id,text\na,dog\na,dog\n", "jsonl": '{"id": "a", "text": "dog"}\n' * 2}
        path.write_text(texts[suffix])

    assert read_rows(path, tmp_path, id_column="id") == [
        {"id": "a", "text": "dog", "input_id": "a"}
    ]
    with pytest.raises(ManifestError, match="or id_column if there are no URIs"):
        read_rows(path, tmp_path)
    with pytest.raises(ManifestError, match="no column matches uri_column='path'"):
        read_rows(path, tmp_path, id_column="id", uri_column="path")
