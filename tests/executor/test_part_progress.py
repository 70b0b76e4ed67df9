"""Which units of a running part get a marker."""

import pytest

from headrace.batch.splits import RowSplit
from headrace.executor.runners.part_progress import (
    PartUnits,
    build_part_row,
    count_checked_units,
    pop_part_units,
)

SPLIT = RowSplit([1.0] * 5, [2, 3, 0, 1, 0], lambda *bounds: {"bounds": bounds}, True)


@pytest.mark.parametrize(("row_count", "expected_count"), list(enumerate([0, 0, 1, 0, 0, 2, 0, 0])))
def test_units_are_checked_only_at_the_first_row_of_a_later_unit(row_count, expected_count):
    assert count_checked_units(SPLIT, row_count) == expected_count
    assert count_checked_units(SPLIT._replace(can_stop_early=False), row_count) == 0


def test_units_of_a_divided_part_are_relative_to_the_whole_input():
    row = build_part_row(SPLIT, 1, 3, PartUnits("digest", 10, 15))

    assert pop_part_units(row) == PartUnits("digest", 11, 13)
    assert row == build_part_row(SPLIT, 1, 3, None) == {"bounds": (1, 3)}
