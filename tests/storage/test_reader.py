"""Which ranges a file requests, and which objects are fetched as files."""

import pickle
import random
import threading
import weakref
from concurrent.futures import Future
from contextlib import closing
from types import SimpleNamespace

import pytest

from headrace.errors import StorageError
from headrace.storage import reader
from headrace.storage.fetch.deferred import DeferralLimits
from headrace.storage.fetch.fetcher import Fetcher
from headrace.storage.reader import is_object_file, iterate_ranges, open_version
from headrace.units import KIB, MIB
from tests.support.fetching import fetch_all

CONTENT = random.Random(0).randbytes(MIB + 1) * 60


class RecordedVersion:
    uri = "s3://media/clip"
    size_bytes = len(CONTENT)
    can_prefetch = True

    def __init__(self, max_offset=size_bytes):
        self.ranges = []
        self._max_offset = max_offset

    def read_range(self, offset, size_bytes):
        if offset > self._max_offset:
            raise StorageError("the object changed")
        self.ranges.append((offset, size_bytes))
        return CONTENT[offset : offset + size_bytes]

    def close(self):
        pass


def read_packets(file, start, stop, packet_bytes=50 * KIB, skip_bytes=20 * KIB):
    for offset in range(start, stop, packet_bytes + skip_bytes):
        file.seek(offset)
        assert file.read(packet_bytes) == CONTENT[offset : offset + packet_bytes]


@pytest.mark.parametrize("segment_bytes", [MIB, 5 * MIB, 17 * MIB, 40 * MIB])
def test_segment_costs_few_requests_and_little_more_than_its_bytes(segment_bytes):
    version = RecordedVersion()

    read_packets(open_version(version), 9 * MIB, 9 * MIB + segment_bytes)

    assert sum(size_bytes for _, size_bytes in version.ranges) <= 1.6 * segment_bytes
    assert len(version.ranges) <= 14 + segment_bytes // (4 * MIB)


@pytest.mark.parametrize(("read_bytes", "max_request_count"), [(10 * KIB, 19), (-1, 16)])
def test_whole_object_costs_few_requests_and_only_its_bytes(read_bytes, max_request_count):
    file = open_version(version := RecordedVersion())

    assert b"".join(iter(lambda: file.read(read_bytes), b"")) == CONTENT

    assert sum(size_bytes for _, size_bytes in version.ranges) == len(CONTENT)
    assert len(version.ranges) <= max_request_count


def test_large_read_has_concurrent_requests():
    barrier = threading.Barrier(4, timeout=60)

    class ConcurrentVersion(RecordedVersion):
        def read_range(self, offset, size_bytes):
            barrier.wait()
            return super().read_range(offset, size_bytes)

    assert open_version(ConcurrentVersion()).read(16 * MIB) == CONTENT[: 16 * MIB]


def test_random_reads_return_the_right_bytes():
    file, rng, offset = open_version(RecordedVersion()), random.Random(0), 0

    for _ in range(300):
        offset = rng.choice([offset, offset, offset + 99_999, 0, rng.randrange(len(CONTENT))])
        size_bytes = int(2 ** rng.uniform(0, 24.5))
        file.seek(offset)
        assert file.read(size_bytes) == CONTENT[offset : offset + size_bytes]
        offset += size_bytes


def test_seeks_after_a_long_run_return_the_right_bytes():
    file = open_version(RecordedVersion())

    for start, stop in [(0, 30), (31, 55), (2, 22), (40, 61)]:
        read_packets(file, start * MIB, stop * MIB, skip_bytes=200 * KIB)


def test_failure_of_a_prefetch_is_raised_only_when_its_bytes_are_read():
    file = open_version(RecordedVersion(max_offset=30 * MIB))

    read_packets(file, 0, 30 * MIB - 50 * KIB)

    with pytest.raises(StorageError, match="changed"):
        read_packets(file, 30 * MIB, 40 * MIB)


@pytest.mark.parametrize(("accept_ranges", "is_file"), [("bytes", True), (None, False)])
def test_large_object_is_a_file_if_its_store_can_seek(start_http_server, accept_ranges, is_file):
    headers = {"Accept-Ranges": accept_ranges}
    endpoint = start_http_server(
        lambda request: request.send_body(CONTENT[: int(request.path[1:])], headers=headers)
    )

    with closing(Fetcher(MIB, DeferralLimits(min_file_bytes=100))) as fetcher:
        results = fetch_all(fetcher, [f"{endpoint}/99", f"{endpoint}/100"])

    small, large = pickle.loads(pickle.dumps(results))
    assert (is_object_file(small), is_object_file(large)) == (False, is_file)
    assert (large.read() if is_file else large) == CONTENT[:100]


@pytest.mark.parametrize("can_prefetch", [False, True])
def test_ascending_ranges_share_requests(can_prefetch):
    version = RecordedVersion()
    version.can_prefetch = can_prefetch
    ranges = [(offset, 100) for offset in range(0, len(CONTENT) + MIB, 100 * KIB)] + [(5, 3)]

    chunks = list(iterate_ranges(open_version(version), ranges))

    assert chunks == [CONTENT[offset : offset + size_bytes] for offset, size_bytes in ranges]
    assert len(version.ranges) == 10
    assert max(size_bytes for _, size_bytes in version.ranges) <= 8 * MIB


def test_failure_of_a_later_block_is_raised():
    ranges = [(offset, 100) for offset in range(0, len(CONTENT), MIB)]

    with pytest.raises(StorageError, match="the object changed"):
        list(iterate_ranges(open_version(RecordedVersion(max_offset=20 * MIB)), ranges))


@pytest.mark.parametrize(("rate_mib_per_s", "max_surplus_mib"), [(2, 5), (1000, 24)])
def test_prefetch_follows_the_rate_of_the_caller(monkeypatch, rate_mib_per_s, max_surplus_mib):
    version, clock = RecordedVersion(), SimpleNamespace(now_s=0.0)
    version.can_prefetch = True
    monkeypatch.setattr(reader, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    monkeypatch.setattr(reader, "start_call", call_synchronously)
    step_bytes, surplus_sizes = MIB // 16, []
    offsets = range(0, len(CONTENT), step_bytes)

    chunks = iterate_ranges(open_version(version), [(offset, step_bytes) for offset in offsets])
    for offset, _ in zip(offsets, chunks, strict=True):
        clock.now_s += step_bytes / MIB / rate_mib_per_s
        surplus_sizes.append(max(map(sum, version.ranges)) - offset)

    steady_sizes = surplus_sizes[len(offsets) // 4 : len(offsets) // 2]
    assert max_surplus_mib - 1 <= max(steady_sizes) / MIB <= max_surplus_mib
    assert min(steady_sizes) >= MIB
    assert min(size_bytes for _, size_bytes in version.ranges[:-1]) >= 2 * MIB


def call_synchronously(function, *arguments):
    (future := Future()).set_result(function(*arguments))
    return future


def test_abandoned_iteration_frees_its_prefetched_blocks_without_a_collection(monkeypatch):
    version, references = RecordedVersion(), []
    version.can_prefetch = True

    def record_call(*arguments):
        references.append(weakref.ref(future := call_synchronously(*arguments)))
        return future

    monkeypatch.setattr(reader, "start_call", record_call)
    ranges = [(offset, MIB) for offset in range(0, len(CONTENT), MIB)]
    chunks = iterate_ranges(open_version(version), ranges)
    next(chunks)

    chunks.close()

    assert references
    assert not any(reference() for reference in references)
