"""The measured size of a lease, which limits the following ones."""

import asyncio
from unittest.mock import Mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyroaring import BitMap

import headrace as hr
from headrace.coordinator.commands import SendLease
from headrace.coordinator.events import MessageReceived
from headrace.coordinator.runtime.connections import ConnectionTable
from headrace.coordinator.runtime.run_driver import RunDriver, split_records
from headrace.coordinator.runtime.run_storage import MAX_LEASE_BYTES
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.control import ReturnInputs
from headrace.protocol.messages.job import InputRecord


def test_size_of_a_lease_includes_its_omitted_rows():
    [[record]], total_bytes = split_records([InputRecord(0, "", "", bytes(1000))], 999)

    assert (record.row, total_bytes) == (b"", 1000)


def test_lease_omits_a_huge_uri():
    uri = "data:," + "A" * 1_000_000

    [[record]], _ = split_records([InputRecord(0, "a", uri, uri.encode())], 999)

    assert record.uri == "[long URI]"


@pytest.mark.parametrize(("input_count", "is_complete"), [(200, True), (2000, False)])
def test_lease_of_large_rows_is_sent_in_part_and_the_rest_returned(
    tmp_path, input_count, is_complete
):
    texts = pa.DictionaryArray.from_arrays([0] * input_count, ["x" * 100_000])
    pq.write_table(pa.table({"id": range(input_count), "text": texts}), tmp_path / "m.parquet")
    source = hr.read_manifest(tmp_path / "m.parquet", id_column="id")
    spec, handled_events = source.write_delta(tmp_path / "table").build_job_spec(), []
    positions = BitMap(range(input_count))

    async def read_lease():
        driver = RunDriver("job", spec, handled_events.append)
        try:
            await driver.open_run(Admission())
            return await driver.read_lease(SendLease(7, "run", positions, groups={1: positions}))
        finally:
            await driver.close()

    grants = asyncio.run(read_lease())

    sent = BitMap(record.position for grant in grants for record in grant.inputs)
    returns = [event for event in handled_events if isinstance(event, MessageReceived)]
    assert sent == positions[: len(sent)]
    assert is_complete or MAX_LEASE_BYTES < len(sent) * 100_100 < 2 * MAX_LEASE_BYTES
    assert [(event.connection_id, event.message) for event in returns] == (
        [] if is_complete else [(7, ReturnInputs("run", positions - sent))]
    )


def test_connection_that_has_closed_while_its_lease_was_read_may_be_closed_again():
    """The state machine closes the connection of returned inputs whose worker it has removed."""
    table, connections = ConnectionTable(Mock(), Mock()), [Mock(), Mock()]
    closed_id, open_id = (table.identify_connection(item, None) for item in connections)
    table.remove_connection(connections[0])

    table.close_connection(closed_id)
    table.close_connection(open_id)

    assert [item.close.call_count for item in connections] == [0, 1]
