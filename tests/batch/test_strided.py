import numpy as np
import pytest

from headrace.batch.columns import Columns
from headrace.batch.layout import decode_records, encode_record
from headrace.batch.strided import StridedLayout


def write_rows(columns):
    layout = StridedLayout.from_record(columns.slice_rows(0, 1))
    memory = memoryview(bytearray(layout.record_bytes * columns.row_count))
    layout.write_rows(columns, memory, 0)
    return layout, memory


@pytest.mark.parametrize(
    "column",
    [
        np.arange(120, dtype=np.uint8).reshape(5, 4, 6)[:, ::2, ::-1],
        np.asfortranarray(np.arange(30.0).reshape(5, 2, 3)),
        np.broadcast_to(np.arange(3, dtype=">i2"), (5, 3)),
        np.array(["a", "", "bcd", "é", "f"]),
        np.arange(5).astype("datetime64[D]"),
    ],
    ids=["strided", "fortran", "broadcast", "text", "date"],
)
def test_rows_written_at_once_are_ordinary_records(column):
    columns = Columns(flag=np.arange(5) % 2 == 0, value=column)

    layout, memory = write_rows(columns)

    expected_records = [columns.slice_rows(index, index + 1) for index in range(5)]
    np.testing.assert_equal(list(decode_records(memory, copy=True)), expected_records)
    read_columns = layout.read_rows(memory, 0, 5)
    memory[:] = bytes(len(memory))
    np.testing.assert_equal(read_columns, columns)


@pytest.mark.parametrize("other", [Columns(x=np.zeros(1, np.int64)), Columns(y=np.zeros(1))])
def test_record_of_equal_size_and_another_layout_is_detected(other):
    layout, memory = write_rows(Columns(x=np.arange(3.0)))
    encode_record(other).write_to(memory, 2 * layout.record_bytes)

    assert layout.read_rows(memory, 0, 3) is None


@pytest.mark.parametrize(
    "record",
    [
        {"x": np.zeros(1)},
        Columns(x=np.zeros(2)),
        Columns(x=np.zeros(1), name=np.array(["a"], object)),
        Columns(x=np.zeros(1), boxes=np.zeros((1, 0))),
        Columns(x=np.zeros(1, "i4,f4")),
    ],
    ids=["row", "two rows", "objects", "empty", "structured"],
)
def test_record_with_pickled_values_or_several_rows_has_no_layout(record):
    assert StridedLayout.from_record(record) is None
