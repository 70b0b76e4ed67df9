"""`write_delta(schema=)` converts the values that fit, and fails the inputs of the others."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from headrace.batch.columns import Columns
from headrace.errors import ConfigurationError, TableError
from headrace.table.schema.column_types import ColumnTypeError
from headrace.table.schema.table_schema import get_declaration, has_retyped_columns, merge_schemas
from headrace.table.writing.declaration import (
    check_stored_values,
    decode_declared_fields,
    encode_declared_schema,
)
from headrace.table.writing.writer import Attempt
from tests.support.table_jobs import commit_positions, open_delta_table, start_job
from tests.support.writer_driver import WriterFactory

VECTOR = pa.list_(pa.float32(), 2)
BOX = pa.struct([pa.field("left", pa.uint8(), nullable=False), ("label", pa.string())])


@pytest.fixture
def factory(tmp_path):
    with WriterFactory(tmp_path) as factory:
        yield factory


def declare_columns(**types):
    return encode_declared_schema(pa.schema(types))


def write_as_row_and_as_batch(factory, arrow_type, value):
    driver = factory.open_driver(schema=declare_columns(x=arrow_type))
    column = value[None] if isinstance(value, np.ndarray) else np.fromiter([value], object)
    driver.write_inputs([[{"x": value, "input_id": "own"}], [Columns(x=column)]])
    return driver


@pytest.mark.parametrize(
    ("arrow_type", "value", "expected_value"),
    [
        (pa.float32(), 0.1, float(np.float32(0.1))),
        (pa.int8(), -128, -128),
        (pa.uint64(), 2**64 - 1, 2**64 - 1),
        (pa.decimal128(38, 18), 3, Decimal(3)),
        (pa.large_string(), "a", "a"),
        (VECTOR, np.array([1.0, np.inf]), [1.0, np.inf]),
        (VECTOR, [1, None], [1.0, None]),
        (VECTOR, np.ma.array([1.0, 2.0], mask=[False, True]), [1.0, None]),
        (VECTOR, None, None),
        (pa.list_(VECTOR), np.ones((1, 2), int), [[1.0, 1.0]]),
        (pa.list_(pa.int32()), np.zeros(0), []),
        (pa.list_(BOX), [{"left": 255}], [{"label": None, "left": 255}]),
    ],
)
def test_value_is_stored_with_the_declared_type(factory, arrow_type, value, expected_value):
    driver = write_as_row_and_as_batch(factory, arrow_type, value)

    assert [row["x"] for row in driver.read_rows()] == [expected_value] * 2
    schema = declare_columns(x=arrow_type)
    assert not has_retyped_columns(schema, merge_schemas(schema, driver.bundles[0].schema))


@pytest.mark.parametrize(
    ("arrow_type", "value", "expected_message"),
    [
        (pa.int64(), "1", "'x' has type string, but is declared as int64"),
        (pa.int64(), 1.5, "has type double"),
        (pa.float32(), True, "has type boolean"),
        (pa.string(), 1, "has type long, but is declared as string"),
        (pa.uint64(), -1, "has the value -1"),
        (pa.float64(), 2**53 + 1, "has the value 9007199254740993"),
        (pa.float32(), 2**24 + 1, "has the value 16777217"),
        (pa.float32(), 1e300, "has the value 1e+300"),
        (VECTOR, np.ones(3), "length 3, but is declared as array<float32> of length 2"),
        (VECTOR, np.ones((2, 2)), "has type array<double>"),
        (VECTOR, "ab", "has type string"),
        (BOX, {"label": "a"}, "'x.left' is None"),
        (BOX, {"left": 1, "top": 1}, "'x.top' is not in the declared schema"),
    ],
)
def test_value_that_does_not_fit_fails_its_input(factory, arrow_type, value, expected_message):
    driver = write_as_row_and_as_batch(factory, arrow_type, value)

    assert [expected_message in str(error) for error in driver.errors.values()] == [True] * 2


@pytest.mark.parametrize(
    "schema", [{"x": "int8"}, pa.schema({"x": pa.duration("s")}), pa.schema([("x", VECTOR)] * 2)]
)
def test_invalid_schema_is_refused(schema):
    with pytest.raises(ConfigurationError, match="schema"):
        encode_declared_schema(schema)


def test_batch_of_single_rows_loses_only_the_one_that_does_not_fit(factory):
    driver = factory.open_driver(schema=declare_columns(x=pa.int8()))
    attempts = [Attempt(index, index, str(index)) for index in range(3)]

    driver.writer.add_single_rows(attempts, Columns(x=np.array([1, 300, 3])))
    driver.close_bundle(3)

    assert (list(driver.errors), [row["x"] for row in driver.read_rows()]) == ([1], [1, 3])


def test_declaration_can_add_columns_to_a_table_but_not_change_them(tmp_path):
    commit_positions(start_job(tmp_path), tmp_path, [0])
    with pytest.raises(TableError, match="'value'"):
        start_job(tmp_path, declared_schema=declare_columns(value=pa.int32()))

    committer = start_job(tmp_path, declared_schema=declare_columns(value=pa.int64(), x=VECTOR))
    commit_positions(committer, tmp_path, [1])

    assert open_delta_table(tmp_path).to_pyarrow_dataset().to_table()["x"].to_pylist() == [None] * 4
    with pytest.raises(TableError, match="'x'"):
        start_job(
            tmp_path, declared_schema=declare_columns(value=pa.int64(), x=pa.list_(pa.float32(), 3))
        )


@pytest.mark.parametrize(
    ("arrow_type", "valid_value", "invalid_value", "expected_message"),
    [
        (pa.list_(VECTOR), [[1.0, 2.0], None], [[1.0]], "length 1"),
        (pa.list_(BOX), [None, {"left": 1, "label": "a"}], [{"left": None}], "is None"),
        (BOX, {"left": 255, "label": "a"}, {"left": 256}, "has the value 256"),
    ],
)
def test_nested_stored_values_are_checked(arrow_type, valid_value, invalid_value, expected_message):
    declared = decode_declared_fields(declare_columns(x=arrow_type))["x"]
    values = pa.array([invalid_value, None, valid_value])

    check_stored_values(values[1:], declared, "x")
    with pytest.raises(ColumnTypeError, match=expected_message):
        check_stored_values(values, declared, "x")


def test_declaration_is_committed_with_the_first_rows(tmp_path):
    committer = start_job(tmp_path, declared_schema=declare_columns(x=VECTOR))
    commit_positions(committer, tmp_path, errors=[0])
    assert start_job(tmp_path).schema is None

    schema = declare_columns(value=pa.int64())
    commit_positions(start_job(tmp_path, declared_schema=schema), tmp_path, [1])

    assert get_declaration(start_job(tmp_path).schema) == get_declaration(schema)


def test_job_that_succeeds_without_rows_commits_its_declaration(tmp_path):
    schema = declare_columns(x=VECTOR)

    start_job(tmp_path, declared_schema=schema).finish()

    assert start_job(tmp_path).schema == schema


def test_many_scalar_rows_convert_as_single_ones_do(factory):
    driver = factory.open_driver(schema=declare_columns(x=pa.uint64(), label=pa.string()))
    values = [[*range(10), last_value] for last_value in (10, 2**63, None, -1, 1.5)]

    driver.write_inputs([[{"x": x, "label": "a\0"} for x in rows] for rows in values])

    assert len(driver.errors) == 2
    rows = [(row["x"], row["label"]) for row in driver.read_rows()]
    assert rows == [(x, "a\0") for rows in values[:3] for x in rows]
