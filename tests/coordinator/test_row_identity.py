"""Which failures of an input count as failures at one row."""

from headrace.coordinator.attribution.held_inputs import MAX_FAILURE_COUNT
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


def test_invalid_row_with_a_random_value_and_a_transient_error_takes_few_attempts():
    assert count_attempts(lambda key: {"row_key": key, "exact_row_key": key, "row_index": 30}) < 20


def test_failures_at_different_indexes_remain_different():
    attempt_count = count_attempts(
        lambda key: {"row_key": key, "exact_row_key": key, "row_index": key}
    )

    assert attempt_count > MAX_FAILURE_COUNT


def test_random_values_do_not_lower_the_failure_count_of_an_entry():
    """The input fails at five rows in turn. The first five failures have the key 0."""

    def build_fields(count, key):
        return {"row_key": key * (count > 5), "exact_row_key": key, "row_index": count % 5}

    expected_count = count_attempts(lambda count: build_fields(count, 1 + count % 5))

    assert count_attempts(lambda count: build_fields(count, count)) == expected_count > 50
