import numpy as np
import pytest

from headrace.executor.row_order import RowOrderError
from tests.executor.test_order_probe import run_batches
from tests.support.expected_failures import build_xfail_param


@pytest.mark.xfail(strict=True, reason="only the first batches, the 8th and the 64th are probed")
def test_reordering_of_a_batch_that_is_not_probed_is_refused():
    def reverse_large_values(values):
        return 0.5 + (values[::-1] if values.max() > 100 else values)

    with pytest.raises(RowOrderError):
        run_batches(reverse_large_values, [[1, 2, 3]] * 4 + [[101, 102, 103]])


@pytest.mark.parametrize(
    "row_bytes",
    [
        8_000,
        build_xfail_param(800_000, reason="two rows exceed a probe", raises=pytest.fail.Exception),
    ],
)
def test_reordering_of_large_rows_is_refused(row_bytes):
    def reverse_rows(values):
        return np.outer(values[::-1] + 0.5, np.ones(row_bytes // 8))

    with pytest.raises(RowOrderError):
        run_batches(reverse_rows, [[1, 2, 3]], max_copy_bytes=1e6)
