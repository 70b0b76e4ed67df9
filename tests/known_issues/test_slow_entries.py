"""Open bugs in which an invalid input takes far more attempts than it needs."""

import pytest

from tests.coordinator.test_row_identity import count_attempts


@pytest.mark.xfail(
    reason="concurrent calls move a thread's crash at one row between ranges of finished rows",
    strict=True,
    raises=AssertionError,
)
def test_thread_crash_in_adjacent_ranges_of_rows_takes_few_attempts():
    assert count_attempts(lambda count: {"kind": "crash", "row_key": 53 + count % 4}) < 20
