"""When a producer may add rows to a queue."""

import pytest

from headrace.protocol.messages.segment import Segment
from headrace.units import MIB


@pytest.mark.parametrize(
    ("is_expedited", "queued_bytes", "expected_room"),
    [(False, 1, False), (True, 1, True), (True, 256 * MIB, False)],
)
def test_only_memory_delays_an_expedited_input(pools, is_expedited, queued_bytes, expected_room):
    fetch_pool, decode_pool, _ = pools
    decode_pool.queue.extend([Segment(1, 1, "old", (), 100, 0, queued_bytes)])
    fetch_pool.queue.extend([Segment(2, 2, "new", (), 1, 0, 1)])
    fetch_pool.flow.expedited_ids.update([2] if is_expedited else [])

    assert fetch_pool.has_output_room() == expected_room
