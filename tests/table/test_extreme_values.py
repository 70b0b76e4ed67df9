"""Values at the limits of their types are stored exactly, or fail only their own input."""

from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from headrace.sources.result_reader import _convert_column
from headrace.table.reading import data_files
from headrace.table.writing.declaration import encode_declared_schema
from tests.support.writer_driver import WriterFactory


@pytest.fixture
def factory(tmp_path):
    with WriterFactory(tmp_path) as factory:
        yield factory


@pytest.mark.parametrize("text", ["0E+30", "0E-50", "1." + "0" * 80])
def test_decimal_with_insignificant_zeros_is_stored(factory, text):
    driver = factory.open_driver()

    driver.write_inputs([[{"x": Decimal(text)}], [{"x": 2}], [{"x": None}]])

    assert [row["x"] for row in driver.read_rows()] == [Decimal(text), 2, None]


@pytest.mark.parametrize(("limit", "offset_hours"), [(datetime.max, -5), (datetime.min, 5)])
def test_timestamp_outside_the_years_1_to_9999_in_utc_fails_its_input(factory, limit, offset_hours):
    driver = factory.open_driver()
    values = [limit.replace(tzinfo=zone) for zone in (timezone(timedelta(hours=offset_hours)), UTC)]

    driver.write_inputs([[{"x": value}] for value in values])

    assert "years 1 to 9999" in str(driver.errors[0])
    assert [row["x"] for row in driver.read_rows()] == values[1:]


def test_stored_timestamp_after_9999_is_read_beside_other_rows():
    late_time = np.datetime64("10000-01-01T04:00", "us")
    times = pa.array([0, int(late_time.astype(int))], pa.timestamp("us", "UTC"))
    array = pa.StructArray.from_arrays([pa.ListArray.from_arrays([0, 1, 2], times)], ["times"])

    values = _convert_column(array).tolist()

    assert values == [{"times": [datetime(1970, 1, 1, tzinfo=UTC)]}, {"times": [late_time]}]


@pytest.mark.parametrize("value", [np.datetime64("NaT", "us"), np.array("NaT", "M8[s]"), {}])
@pytest.mark.parametrize("is_nullable", [False, True])
def test_value_that_is_stored_as_null_needs_a_nullable_column(factory, value, is_nullable):
    schema = pa.schema([pa.field("x", pa.timestamp("us"), is_nullable)])
    driver = factory.open_driver(schema=encode_declared_schema(schema))

    driver.write_inputs([[{"x": value}]])

    assert [row["x"] for row in driver.read_rows()] == [None] * is_nullable
    assert is_nullable or "nullable=False" in str(driver.errors[0])


def test_large_result_is_sorted_across_its_chunks(monkeypatch):
    monkeypatch.setattr(data_files, "_MAX_CHUNK_BYTES", 1)
    monkeypatch.setattr(data_files, "BATCH_BYTES", 50)
    parts = [("bba", [0, 1, 2]), ("", []), ("aac", [0, 1, 0]), ("cb", [1, 2])]
    schema = pa.schema({"input_id": pa.string(), "row_index": pa.int64()})
    rows = pa.concat_tables(pa.table([list(ids), indexes], schema=schema) for ids, indexes in parts)

    sorted_rows = data_files.sort_rows(rows).to_pydict()

    assert sorted_rows == {"input_id": list("aaabbbcc"), "row_index": [0, 1, 2, 0, 1, 2, 0, 1]}


@pytest.mark.slow
def test_result_with_more_than_2_gib_in_a_column_is_sorted():
    images = pa.array([bytes(1 << 20)] * 100)
    rows = pa.concat_tables(
        pa.table({"input_id": [f"{index:02}"] * 100, "row_index": range(100), "image": images})
        for index in reversed(range(21))
    )

    sorted_rows = data_files.sort_rows(rows)

    assert sorted_rows["input_id"].to_pylist() == sorted(rows["input_id"].to_pylist())
    assert sorted_rows["image"][-1].as_py() == bytes(1 << 20)
