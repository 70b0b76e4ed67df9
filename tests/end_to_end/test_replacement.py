"""Replacement in files of every column type, whichever program wrote them."""

from datetime import UTC, date, datetime

import duckdb
import numpy as np
import polars
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable

import headrace as hr
from headrace.table.maintenance.compaction import compact_table
from tests.support.table_runs import list_live_files, write_log_entry


def build_row(row):
    number = row["number"]
    return {
        "number": number,
        "embedding": np.full((2, 2), number, np.float32),
        "thumbnail": bytes([number]),
        "boxes": [{"label": str(number), "area": np.int16(number)}],
        "day": date(2020, 1, number),
        "time": datetime(2020, 1, number, tzinfo=UTC),
        "caption": None,
    }


def delete_with_deltalake(table):
    DeltaTable(table).delete("input_id = 'unlisted'")


def optimize_like_spark(table):
    """Spark stores timestamps as INT96, and no Arrow schema."""
    paths = list_live_files(table)
    rows = pq.read_table([table / path for path in paths], partitioning=None)
    path = table / "part-0.parquet"
    pq.write_table(rows, path, use_deprecated_int96_timestamps=True, store_schema=False)
    add = {"path": path.name, "size": path.stat().st_size, "partitionValues": {}}
    actions = [{"remove": {"path": name, "dataChange": False}} for name in paths]
    write_log_entry(table, [*actions, {"add": add | {"modificationTime": 0, "dataChange": False}}])


@pytest.mark.parametrize(
    "rewrite_files", [compact_table, delete_with_deltalake, optimize_like_spark]
)
def test_unchanged_rows_keep_their_values_for_every_reader(cluster, tmp_path, rewrite_files):
    def run_job(numbers):
        items = [{"id": name, "number": number} for name, number in numbers.items()]
        pipeline = hr.from_items(items, id_column="id").map(build_row).write_delta(tmp_path)
        return cluster.client.submit(pipeline).wait()

    run_job({"a": 1, "b": 2, "unlisted": 9})
    run_job({"c": 3})
    rewrite_files(tmp_path)

    assert run_job({"a": 4, "b": 2, "c": 3}).changed_count == 1
    hr.delete_inputs(tmp_path, ["c", "unlisted"])

    expected_rows = [
        {"input_id": name, "row_index": 0}
        | build_row({"number": number})
        | {"embedding": [[number] * 2] * 2}
        for name, number in (("a", 4), ("b", 2))
    ]
    dataset = DeltaTable(tmp_path).to_pyarrow_dataset()
    for rows in (
        dataset.to_table(),
        polars.read_delta(str(tmp_path)).to_arrow(),
        duckdb.from_arrow(dataset).to_arrow_table(),
    ):
        assert sorted(rows.to_pylist(), key=lambda row: row["input_id"]) == expected_rows
    for path in list_live_files(tmp_path):
        assert str(pq.read_schema(tmp_path / path).field("time").type) == "timestamp[us, tz=UTC]"


@pytest.mark.slow
def test_replacement_and_compaction_keep_each_week_in_its_own_files(cluster, tmp_path):
    def run_job(days, version):
        items = [{"day": day, "version": version} for day in days]
        rows = hr.from_items(items, id_column="day").map(lambda row: row | {"x": np.ones(20_000)})
        cluster.client.submit(rows.write_delta(tmp_path, on_change="keep")).wait()

    def list_weeks_by_file():
        files = map(pq.read_table, DeltaTable(tmp_path).file_uris())
        return sorted(sorted({day // 7 for day in file["day"].to_pylist()}) for file in files)

    for week in range(3):
        run_job(range(7 * week, 7 * week + 7), 0)

    for version, days in enumerate([range(0, 21, 2), range(0, 21, 3), range(21)], 1):
        run_job(sorted(days, key=lambda day: day % 7), version)
        assert set(map(len, list_weeks_by_file())) == {1}
        compact_table(tmp_path)
        DeltaTable(tmp_path).create_checkpoint()

    assert list_weeks_by_file() == [[0], [1], [2]]


def test_rows_that_an_input_has_already_lost_do_not_count_as_removed(cluster, tmp_path):
    def run_job(**row_counts):
        items = [{"id": name, "count": count} for name, count in row_counts.items()]
        rows = hr.from_items(items, id_column="id").flat_map(lambda row: [row] * row["count"])
        cluster.client.submit(rows.write_delta(tmp_path, on_change="keep")).wait()

    run_job(a=2, b=2)
    compact_table(tmp_path)
    run_job(a=0)
    run_job(a=1)

    assert sorted(polars.read_delta(tmp_path)["id"]) == ["a", "b", "b"]
