"""Which ranges a file requests, and which objects are fetched as files."""

import pickle
import random
from contextlib import closing

import pytest

from headrace.errors import StorageError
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
