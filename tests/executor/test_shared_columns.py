"""Which columns of a batch result the next call of the stage could overwrite."""

import numpy as np

from headrace.batch.columns import Columns
from headrace.executor.runners.buffers import BufferPool
from headrace.executor.state_checks.isolation import find_shared_columns
from headrace.units import MIB


def test_only_columns_that_the_stage_can_reach_are_shared():
    buffers = BufferPool()
    retained = {"whole": np.zeros(2), "base": np.zeros(4)}
    columns = Columns(
        fresh=np.zeros(2),
        passed_through=buffers.find_array((2, 8 * MIB), np.dtype(np.uint8)),
        retained_input=buffers.find_array((2, 8 * MIB), np.dtype(np.uint8)),
        reused=retained["whole"],
        view=retained["base"][:2],
        foreign=np.frombuffer(bytearray(16)),
        objects=np.array([{}, {}]),
    )
    retained["input"] = columns["retained_input"][0]

    shared_names = find_shared_columns(columns, buffers)

    assert shared_names == ["retained_input", "reused", "view", "foreign", "objects"]
