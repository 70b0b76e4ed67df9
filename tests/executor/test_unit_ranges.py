from itertools import pairwise

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from headrace.executor.runners.unit_ranges import (
    UnitRange,
    plan_ranges,
    select_omitted_ranges,
    select_stored_ranges,
)
from headrace.protocol.messages.parts import PartId
from headrace.protocol.stage_tree import iterate_tables

PARTS = st.lists(st.tuples(st.integers(0, 2), st.integers(0, 49), st.integers(1, 20)))


@given(st.lists(st.floats(0, 3), min_size=50, max_size=50), PARTS, st.integers(1, 7))
def test_each_table_gets_each_unit_once_and_uses_only_its_own_parts(weights, stored, table_mask):
    parts = [PartId(0, "", "a", start, min(50, start + size), t) for t, start, size in stored]

    stored_ranges = select_stored_ranges(parts, "a", table_mask)
    ranges = plan_ranges(np.array(weights), stored_ranges, table_mask)

    assert all(item.table_mask and not item.table_mask & ~table_mask for item in ranges)
    for index in iterate_tables(table_mask):
        own = [item for item in ranges if item.table_mask >> index & 1]
        assert (own[0].start, own[-1].stop) == (0, 50)
        assert all(first.stop == second.start for first, second in pairwise(own))
        used = [(item.start, item.stop) for item in own if item.is_stored]
        assert used == [item[:2] for item in select_stored_ranges(parts, "a", 1 << index)]
        assert all(PartId(0, "", "a", *bounds, index) in parts for bounds in used)


def test_units_that_two_tables_lack_are_computed_once():
    parts = [PartId(0, "", "a", 0, 4, 0), PartId(0, "", "a", 0, 2, 1)]

    ranges = plan_ranges(np.zeros(6), select_stored_ranges(parts, "a", 0b11), 0b11)

    computed = [item for item in ranges if not item.is_stored]
    assert computed == [UnitRange(2, 4, table_mask=0b10), UnitRange(4, 6, table_mask=0b11)]


def list_selected_units(unit_shares, unit_count):
    omitted = select_omitted_ranges(unit_shares, unit_count, 1)
    ranges = plan_ranges(np.ones(unit_count), omitted)
    return [unit for item in ranges if not item.is_stored for unit in range(item.start, item.stop)]


@pytest.mark.parametrize("unit_count", [1, 2, 7, 100])
@pytest.mark.parametrize("slice_count", [2, 8, 64])
def test_slices_of_a_canary_have_each_unit_once(unit_count, slice_count):
    slices = [((index / slice_count, (index + 1) / slice_count),) for index in range(slice_count)]

    units = [unit for shares in slices for unit in list_selected_units(shares, unit_count)]

    assert units == list(range(unit_count))


@pytest.mark.parametrize(("unit_count", "expected"), [(1, [0]), (2, [0, 1]), (100, [0, 50, 99])])
def test_sample_of_a_canary_has_one_unit_for_each_share(unit_count, expected):
    assert list_selected_units(((0.0, 0.0), (1.0, 1.0), (0.5, 0.5)), unit_count) == expected
