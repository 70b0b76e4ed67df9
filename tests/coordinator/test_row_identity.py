"""Which failures of an input count as failures at one row."""

import pytest
from msgspec.structs import replace

from headrace.coordinator.attribution.evidence import MAX_FAILURE_COUNT
from headrace.protocol.messages.control import ExpediteInputs
from tests.support.coordinator_harness import STAGES, start_cluster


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


@pytest.mark.xfail(reason="nothing identifies the row", strict=True, raises=AssertionError)
def test_invalid_row_with_a_random_value_and_no_index_takes_few_attempts():
    assert count_attempts(lambda key: {"row_key": key, "exact_row_key": key}) < 20


@pytest.mark.parametrize("row_keys", [(0, 7), (7, 0)])
def test_two_crashes_at_one_index_suffice_although_it_was_one_executors_first_row(row_keys):
    def build_fields(count):
        return {"kind": "crash", "row_key": row_keys[count % 2], "row_index": 3}

    assert count_attempts(build_fields) == 2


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


@pytest.mark.parametrize("invalid_index", [0, 53, 255])
def test_crash_among_running_rows_is_narrowed_down_to_one(invalid_index):
    stages = [replace(stage, is_retried=True) for stage in STAGES]
    cluster = start_cluster(2, "a", stages=stages)
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.request_lease("a", 1)
    barriers, row_counts = (0, 256), []

    while not cluster.table.errors and len(row_counts) < 20:
        start = max(index for index in barriers if index <= invalid_index)
        stop = min(index for index in barriers if index > invalid_index)
        row_counts.append(stop - start)
        cluster.report_failure("a", 1, kind="crash", running_rows=(start, stop))
        for message in cluster.take_messages("a", ExpediteInputs):
            barriers = message.options.row_barriers

    assert row_counts == [256, 32, 4, 1, 1]


def test_crashes_that_barriers_cannot_narrow_down_end_in_an_entry():
    def build_fields(count):
        return {"kind": "crash", "running_rows": (1000 * count, 1000 * count + 256)}

    assert count_attempts(build_fields) < 50
