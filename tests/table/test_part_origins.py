"""Behind a stage that may remember rows, an input combines no parts of concurrent attempts."""

import threading

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from headrace.protocol.messages.executor import BundleWritten, PartsRejected, PartStored
from headrace.protocol.messages.parts import PartId
from headrace.table.writing import part_cache
from headrace.table.writing.part_origins import PartOrigin, find_conflicting_parts, merge_ranges
from tests.table.test_stored_parts import PartDriver, build_rows, factory  # noqa: F401

UNIT_COUNT = 4
UNITS = st.sets(st.integers(0, UNIT_COUNT - 1))


def build_part(start, stop=None):
    return PartId(0, "input", "digest", start, stop or start + 1)


def start_attempt(factory, skipped_indexes, *, may_remember_rows=True):  # noqa: F811
    driver = PartDriver(factory)
    cache = driver.writer.parts
    cache.scope = replace(cache.scope, may_remember_rows=may_remember_rows)
    for index in skipped_indexes:
        driver.add_stored_part(index)
    return driver


def store_attempt(factory, skipped_indexes, computed_indexes):  # noqa: F811
    driver = start_attempt(factory, skipped_indexes)
    for index in computed_indexes:
        driver.add_part(index, build_rows(index))
        driver.wait_for_event(PartStored)
    driver.writer.discard_attempts([1])


@pytest.mark.parametrize(
    ("attempts", "may_remember_rows", "expected_starts"),
    [
        ([([], [0, 1, 2, 3])], True, []),
        ([([], [0, 2]), ([0, 2], [3]), ([0, 2, 3], [1])], True, []),
        ([([], [0, 1, 2]), ([], [3])], True, [3]),
        ([([], [0, 1, 2]), ([], [3])], False, []),
        # The second attempt has started after part 0, while the first one kept running.
        ([([], [0, 2]), ([0], [1, 3])], True, [2]),
        # The second attempt has overwritten part 1.
        ([([], [0, 1, 2, 3]), ([0], [1])], True, [1]),
    ],
)
def test_writer_rejects_only_the_parts_that_conflict(
    factory,  # noqa: F811
    attempts,
    may_remember_rows,
    expected_starts,
):
    for skipped_indexes, computed_indexes in attempts:
        store_attempt(factory, skipped_indexes, computed_indexes)

    retry = start_attempt(factory, range(UNIT_COUNT), may_remember_rows=may_remember_rows)
    event = retry.finish_attempt(UNIT_COUNT)

    rejected_parts = event.result.parts if isinstance(event, PartsRejected) else ()
    assert [part.start for part in rejected_parts] == expected_starts


def test_attempt_reports_its_own_parts_before_a_conflict(factory, monkeypatch):  # noqa: F811
    store_attempt(factory, [], [0, 1])
    store_attempt(factory, [], [2])
    conflict_found, seal_part_file = threading.Event(), part_cache.seal_part_file

    def record_conflict(origins):
        conflict_found.set()
        return find_conflicting_parts(origins)

    def seal_after_conflict(*args):
        conflict_found.wait(60)
        seal_part_file(*args)

    monkeypatch.setattr(part_cache, "find_conflicting_parts", record_conflict)
    monkeypatch.setattr(part_cache, "seal_part_file", seal_after_conflict)
    retry = start_attempt(factory, range(3))
    retry.add_part(3, build_rows(3))

    result = retry.finish_attempt(4).result

    assert result.is_conflict and [part.start for part in result.parts] == [2]
    assert [event.part.start for event in retry.events if isinstance(event, PartStored)] == [3]
    last = start_attempt(factory, [0, 1, 3])
    last.add_part(2, build_rows(2))
    assert isinstance(last.finish_attempt(4), BundleWritten)


@given(st.lists(st.tuples(UNITS, st.permutations(range(UNIT_COUNT)), UNITS), max_size=5), UNITS)
def test_key_that_all_attempts_deduplicate_keeps_a_row(attempts, units_with_key):
    origins, has_row = {}, {}
    for index, (skipped_units, order, stored_units) in enumerate(attempts):
        origin = PartOrigin(str(index), merge_ranges((unit, unit + 1) for unit in skipped_units))
        kept_units = [unit for unit in order if unit in units_with_key - skipped_units][:1]
        for unit in stored_units - skipped_units:
            origins[build_part(unit)], has_row[unit] = origin, unit in kept_units

    reused_units = {part.start for part in origins.keys() - find_conflicting_parts(origins)}

    is_computed = bool(units_with_key - reused_units)
    assert not units_with_key or is_computed or any(has_row[unit] for unit in reused_units)


@given(st.lists(st.integers(0, 5), max_size=20))
def test_parts_of_sequential_attempts_never_conflict(attempt_indexes):
    origins = {}
    for unit, index in enumerate(attempt_indexes):
        skipped = [(key, key + 1) for key, other in enumerate(attempt_indexes) if other < index]
        origins[build_part(unit)] = PartOrigin(str(index), skipped)

    assert not find_conflicting_parts(origins)


def test_only_the_largest_part_without_an_origin_is_used():
    origins = dict.fromkeys([build_part(0), build_part(1, 5), build_part(5)])

    assert find_conflicting_parts(origins) == {build_part(0), build_part(5)}
