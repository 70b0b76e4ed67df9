"""Only some batches are probed. See journal/bugs/reordered-batch.md."""

import numpy as np
import pytest

from headrace.executor.state_checks.row_order import RowOrderError
from tests.executor.test_order_probe import run_batches


@pytest.mark.xfail(strict=True, reason="only the first batches, the 8th and the 64th are probed")
def test_reordering_of_a_batch_that_is_not_probed_is_refused():
    def reverse_large_values(values):
        return 0.5 + (values[::-1] if values.max() > 100 else values)

    with pytest.raises(RowOrderError):
        run_batches(reverse_large_values, [[1, 2, 3]] * 4 + [[101, 102, 103]])


@pytest.mark.xfail(strict=True, reason="two rows exceed the memory of a probe")
def test_reordering_of_rows_that_exceed_a_probe_is_refused():
    def reverse_rows(values):
        return np.outer(values[::-1] + 0.5, np.ones(100_000))

    with pytest.raises(RowOrderError):
        run_batches(reverse_rows, [[1, 2, 3]], max_copy_bytes=1e6)
