"""Large batches reuse memory, but never memory that the stage can still reach."""

import numpy as np
import pytest

from headrace.batch.columns import Columns, concatenate_columns, convert_to_columns
from headrace.executor.runners.buffers import BufferPool
from headrace.executor.runners.stacking import prepare_chunks, stack_chunks
from headrace.units import MIB


def stack_frames(pool, value, row_count=32, dtype="u1"):
    part = Columns({"frame": np.full((1, 2, MIB // 2), value, dtype), "index": np.array([value])})
    return stack_chunks([part] * row_count, row_count, pool)["frame"]


@pytest.mark.parametrize("dtype", ["u1", ">i2", "f4"])
def test_released_batch_is_reused_for_one_of_similar_size(dtype):
    pool = BufferPool()
    address = stack_frames(pool, 1, 32, dtype).ctypes.data
    size_bytes = pool.count_bytes()

    frames = stack_frames(pool, 2, 34, dtype)

    assert (frames.ctypes.data, pool.count_bytes()) == (address, size_bytes)
    assert frames.shape == (34, 2, MIB // 2)
    assert frames.dtype.isnative
    assert (frames == 2).all()


@pytest.mark.parametrize(
    "create_view", [lambda frames: frames, lambda frames: frames[3, 1], memoryview, np.from_dlpack]
)
def test_batch_that_the_stage_keeps_is_not_overwritten(create_view):
    pool = BufferPool()
    view = create_view(stack_frames(pool, 1))

    for value in range(2, 8):
        assert (stack_frames(pool, value) == value).all()

    assert (np.asarray(view) == 1).all()


def test_partial_batches_reuse_the_buffer_of_a_full_one():
    pool = BufferPool()
    pool.full_row_count = 64
    address = stack_frames(pool, 1, row_count=64).ctypes.data

    for row_count in (8, 24, 64):
        frames = stack_frames(pool, row_count, row_count)
        assert (frames.ctypes.data, len(frames)) == (address, row_count)
        assert (frames == row_count).all()
        del frames


@pytest.mark.parametrize(("full_row_count", "row_count"), [(12, 12), (64, 7)])
def test_lower_limit_or_few_rows_release_the_buffer_of_a_full_batch(full_row_count, row_count):
    pool = BufferPool()
    stack_frames(pool, 1, row_count=64)

    pool.full_row_count = full_row_count
    stack_frames(pool, 1, row_count)

    assert pool.count_bytes() == 0


def test_smaller_batches_release_the_large_buffer():
    pool = BufferPool()
    stack_frames(pool, 1, row_count=64)

    stack_frames(pool, 1, row_count=32)
    assert 32 * MIB <= pool.count_bytes() <= 36 * MIB

    stack_frames(pool, 1, row_count=12)
    assert pool.count_bytes() == 0


@pytest.mark.parametrize(
    "values",
    [
        [1, 1 - 2**63],
        [2**63, 2**64 - 1],
        [2**70, -(2**70)],
        [True, False],
        [0.1, 2.0],
        ["a", b"b", None],
        [np.float32(0.5), np.float32(2)],
        [np.array(1), np.array(2)],
        [np.ones((0, 3)), np.ones((0, 3))],
        [np.full(2 * MIB, index, ">i2") for index in range(8)],
    ],
)
def test_plain_rows_stack_as_their_columns_do(values):
    rows = [{"value": value} for value in values]
    chunks, signatures = zip(*[prepare_chunks(row)[0] for row in rows], strict=True)

    actual = stack_chunks(chunks, len(rows), BufferPool())["value"]

    expected = concatenate_columns(list(map(convert_to_columns, rows)))["value"]
    assert len(set(signatures)) == 1
    np.testing.assert_array_equal(actual, expected, strict=True)


def test_integers_beyond_int64_do_not_change_the_type_of_other_rows():
    assert prepare_chunks({"hash": 1})[0][1] != prepare_chunks({"hash": 2**63})[0][1]
