"""A unit that one table has stored passes a shared `filter` again for another table."""

import numpy as np
import pytest

from headrace.executor.runners.unit_ranges import plan_ranges, select_stored_ranges
from headrace.protocol.messages.parts import PartId

FIRST_TABLE_MASK, ALL_TABLES_MASK = 0b01, 0b11


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the filter keeps a row that only one table gets"
)
def test_shared_filter_keeps_each_key_if_one_table_has_stored_more_parts():
    """Both units have one key. The first attempt has kept it in unit 1, which no table stored."""
    part_without_key = PartId(0, "", "digest", 0, 1, table_index=0)

    stored_ranges = select_stored_ranges([part_without_key], "digest", ALL_TABLES_MASK)
    ranges = plan_ranges(np.ones(2), stored_ranges, ALL_TABLES_MASK)

    range_with_key = next(item for item in ranges if not item.is_stored)
    assert range_with_key.table_mask & FIRST_TABLE_MASK
