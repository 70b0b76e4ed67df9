"""Open bugs in which an invalid input takes far more attempts than it needs."""

import pytest

from tests.support.coordinator_harness import start_cluster


def count_attempts(build_fields):
    """Return the attempts until an entry. `build_fields` returns each one's `Failure` fields."""
    cluster = start_cluster(2, "a")
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.request_lease("a", 1)
    attempt_count = 0
    while not cluster.table.errors and attempt_count < 300:
        attempt_count += 1
        cluster.report_failure("a", 1, **build_fields(attempt_count))
        cluster.advance_time(0.1)
    return attempt_count


@pytest.mark.xfail(
    reason="once an error has been transient, repeats are counted by checksum and not by index",
    strict=True,
    raises=AssertionError,
)
def test_invalid_row_with_a_random_value_and_a_transient_error_takes_few_attempts():
    assert count_attempts(lambda key: {"row_key": key, "exact_row_key": key, "row_index": 30}) < 20


@pytest.mark.xfail(
    reason="concurrent calls move a thread's crash at one row between ranges of finished rows",
    strict=True,
    raises=AssertionError,
)
def test_thread_crash_in_adjacent_ranges_of_rows_takes_few_attempts():
    assert count_attempts(lambda count: {"kind": "crash", "row_key": 53 + count % 4}) < 20
