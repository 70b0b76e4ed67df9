"""The measured size of a lease, which limits the following ones."""

from headrace.coordinator.runtime.run_driver import split_records
from headrace.protocol.messages.job import InputRecord


def test_size_of_a_lease_includes_its_omitted_rows():
    [[record]], total_bytes = split_records([InputRecord(0, "", "", bytes(1000))], 999)

    assert (record.row, total_bytes) == (b"", 1000)


def test_lease_omits_a_huge_uri():
    uri = "data:," + "A" * 1_000_000

    [[record]], _ = split_records([InputRecord(0, "a", uri, uri.encode())], 999)

    assert record.uri == "[long URI]"
