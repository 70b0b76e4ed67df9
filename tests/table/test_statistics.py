"""Readers skip files by their statistics, and never skip a file that has a matching row."""

import operator
from datetime import UTC, date, datetime, timedelta

import polars
import pyarrow.dataset as ds
import pytest
from deltalake import DeltaTable

from headrace.table.commit.deletion import delete_inputs
from headrace.table.maintenance import compaction
from headrace.table.maintenance.compaction import compact_table
from tests.support.table_jobs import clean_log
from tests.support.writer_driver import WriterFactory, write_files

START = datetime(2026, 1, 5, microsecond=1500, tzinfo=UTC)


@pytest.fixture
def factory(tmp_path, monkeypatch):
    monkeypatch.setattr(compaction, "_MIN_CLUSTER_BYTES", 1000)
    with WriterFactory(tmp_path) as factory:
        yield factory


def count_opened_files(table_uri, condition):
    return len(list(DeltaTable(table_uri).to_pyarrow_dataset().get_fragments(condition)))


@pytest.mark.parametrize(
    "compute_value",
    [
        lambda week, index: week,
        lambda week, index: f"2026-W{week:02}",
        lambda week, index: START.date() + timedelta(weeks=week, days=index % 7),
        lambda week, index: START + timedelta(weeks=week, minutes=index),
    ],
)
def test_filter_on_a_week_opens_only_its_files(factory, compute_value):
    for week in range(3):
        write_files(factory, [[{"x": compute_value(week, i)} for i in range(60)]] * 2)
    condition = (ds.field("x") >= compute_value(1, 0)) & (ds.field("x") <= compute_value(1, 6))
    assert count_opened_files(factory.table_uri, condition) == 2
    delete_inputs(factory.table_uri, ["input-0", "input-130", "input-300"])

    assert compact_table(factory.table_uri).added_file_count == 3

    assert count_opened_files(factory.table_uri, condition) == 1


def test_compaction_keeps_the_weeks_of_one_job_apart(factory):
    write_files(factory, [[{"week": index % 3}] * 60 for index in range(6)])

    assert compact_table(factory.table_uri).added_file_count == 3

    assert count_opened_files(factory.table_uri, ds.field("week") == 1) == 1


@pytest.mark.slow
@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize(
    "values",
    [
        [-(2**63), 2**53 + 1, 2**63 - 1],
        ["", 'é"\\', "😀"],
        ["a", "b" * 300, "c" * 5000],
        [date(1, 1, 1), date(1969, 12, 31), date(9999, 12, 31)],
        [START.replace(year=1960), START, datetime.max.replace(tzinfo=UTC)],
    ],
)
def test_filters_return_every_matching_row(factory, values, has_checkpoint):
    files = [[values[0], None], [values[1]], values[1:], [None]]
    write_files(factory, [[{"y": 0}]] + [[{"x": value} for value in file] for file in files])
    if has_checkpoint:
        clean_log(factory.table_uri)
    stored_values = [value for file in files for value in file if value is not None]
    dataset = DeltaTable(factory.table_uri).to_pyarrow_dataset()
    frame = polars.scan_delta(factory.table_uri)

    for compare in (operator.eq, operator.lt, operator.ge):
        for bound in values:
            expected_count = sum(compare(value, bound) for value in stored_values)
            assert len(dataset.to_table(filter=compare(ds.field("x"), bound))) == expected_count
            assert len(frame.filter(compare(polars.col("x"), bound)).collect()) == expected_count
    assert len(dataset.to_table(filter=ds.field("x").is_null())) == 3
    assert len(frame.filter(polars.col("x").is_null()).collect()) == 3
