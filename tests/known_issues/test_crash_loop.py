"""An open bug of the retries on larger workers."""

import pytest
from msgspec.structs import replace

from headrace.protocol.messages.control import AssignPeers
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import STAGES, start_cluster


def measure_crash_loop():
    """Return the seconds until an oversized input has an entry, if each larger worker dies."""
    stages = [replace(STAGES[0], max_concurrency=1), *STAGES[1:]]
    cluster, death_count, call_limits = start_cluster(1, ["small"], stages=stages), 0, {}
    cluster.advance_time(30, step_s=1)
    cluster.connect_worker("0", memory_bytes=4000)
    start_s = cluster.time_s
    while not cluster.table.errors and cluster.time_s < 600:
        for worker_id in ("small", str(death_count)):
            for message in cluster.take_messages(worker_id, AssignPeers):
                call_limits[worker_id] = message.call_limits[0]
            report = StageReport(StageCounters(), call_bound=call_limits.get(worker_id, 0))
            cluster.send_heartbeat(worker_id, stages=[report] * len(stages))
            cluster.request_lease(worker_id, 1)
        cluster.fail_held_inputs("small", kind="oversized", stage="fetch")
        if cluster.held[str(death_count)]:
            cluster.disconnect_worker(str(death_count))
            death_count += 1
            cluster.connect_worker(str(death_count), memory_bytes=4000)
        cluster.advance_time(1, step_s=1)
    return cluster.time_s - start_s


@pytest.mark.xfail(
    reason="each of six deaths keeps the only share of max_concurrency reserved for 18 s",
    strict=True,
    raises=AssertionError,
)
def test_larger_worker_in_a_crash_loop_delays_an_entry_by_under_a_minute():
    assert measure_crash_loop() < 60
