import itertools
import json
import subprocess
import sys
from contextlib import closing
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from functools import reduce
from pathlib import Path

import duckdb
import numpy as np
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from hypothesis import given, settings
from hypothesis import strategies as st

from headrace.batch.columns import Columns
from headrace.errors import StageOutputError, TableError
from headrace.table.schema.column_types import format_type
from headrace.table.schema.table_schema import decode_schema, has_retyped_columns, merge_schemas
from headrace.table.writing.retyping import convert_rows, needs_conversion
from tests.support.table_jobs import start_job
from tests.support.writer_driver import WriterFactory

NOON = datetime(2024, 5, 6, 12, tzinfo=UTC)
CYCLIC_LIST = []
CYCLIC_LIST.append(CYCLIC_LIST)

# The returned value, its Delta type and the value that a reader gets.
STORED_VALUES = [
    (None, "void", None),
    (True, "boolean", True),
    (-(2**63), "long", -(2**63)),
    (0.1, "double", 0.1),
    ("é\0b", "string", "é\0b"),
    (np.str_("a"), "string", "a"),
    (b"\xff\0", "binary", b"\xff\0"),
    (memoryview(b"abcd")[::2], "binary", b"ac"),
    (Decimal("1.25"), "decimal(38,18)", Decimal("1.25")),
    (NOON.date(), "date", NOON.date()),
    (NOON.replace(tzinfo=None), "timestamp", NOON),
    (NOON.astimezone(timezone(timedelta(hours=9))), "timestamp", NOON),
    (np.datetime64("2024-05-06"), "date", NOON.date()),
    (np.array(["2024-05-06T12", "NaT"], "M8[ns]"), "array<timestamp>", [NOON, None]),
    (np.bool_(True), "boolean", True),
    (np.array(7, np.int32), "integer", 7),
    (np.uint64(2**64 - 1), "decimal(20,0)", 2**64 - 1),
    (np.float16(1.5), "float", 1.5),
    (np.array([True, False]), "array<boolean>", [True, False]),
    (np.array([-128], np.int8), "array<byte>", [-128]),
    (np.array([255], np.uint8), "array<short>", [255]),
    (np.array([65535], np.uint16), "array<integer>", [65535]),
    (np.array([2**32 - 1], ">u4"), "array<long>", [2**32 - 1]),
    (np.array([2**64 - 1], np.uint64), "array<decimal(20,0)>", [2**64 - 1]),
    (np.array([1 + 2**-23], np.float32), "array<float>", [1 + 2**-23]),
    (np.array(["a\0b", ""]), "array<string>", ["a\0b", ""]),
    (np.array(["a"], "T"), "array<string>", ["a"]),
    (np.arange(4).reshape(2, 2, 1).T, "array<array<array<long>>>", [[[0, 2], [1, 3]]]),
    (np.zeros((2, 0)), "array<array<void>>", [[], []]),
    ([], "array<void>", []),
    ({}, "void", None),
    ((1, None, 2.5, np.float32(4)), "array<double>", [1.0, None, 2.5, 4.0]),
    ([np.array([1]), np.array([]), None, [2]], "array<array<long>>", [[1], [], None, [2]]),
    (
        [{"b": ["x"]}, None, {"a": 1}],
        "array<struct<a: long, b: array<string>>>",
        [{"a": None, "b": ["x"]}, None, {"a": 1, "b": None}],
    ),
]


@pytest.fixture
def factory(tmp_path):
    with WriterFactory(tmp_path) as factory:
        yield factory


def commit_bundles(table_uri, bundles):
    with closing(start_job(table_uri)) as committer:
        for bundle in bundles:
            committer.commit([bundle], [])
        committer.finish()


def assert_readers_return(table_uri, expected_rows):
    table = DeltaTable(table_uri)
    results = {
        "deltalake": table.to_pyarrow_table(engine="datafusion"),
        "polars": polars.read_delta(table_uri).to_arrow(),
        "duckdb": duckdb.from_arrow(table.to_pyarrow_dataset()).to_arrow_table(),
    }
    for reader, result in results.items():
        rows = sorted(
            result.drop_columns("row_index").to_pylist(), key=lambda row: row.pop("input_id")
        )
        assert rows == expected_rows, reader


@pytest.mark.parametrize(("value", "expected_type", "expected_value"), STORED_VALUES)
def test_value_is_stored_without_loss(factory, value, expected_type, expected_value):
    driver = factory.open_driver()
    is_numpy = isinstance(value, np.ndarray | np.generic)
    column = np.array([value]) if is_numpy else np.fromiter([value], object)

    driver.write_inputs([[{"x": None}, {"x": value}], [Columns(x=column)]])

    assert [row.get("x") for row in driver.read_rows()] == [None, expected_value, expected_value]
    assert format_type(decode_schema(driver.bundles[0].schema).columns["x"]) == expected_type


def test_other_engines_read_every_type(factory):
    driver = factory.open_driver()
    driver.write_inputs([[{f"x{index}": case[0] for index, case in enumerate(STORED_VALUES)}]])
    commit_bundles(factory.table_uri, driver.bundles)

    expected_row = {f"x{index}": case[2] for index, case in enumerate(STORED_VALUES)}
    assert_readers_return(factory.table_uri, [expected_row])


def test_schemas_of_independent_writers_merge_in_any_order(factory):
    rows = [
        {"tags": [], "box": None, "score": 0.5},
        {"score": 0.1, "box": {"y": 2}, "tags": ["a"]},
        {"box": {"x": 1}, "file name": "n"},
    ]
    bundles = []
    for position, row in enumerate(rows):
        driver = factory.open_driver()
        driver.write_inputs([[row]], position)
        bundles += driver.bundles

    orders = itertools.permutations(bundle.schema for bundle in bundles)
    assert len({reduce(merge_schemas, schemas, None) for schemas in orders}) == 1
    commit_bundles(factory.table_uri, bundles)
    assert_readers_return(
        factory.table_uri,
        [
            {"tags": [], "box": None, "score": 0.5, "file name": None},
            {"tags": ["a"], "box": {"x": None, "y": 2}, "score": 0.1, "file name": None},
            {"tags": None, "box": {"x": 1, "y": None}, "score": None, "file name": "n"},
        ],
    )


@pytest.mark.parametrize(
    ("row", "expected_message"),
    [
        ({"x": Path("a")}, "'x' has type PosixPath"),
        ({"x": {"y": [{1}]}}, "'x.y[]' has type set"),
        ({"x": np.zeros(1, np.complex64)}, "type complex64"),
        ({"x": np.timedelta64(1, "s")}, "type timedelta64"),
        ({"x": np.ma.array([1], mask=[True])}, "masked array"),
        ({"x": 2**63}, "outside the range"),
        ({"x": "\ud800"}, "not valid Unicode"),
        ({"x": Decimal("1e-19")}, "cannot hold"),
        ({"x": Decimal("Infinity")}, "cannot hold"),
        ({"x": np.datetime64(1, "ns")}, "whole microseconds"),
        ({"x": np.datetime64("12000-01-01")}, "years 1 to 9999"),
        ({"x": [1.5, True]}, "type boolean, but other rows have type double"),
        ({"x": ["a", b"b"]}, "type binary, but other rows have type string"),
        ({"x": [date(2024, 1, 1), NOON]}, "type timestamp, but other rows have type date"),
        ({"x": {1: "a"}}, "key 1 of type int"),
        ({"x": CYCLIC_LIST}, "nested more than 16 levels"),
        ({"x": np.zeros([1] * 17)}, "nested more than 16 levels"),
        ({"x": np.broadcast_to(0.0, 2**28)}, "exceeds the limit of 1.0 GiB"),
        ({"Input_ID": "a"}, "letter case"),
    ],
)
def test_invalid_value_rejects_only_its_attempt(factory, row, expected_message):
    driver = factory.open_driver()

    driver.write_inputs([[{"score": 0.5}], [{"extra": 1}, row], [{"score": 1.5}]])

    assert list(driver.errors) == [1]
    assert isinstance(driver.errors[1], StageOutputError)
    assert expected_message in str(driver.errors[1])
    assert driver.read_rows() == [
        {"input_id": "input-0", "row_index": 0, "score": 0.5},
        {"input_id": "input-2", "row_index": 0, "score": 1.5},
    ]


@pytest.mark.parametrize("row_count", [1, 10_000])
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    ("row", "expected_message"),
    [({"x": 2**53 + 1}, "type long"), ({"x": [0.5]}, "array<double>"), ({"X": 0.5}, "letter case")],
)
def test_inputs_with_irreconcilable_types_fail_the_job_in_any_order(
    factory, row, expected_message, order, row_count
):
    driver = factory.open_driver()

    driver.write_inputs([[{"x": 0.5}] * row_count, [row] * row_count][::order])

    assert not driver.errors
    with pytest.raises(TableError, match=expected_message):
        merge_schemas(*(bundle.schema for bundle in driver.bundles))


NUMBERS = [3, 2**24 + 1, 2**53 + 1, 0.1, np.uint8(255), np.uint64(2**63), np.float32(0.5)]
VALUES = st.recursive(
    st.sampled_from([None, True, "a", Decimal("0.1"), *NUMBERS]),
    lambda values: st.lists(values, max_size=3),
    max_leaves=4,
)


def convert_to_python(value):
    if isinstance(value, list):
        return [convert_to_python(element) for element in value]
    return value.item() if isinstance(value, np.generic) else value


@settings(deadline=None)
@given(st.lists(st.lists(VALUES, max_size=5), max_size=3))
def test_any_mix_of_values_is_stored_exactly_or_rejected(tmp_path_factory, row_groups):
    with WriterFactory(tmp_path_factory.mktemp("mixed")) as factory:
        driver = factory.open_driver()
        for values in row_groups:
            driver.write_inputs([[{"x": value}] for value in values], len(driver.reported_ids))

        inputs = enumerate(itertools.chain.from_iterable(row_groups))
        expected_values = [value for position, value in inputs if position not in driver.errors]
        rows = sorted(driver.read_rows(), key=lambda row: int(row["input_id"].split("-")[1]))
        assert [row.get("x") for row in rows] == convert_to_python(expected_values)


@pytest.mark.parametrize("values", [[1, 2.5], [2.5, 1]])
def test_ints_and_floats_in_one_row_group_become_doubles(factory, values):
    driver = factory.open_driver()
    driver.write_inputs([[{"x": value}] for value in values])
    assert [row["x"] for row in driver.read_rows()] == values


@pytest.mark.parametrize("row_count", [1, 10_000])
def test_wider_type_starts_a_new_bundle(factory, row_count):
    driver = factory.open_driver(buffer_limit_bytes=64 * 1024)
    driver.add_segment(0, [{"x": 1}] * 10_000)
    driver.add_segment(1, [{"x": 2.5}] * row_count)
    driver.add_segment(2, [{"x": 3}])

    driver.close_bundle(3)

    assert [list(bundle.positions) for bundle in driver.bundles] == [[0], [1, 2]]
    for bundle, expected_type in zip(driver.bundles, (int, float), strict=True):
        assert {type(row["x"]) for row in driver.read_rows([bundle])} == {expected_type}


def test_writer_adopts_the_wider_types_of_the_table(factory):
    other, driver = factory.open_driver(), factory.open_driver()
    other.write_inputs([[{"x": [0.5]}]])
    driver.write_inputs([[{"x": []}]], first_position=1)

    driver.writer.adopt_schema(other.bundles[0].schema)
    driver.write_inputs([[{"x": []}], [{"x": [1]}]], first_position=2)

    assert driver.bundles[1].schema == other.bundles[0].schema


def write_separately(factory, values):
    """Return one bundle per value, each from a writer of another job."""
    bundles = []
    for position, value in enumerate(values):
        driver = factory.open_driver(job_id=f"job-{position}")
        driver.write_inputs([[{"x": value}]], position)
        bundles += driver.bundles
    return bundles


def merge_column_types(schemas):
    try:
        return decode_schema(reduce(merge_schemas, schemas)).columns["x"]
    except TableError:
        return None


MERGED_VALUES = [
    ([0, 0.5], "double"),
    ([np.int32(1), np.int64(2**40), np.int8(1)], "long"),
    ([np.float32(0.5), 0, np.uint8(3)], "float"),
    ([np.float32(0.5), 0, 2**24 + 1], "double"),
    ([-1, np.uint64(2**64 - 1), np.int8(1)], "decimal(20,0)"),
    ([np.uint64(2**53), 0.5], "double"),
    ([np.int8(1), 2**62, np.uint64(2**64 - 1), Decimal("0.5")], "decimal(38,18)"),
    ([None, [], [None], [[]], [[1], None], [[0.5]]], "array<array<double>>"),
    ([[], [{"a": None}], [{"a": 1, "b": []}]], "array<struct<a: long, b: array<void>>>"),
]


@pytest.mark.parametrize(("values", "expected_type"), MERGED_VALUES)
def test_schema_is_independent_of_order_and_stored_values_convert_exactly(
    factory, values, expected_type
):
    bundles = write_separately(factory, values)
    schemas = [bundle.schema for bundle in bundles]
    together = factory.open_driver()
    together.write_inputs([[{"x": value}] for value in values])

    merged_types = [merge_column_types(order) for order in itertools.permutations(schemas)]
    table_schema = reduce(merge_schemas, schemas)

    assert set(map(format_type, merged_types)) == {expected_type}
    assert merged_types[0] == decode_schema(together.bundles[0].schema).columns["x"]
    for bundle, expected_row in zip(bundles, together.read_rows(), strict=True):
        rows = pq.read_table(Path(factory.table_uri, bundle.files[0].path))
        converted = convert_rows(rows, table_schema)
        assert converted.to_pylist()[0].get("x") == expected_row["x"]
        assert not needs_conversion(converted.schema, table_schema)
        if needs_conversion(rows.schema, table_schema):
            assert has_retyped_columns(bundle.schema, table_schema)
        assert '"type":"void"' not in bundle.schema and '"elementType":"void"' not in bundle.schema


@pytest.mark.parametrize("values", [[0, 2**53 + 1, 0.5], [1, "a"], [[], [1], {"a": 1}]])
def test_values_without_a_common_type_are_refused_in_any_order(factory, values):
    schemas = [bundle.schema for bundle in write_separately(factory, values)]
    assert {merge_column_types(order) for order in itertools.permutations(schemas)} == {None}


@pytest.mark.parametrize("stored_type", [pa.int64(), pa.decimal128(20, 0)])
def test_conversion_that_would_round_a_stored_value_is_refused(factory, stored_type):
    [bundle] = write_separately(factory, [0.5])
    with pytest.raises(TableError, match="'x' needs type double"):
        convert_rows(pa.table({"x": pa.array([2**53 + 1], stored_type)}), bundle.schema)


def test_merging_keeps_what_other_programs_set_on_a_field(factory):
    first, second = write_separately(factory, [1, 0.5])
    struct = json.loads(first.schema)
    struct["fields"][2] |= {"nullable": False, "metadata": {"comment": "a score"}}

    field = json.loads(merge_schemas(json.dumps(struct), second.schema))["fields"][2]

    assert field == struct["fields"][2] | {"type": "double"}


def test_conflict_with_an_earlier_job_gets_a_bundle_that_is_refused(factory):
    [first] = write_separately(factory, [0.5])
    second = factory.open_driver(job_id="second", schema=first.schema)

    second.write_inputs([[{"x": "a"}], [{"x": "b"}]])

    assert not second.errors
    [bundle] = second.bundles
    with pytest.raises(TableError, match="'x' has type string, but other rows have type double"):
        merge_schemas(first.schema, bundle.schema)


def test_later_job_converts_exact_values_to_the_table_types(factory):
    first = factory.open_driver(job_id="first")
    first.write_inputs([[{"x": np.float32(1), "y": "a", "z": np.uint64(1)}]])
    table_schema = first.bundles[0].schema
    second = factory.open_driver(job_id="second", schema=table_schema)

    second.write_inputs([[{"z": 4, "y": None, "x": 3}]])

    assert not has_retyped_columns(table_schema, second.bundles[0].schema)
    assert [(row["x"], row["y"], row["z"]) for row in second.read_rows()] == [(3.0, None, 4)]


def test_schema_module_imports_neither_numpy_nor_arrow():
    module = "headrace.table.schema.table_schema"
    script = f"import sys, {module}; print({{'numpy', 'pyarrow'}} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "set()\n"
