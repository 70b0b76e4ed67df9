"""Large batches reuse memory, but never memory that the stage can still reach."""

import numpy as np
import pytest

from headrace.batch.columns import Columns
from headrace.executor.buffers import BufferPool
from headrace.units import MIB


def stack_frames(pool, value, row_count=32, dtype="u1"):
    part = Columns({"frame": np.full((1, 2, MIB // 2), value, dtype), "index": np.array([value])})
    return pool.stack_columns([part] * row_count, row_count)["frame"]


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


def test_smaller_batches_release_the_large_buffer():
    pool = BufferPool()
    stack_frames(pool, 1, row_count=64)

    stack_frames(pool, 1, row_count=32)
    assert 32 * MIB <= pool.count_bytes() <= 36 * MIB

    stack_frames(pool, 1, row_count=12)
    assert pool.count_bytes() == 0
