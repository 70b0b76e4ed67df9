import collections
import contextlib
import dataclasses
import datetime
import pickle

import msgspec
import numpy as np
import pandas
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from headrace.batch.columns import (
    Columns,
    concatenate_columns,
    convert_to_columns,
    copy_value,
    get_signature,
    validate_batch_output,
)
from headrace.batch.framing import frame_values
from headrace.batch.layout import decode_records, encode_record
from headrace.errors import ProtocolError, StageContractError, StageOutputError


def write_record(record):
    encoded = encode_record(record)
    memory = memoryview(bytearray(encoded.size_bytes))
    encoded.write_to(memory, 0)
    return memory


@pytest.mark.parametrize(
    "value",
    [
        np.arange(24, dtype=np.uint8).reshape(2, 3, 4)[:, ::2, ::-1],
        np.asfortranarray(np.arange(6.0).reshape(2, 3)),
        np.zeros((0, 5), np.float16),
        np.array(7, ">i4"),
        np.array(["a", "bcd"]),
        np.array([None, "x"], object),
        np.array(["2027-01-08"], "datetime64[D]"),
        b"short\0",
        bytes(range(256)) * 100,
        datetime.datetime(2027, 1, 8),
        {"nested": [1, (2, 3)]},
        None,
    ],
    ids=lambda value: type(value).__name__,
)
def test_value_survives_the_arena(value):
    (row,) = decode_records(write_record({"before": 1, "value": value, "after": 2}), copy=True)

    assert list(row) == ["before", "value", "after"]
    assert type(row["value"]) is type(value)
    assert getattr(row["value"], "dtype", None) == getattr(value, "dtype", None)
    np.testing.assert_equal(row["value"], value)


def test_batch_does_not_alias_the_arena():
    memory = write_record({"frame": np.ones(8)})
    batch = concatenate_columns([convert_to_columns(next(decode_records(memory, copy=False)))])

    memory[:] = bytes(len(memory))

    assert batch["frame"].tolist() == [[1.0] * 8]


def test_columns_keep_their_type():
    (record,) = decode_records(write_record(Columns(x=np.arange(3))), copy=True)

    assert record.row_count == 3


@pytest.mark.parametrize("other", [np.zeros((2, 3)), np.zeros((2, 2), np.uint8), None, 1.0])
def test_rows_that_would_need_padding_or_casting_have_different_signatures(other):
    rows = [{"x": np.zeros((2, 2))}, {"x": other}]

    assert len({get_signature(convert_to_columns(row)) for row in rows}) == 2


def test_batch_output_keeps_trailing_zero_bytes_and_ragged_rows():
    output = {"data": [b"a\0", b"b"], "boxes": [np.zeros((1, 4)), np.zeros((2, 4))]}

    columns = validate_batch_output(output, "detect", 2)

    assert columns["data"].tolist() == [b"a\0", b"b"]
    assert [boxes.shape for boxes in columns["boxes"]] == [(1, 4), (2, 4)]


@pytest.mark.parametrize(
    ("output", "expected_text"),
    [(np.zeros(2), "ndarray"), ({}, "empty"), ({"x": [1]}, "1 rows"), ({"x": 1}, "scalar")],
)
def test_invalid_batch_output_names_the_stage_and_the_cause(output, expected_text):
    with pytest.raises(StageOutputError, match=f"'embed'.*{expected_text}"):
        validate_batch_output(output, "embed", 2)


@settings(derandomize=True, max_examples=500, deadline=None)
@given(
    descriptors=st.binary(max_size=20)
    | st.lists(
        st.tuples(
            st.just("x"),
            st.sampled_from(["", "<f4", "|O", "O", "<U3", "|S0", "<i8,O"]) | st.text(max_size=4),
            st.lists(st.integers(-2, 40) | st.integers(0, 2**63), max_size=3),
        ),
        max_size=3,
    ).map(msgspec.msgpack.encode),
    size_bytes=st.integers(0, 300),
)
def test_damaged_record_is_refused_or_stays_inside_its_segment(descriptors, size_bytes):
    data = (frame_values(pickle.dumps({}), descriptors) + bytes(300))[:size_bytes]

    with contextlib.suppress(ProtocolError):
        for record in decode_records(memoryview(data), copy=True):
            assert sum(memoryview(value).nbytes for value in record.values()) <= size_bytes


@dataclasses.dataclass
class Detection:
    box: object


@pytest.mark.parametrize(
    "wrap_buffer",
    [
        lambda buffer: (1, buffer),
        lambda buffer: collections.OrderedDict(box=buffer),
        lambda buffer: np.array([None, buffer], object),
        Detection,
    ],
    ids=["tuple", "dict subclass", "object array", "dataclass"],
)
def test_copy_is_independent_of_a_nested_buffer(wrap_buffer):
    buffer = np.ones(3)
    copied = copy_value(wrap_buffer(buffer))

    buffer[:] = 0

    assert repr(copied) == repr(wrap_buffer(np.ones(3)))


def test_container_of_an_open_file_is_shared():
    with open(__file__, "rb") as file:
        assert copy_value(Detection(file)).box is file


def test_nested_memoryview_is_stored_as_bytes():
    (row,) = decode_records(write_record({"parts": [memoryview(b"abc")]}), copy=True)

    assert row == {"parts": [b"abc"]}


@pytest.mark.parametrize("values", [[2**63 + 1, 1], [2**53 + 1, 0.5], [[2**63 + 1], [1]]])
def test_large_integers_are_not_rounded(values):
    assert validate_batch_output({"hash": values}, "stage", 2)["hash"].tolist() == values
    assert convert_to_columns({"hashes": values})["hashes"].tolist() == [values]


def test_masked_array_keeps_its_mask():
    array = np.ma.masked_equal([[1, -999]], -999)

    for columns in (
        validate_batch_output({"x": array}, "stage", 1),
        validate_batch_output({"x": list(array)}, "stage", 1),
        convert_to_columns({"x": array[0]}),
    ):
        assert concatenate_columns([columns])["x"][0].tolist() == [1, None]


def test_row_size_includes_nested_arrays():
    columns = convert_to_columns({"masks": [{"pixels": np.zeros(1_000_000, np.uint8)}]})

    assert columns.estimate_row_bytes() >= 1_000_000


@pytest.mark.parametrize(
    ("output", "remedy"),
    [({"model": "v1"}, r"\[value\] \* row_count"), (pandas.DataFrame({"x": [1, 2]}), "to_numpy")],
)
def test_refused_batch_result_names_its_remedy(output, remedy):
    with pytest.raises(StageContractError, match=remedy):
        validate_batch_output(output, "stage", 2)
