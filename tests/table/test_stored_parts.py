"""The writer stores whole parts, and a retry's table does not show which rows were stored."""

import datetime
import decimal
import select
import shutil
from concurrent.futures import Future
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from headrace.batch.columns import Columns
from headrace.protocol.messages.executor import (
    BundleWritten,
    PartsRejected,
    PartStored,
    SetPartScope,
)
from headrace.protocol.messages.observation import Observation
from headrace.protocol.messages.parts import (
    SIDECAR_BYTES,
    PartMarker,
    RejectedParts,
    encode_sidecar,
)
from headrace.storage.failures import StoreAccessError
from headrace.table.delta.table_store import TableStore
from headrace.table.writing import part_cache
from headrace.table.writing.events import AttemptRejected
from headrace.table.writing.part_names import list_parts
from headrace.units import MIB
from tests.support.writer_driver import WriterFactory

DIGEST = "d" * 32
LIBRARY = Observation(0, "library", "torch", "torch", "2.0")


class PartDriver:
    """Part `i` is unit `i`. Its rows are child `2 * i` of the root, and its marker is the next."""

    def __init__(self, factory, observations=(LIBRARY,), may_store=True, **options):
        self.driver = factory.open_driver(job_id="job-1", **options)
        self.writer = self.driver.writer
        self.writer.parts.scope = SetPartScope(list(observations), may_store)
        self.events = []
        self.sidecars = None

    def add_rows(self, index, records, subpath=()):
        self.writer.add_segment(1, 0, "input", (4 * index, *subpath), records)

    def add_marker(self, index, *, is_stored=False, stop=None):
        marker = PartMarker(DIGEST, index, stop or index + 1, None if is_stored else 2 * index)
        self.writer.add_segment(
            1, 0, "input", (4 * index + 2,), [], marker=marker, sidecars=self.sidecars
        )

    def add_part(self, index, records):
        self.add_rows(index, records)
        self.add_marker(index)

    def add_stored_part(self, index, stop=None):
        for empty_index in range(index, stop or index + 1):
            self.add_rows(empty_index, [])
            if empty_index > index:
                self.writer.add_segment(1, 0, "input", (4 * empty_index + 2,), [])
        self.add_marker(index, is_stored=True, stop=stop)

    def finish_attempt(self, part_count):
        """Return the event that ends the attempt."""
        self.writer.add_segment(1, 0, "input", (4 * part_count + 1,), [])
        self.writer.close_bundle()
        return self.wait_for_event(BundleWritten | PartsRejected | AttemptRejected)

    def wait_for_event(self, event_class):
        while True:
            self.events += self.writer.collect()
            if event := next((e for e in self.events if isinstance(e, event_class)), None):
                self.events.remove(event)
                return event
            assert select.select([self.writer], [], [], 60)[0], "no event arrived"

    def read_output(self, part_count):
        bundle = self.finish_attempt(part_count).bundle
        return bundle.schema, self.driver.read_rows([bundle])


@pytest.fixture
def factory(tmp_path, monkeypatch):
    monkeypatch.setattr(part_cache, "STORE_INTERVAL_S", 0.0)
    monkeypatch.setattr(part_cache, "_MAX_SPARE_S", 1e9)
    with WriterFactory(tmp_path) as factory:
        yield factory
    assert not list(tmp_path.glob("scratch/*"))


def store_parts(factory, records_by_index, **options):
    first = PartDriver(factory, **options)
    for index, records in records_by_index.items():
        first.add_part(index, records)
        first.wait_for_event(PartStored)
    first.writer.discard_attempts([1])


def test_failed_attempt_stores_its_whole_parts_before_they_are_due(factory, monkeypatch):
    monkeypatch.setattr(part_cache, "STORE_INTERVAL_S", 1e9)
    driver = PartDriver(factory)
    for index in (0, 1, 3):
        driver.add_part(index, build_rows(index))
    driver.add_rows(2, build_rows(2), subpath=(0,))
    driver.add_marker(2)

    driver.writer.discard_attempts([1], stores_parts=True)

    parts = [driver.wait_for_event(PartStored).part for _ in range(2)]
    assert sorted((part.start, part.stop) for part in parts) == [(0, 2), (3, 4)]


@pytest.mark.parametrize(
    ("stored_versions", "current_versions", "expected_starts"),
    [
        (["old", "old"], ["old"], []),
        (["old", "old"], [], []),
        (["old", "old"], ["new"], [0, 1]),
        (["old", "new"], ["new"], [0]),
        (["old", "new"], [], [0, 1]),
        (["old", "old"], ["old", "new"], [0, 1]),
    ],
)
def test_parts_are_used_only_with_one_version_of_each_sidecar(
    factory, stored_versions, current_versions, expected_starts
):
    for index, version in enumerate(stored_versions):
        earlier = PartDriver(factory)
        earlier.sidecars = encode_sidecar("labels", version) + encode_sidecar(
            f"page{index}", version
        )
        earlier.add_part(index, build_rows(index))
        earlier.wait_for_event(PartStored)
        earlier.writer.discard_attempts([1])

    retry = PartDriver(factory)
    retry.sidecars = b"".join(encode_sidecar("labels", version) for version in current_versions)
    retry.add_stored_part(0)
    retry.add_stored_part(1)
    event = retry.finish_attempt(2)

    rejected_parts = event.result.parts if isinstance(event, PartsRejected) else ()
    assert [part.start for part in rejected_parts] == expected_starts


def store_parts_with_many_sidecars(factory):
    """Each of three parts reads 1,000 files, and the second one then reads "labels"."""
    earlier = PartDriver(factory)
    for index in range(3):
        names = [f"frame{index}-{key}" for key in range(1000)] + ["labels"] * (index == 1)
        earlier.sidecars = b"".join(encode_sidecar(name, "old") for name in names)
        earlier.add_part(index, build_rows(index))
        earlier.wait_for_event(PartStored)
    earlier.writer.discard_attempts([1])


@pytest.mark.parametrize(
    ("version", "stored_indexes", "expected_starts"),
    [("old", [0, 1, 2], []), ("new", [0, 1, 2], [1, 2]), ("old", [0, 2], [2]), ("old", [0, 1], [])],
)
def test_part_depends_on_the_sidecars_of_all_earlier_parts(
    factory, version, stored_indexes, expected_starts
):
    store_parts_with_many_sidecars(factory)

    retry = PartDriver(factory)
    names = [*map(str, range(1000)), "labels"]
    retry.sidecars = b"".join(encode_sidecar(name, version) for name in names)
    for index in range(3):
        if index in stored_indexes:
            retry.add_stored_part(index)
        else:
            retry.add_part(index, build_rows(index))
    event = retry.finish_attempt(3)

    rejected_parts = event.result.parts if isinstance(event, PartsRejected) else ()
    assert [part.start for part in rejected_parts] == expected_starts


def test_footer_has_only_the_sidecars_that_no_stored_part_has(factory):
    store_parts_with_many_sidecars(factory)

    sizes = [path.stat().st_size for path in Path(factory.table_uri).rglob("*") if path.is_file()]
    assert max(sizes) < 1500 * SIDECAR_BYTES


def list_ranges(factory):
    return sorted((i.part.start, i.part.stop) for i in list_parts(TableStore(factory.table_uri)))


def build_rows(*values):
    return [{"value": value} for value in values]


PART_TRIPLES = {
    "integers widen": [build_rows(np.int8(1)), build_rows(2**40), build_rows(np.uint64(2**63))],
    "integers become floats": [build_rows(1, 2**53), build_rows(np.float32(0.1)), build_rows(0.3)],
    "decimals": [build_rows(-(2**63)), build_rows(decimal.Decimal("0.25")), build_rows(None)],
    "nulls": [build_rows(None), build_rows([None], []), build_rows([[1.5]], None)],
    "structs grow": [
        build_rows({"a": None}),
        build_rows({"b": [{"c": 1}]}, None),
        build_rows({"a": b"x", "b": [{"d": "text", "c": 0.5}]}),
    ],
    "columns differ": [[{"a": datetime.date(2020, 1, 2)}], [{}], [{"b": datetime.datetime.max}]],
    "no rows": [[], [], []],
    "some rows": [[], build_rows(True), []],
    "arrays": [
        [Columns({"value": np.arange(12, dtype=np.float16).reshape(2, 2, 3)})],
        build_rows(np.ones((1, 1), np.uint8)),
        [Columns({"value": np.random.default_rng(0).random((3, 2, 40_000), np.float32)})],
    ],
}


@pytest.mark.parametrize("stored_indexes", [[0], [1], [0, 2], [0, 1, 2]], ids=str)
@pytest.mark.parametrize("name", PART_TRIPLES)
def test_resumed_attempt_has_the_schema_and_rows_of_a_whole_one(factory, name, stored_indexes):
    parts = PART_TRIPLES[name]
    whole = PartDriver(factory, may_store=False)
    for index, records in enumerate(parts):
        whole.add_part(index, records)
    expected = whole.read_output(3)
    assert list_ranges(factory) == []
    store_parts(factory, {index: parts[index] for index in stored_indexes})

    retry = PartDriver(factory)
    for index in reversed(range(3)):
        if index in stored_indexes:
            retry.add_stored_part(index)
        else:
            retry.add_part(index, parts[index])

    assert retry.read_output(3) == expected


def test_only_whole_parts_are_stored_and_adjacent_ones_share_an_object(factory):
    driver = PartDriver(factory, buffer_limit_bytes=MIB)  # Most rows are spilled.
    values = [bytes([index]) * 300_000 for index in range(5)]
    for index in (4, 1, 0, 3):
        driver.add_part(index, build_rows(values[index]))
    driver.add_rows(2, build_rows(values[2]), subpath=(3,))
    driver.add_marker(2)
    for _ in range(2):
        driver.wait_for_event(PartStored)
    assert list_ranges(factory) == [(0, 2), (3, 5)]
    driver.writer.discard_attempts([1])

    retry = PartDriver(factory)
    retry.add_stored_part(0, stop=2)
    retry.add_part(2, build_rows(values[2]))
    retry.add_stored_part(3, stop=5)
    _, rows = retry.read_output(5)

    assert [(row["row_index"], row["value"]) for row in rows] == list(enumerate(values))


def test_attempt_that_is_whole_within_the_interval_stores_nothing(factory, monkeypatch):
    monkeypatch.setattr(part_cache, "STORE_INTERVAL_S", 1000.0)
    driver = PartDriver(factory)
    for index in range(2):
        driver.add_part(index, build_rows(index))

    assert len(driver.read_output(2)[1]) == 2
    assert list_ranges(factory) == []


def test_rows_above_the_byte_rate_are_stored_once_that_is_lifted(factory):
    driver = PartDriver(factory)
    scope = driver.writer.parts.scope
    driver.writer.parts.scope = replace(scope, max_bytes_per_s=1.0)
    driver.add_part(0, build_rows(bytes(MIB)))
    assert driver.writer.collect() == []

    driver.writer.parts.scope = scope
    driver.add_part(1, build_rows(b""))

    part = driver.wait_for_event(PartStored).part
    assert (part.start, part.stop) == (0, 2)


@pytest.mark.parametrize("damage", ["missing", "empty", "truncated", "flipped", "other part"])
def test_unreadable_part_is_rejected_alone(factory, damage):
    store_parts(factory, {0: build_rows(0), 1: build_rows(1)})
    store = TableStore(factory.table_uri)
    first, second = list_parts(store)
    data = store.read(first.path)
    if damage == "missing":
        store.delete([first.path])
    else:
        flipped = data[:200] + bytes([data[200] ^ 1]) + data[201:]
        replacements = {"empty": b"", "truncated": data[:-1], "flipped": flipped}
        store.put(first.path, replacements.get(damage, store.read(second.path)))

    retry = PartDriver(factory)
    for index in range(2):
        retry.add_stored_part(index)

    assert retry.finish_attempt(2).result == RejectedParts((first.part,))


def test_part_that_exceeds_the_scratch_limit_remains_for_other_writers(factory):
    store_parts(factory, {0: build_rows(bytes(2 * MIB))})

    retry = PartDriver(factory, scratch_limit_bytes=MIB)
    retry.add_stored_part(0)

    assert retry.finish_attempt(1).result.may_be_intact


def test_disk_that_refuses_a_download_is_a_fault_of_the_writer(factory, tmp_path):
    store_parts(factory, {0: build_rows(0)})
    retry = PartDriver(factory)
    shutil.rmtree(tmp_path / "scratch")

    retry.add_stored_part(0)

    with pytest.raises(StoreAccessError, match="cannot write"):
        retry.finish_attempt(1)


@pytest.mark.parametrize("observations", [[], [replace(LIBRARY, value="2.1")]])
def test_part_from_a_library_that_is_not_accepted_is_rejected(factory, observations):
    store_parts(factory, {0: build_rows(0)})

    retry = PartDriver(factory, observations)
    retry.add_stored_part(0)

    assert isinstance(retry.finish_attempt(1), PartsRejected)


def test_stored_and_computed_rows_of_conflicting_types_reject_the_input(factory):
    store_parts(factory, {0: build_rows("text")})

    retry = PartDriver(factory)
    retry.add_stored_part(0)
    retry.add_part(1, build_rows(1))

    assert "no type holds both" in str(retry.finish_attempt(2).error)


def test_wait_for_uploads_ends_if_one_is_cancelled_before_it_starts():
    (upload := Future()).cancel()

    part_cache._wait_for_uploads([upload])


def test_store_that_refuses_parts_fails_no_input(factory, tmp_path):
    driver = PartDriver(factory)
    (tmp_path / "table" / "_headrace" / "parts").write_text("a file in place of the directory")
    for index in range(2):
        driver.add_part(index, build_rows(index))

    assert [row["value"] for row in driver.read_output(2)[1]] == [0, 1]
