import array
from collections import deque

import pandas as pd
import pytest

from headrace.batch.columns import stack_values


@pytest.mark.parametrize(
    "value", [range(2), deque([0, 1]), array.array("i", [0, 1]), pd.Series([0, 1])]
)
def test_list_of_numeric_sequences_is_stacked(value):
    assert stack_values([value] * 3).shape == (3, 2)
