"""The order of a batch that is too large to copy is checked with its first rows."""

import os
from unittest.mock import MagicMock

import numpy as np
import pytest

import headrace as hr
from headrace.batch.columns import Columns, iterate_rows
from headrace.executor.runners.batch_call import BatchCaller, Call
from headrace.executor.runners.row_slices import RowSlice
from headrace.executor.state_checks.row_order import RowOrderError
from headrace.units import MIB


@pytest.mark.parametrize("is_columnar", [False, True])
@pytest.mark.parametrize("returns_frames", [False, True])
@pytest.mark.parametrize("is_sorted", [False, True])
def test_large_batch_is_refused_only_if_it_is_sorted(is_sorted, returns_frames, is_columnar):
    def score_batch(batch):
        scores = 0.5 + (np.sort(batch["n"]) if is_sorted else batch["n"])
        return {"score": scores} | ({"frame": batch["frame"]} if returns_frames else {})

    numbers = np.arange(64) * 37 % 64
    columns = Columns(n=numbers, frame=np.outer(numbers, np.ones(MIB // 8)))
    context = MagicMock()
    spec = hr.from_items([0]).map_batches(score_batch).write_delta("table").build_job_spec()
    context.config.stages, context.config.budget_bytes = spec.stages[:1], 256 * MIB
    chunks = [columns.slice_rows(0, 3), columns.slice_rows(3, 64)]
    chunks = chunks if is_columnar else list(iterate_rows(columns))
    call, caller = Call([RowSlice(MagicMock(row_count=64), chunks, None)]), BatchCaller(context)
    call.is_consumed.set()

    caller.calls.put(call)
    caller.calls.put(EOFError())
    with pytest.raises(EOFError):
        caller.serve_forever()
    os.close(caller.result_fd)

    if is_sorted:
        assert isinstance(call.result, RowOrderError)
    else:
        np.testing.assert_equal(dict(call.result), score_batch(columns))
