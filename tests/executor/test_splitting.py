"""The choice of an input's parts."""

import os
from itertools import pairwise

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from headrace.batch.splits import RowSplit
from headrace.executor.runners.splitting import (
    RowDigest,
    compute_weights,
    plan_ranges,
    select_stored_ranges,
)
from headrace.protocol.messages.parts import INITIAL_PART_ROWS, PartId
from headrace.storage.store import open_input

RANGES = st.lists(st.tuples(st.sampled_from("ab"), st.integers(0, 49), st.integers(1, 20)))


@given(st.lists(st.floats(0, 30), min_size=50, max_size=50), RANGES)
def test_ranges_cover_each_unit_once_with_stored_parts_of_the_same_digest(weights, stored):
    parts = [PartId(0, "", digest, start, min(50, start + size)) for digest, start, size in stored]

    ranges = plan_ranges(np.array(weights), select_stored_ranges(parts, "a"))

    assert (ranges[0].start, ranges[-1].stop) == (0, 50)
    assert all(first.stop == second.start for first, second in pairwise(ranges))
    assert all(item.start < item.stop for item in ranges)
    used_parts = {PartId(0, "", "a", item.start, item.stop) for item in ranges if item.is_stored}
    assert used_parts <= set(parts)
    assert bool(used_parts) == any(part.digest == "a" for part in parts)


@pytest.mark.parametrize(
    ("cost_s", "row_count", "part_rows", "expected_units"),
    [
        pytest.param(1.0, 4, 1000, 20, id="the decoder is the limit"),
        pytest.param(0.01, 50, 500, 10, id="the model is the limit"),
        pytest.param(0.01, 16, INITIAL_PART_ROWS, 8, id="unmeasured, with cheap rows"),
        pytest.param(0.001, 1, 1000, 200, id="a short input"),
    ],
)
def test_part_has_about_20_s_of_work(cost_s, row_count, part_rows, expected_units):
    split = RowSplit([cost_s] * 200, [row_count] * 200, lambda start, stop: {})

    ranges = plan_ranges(compute_weights(split, part_rows), [])

    assert {item.stop - item.start for item in ranges} == {expected_units}


def compute_digest(*rows):
    digest = RowDigest("split")
    for row in rows:
        digest.add_row(row)
    return digest.format_digest(input_version=1)


def test_digest_covers_the_values_of_rows_and_the_versions_of_files(tmp_path):
    def digest_file(uri):
        with open_input(str(path)) as file:
            return compute_digest({"uri": uri or file.raw.version.uri, "data": file})

    (path := tmp_path / "input").write_text("old")
    first_digest = digest_file(None)
    assert digest_file(str(path).encode().decode()) == first_digest
    status = path.stat()
    while path.stat().st_ctime_ns == status.st_ctime_ns:
        path.write_text("new")
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert digest_file(None) != first_digest
    rows = [[{"a": 1, "b": 2}], [{"a": 1}, {"b": 2}], [{"a": np.zeros(2)}], [{"a": np.ones(2)}]]
    assert len({compute_digest(*items) for items in rows}) == len(rows)


def test_number_of_parts_is_bounded():
    assert len(plan_ranges(np.ones(100_000), [])) == 1024
