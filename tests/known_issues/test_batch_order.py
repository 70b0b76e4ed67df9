import pytest

from headrace.executor.row_order import RowOrderError
from tests.executor.test_order_probe import run_batches


@pytest.mark.xfail(strict=True, reason="only the first batches, the 8th and the 64th are probed")
def test_reordering_of_a_batch_that_is_not_probed_is_refused():
    def reverse_large_values(values):
        return 0.5 + (values[::-1] if values.max() > 100 else values)

    with pytest.raises(RowOrderError):
        run_batches(reverse_large_values, [[1, 2, 3]] * 4 + [[101, 102, 103]])
