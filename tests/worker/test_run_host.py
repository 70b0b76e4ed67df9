"""The order in which a run's host executes the commands of its state machine."""

from unittest.mock import Mock

from headrace.worker import commands, events
from headrace.worker.runtime.run_host import RunHost


def test_reserved_mapping_is_reported_after_the_last_command_of_a_batch(monkeypatch):
    calls = []

    def handle_events(batch, _):
        if reserved := [event for event in batch if isinstance(event, events.MappingReserved)]:
            calls.append(reserved)
            return []
        return [commands.GrantAllocation(1, 7), commands.SendToCoordinator("last message")]

    state = Mock(handle_events=handle_events, tick_interval_s=1.0, is_waiting_for_memory=False)
    for name in ("LinkHost", "RunObserver", "StageProfiler", "asyncio"):
        monkeypatch.setattr(f"headrace.worker.runtime.run_host.{name}", Mock())
    monkeypatch.setattr("headrace.worker.runtime.run_host.WorkerState", Mock(return_value=state))
    for name in ("_handle_tick_timer", "_measure_memory", "_schedule_sampling"):
        monkeypatch.setattr(RunHost, name, Mock())
    host = RunHost(Mock(send_to_coordinator=calls.append), Mock(), Mock(), [], [])
    for executor_id, request_ids in {1: [], 2: [8], 3: [9]}.items():
        process = Mock(is_mapping_request=lambda _: True, list_reserved_requests=request_ids.copy)
        host._executors[executor_id] = Mock(process=process)

    host.post_event(events.AllocationRequested(1, 7, 1, 0, "file"))

    assert calls == ["last message", [events.MappingReserved(2, 8), events.MappingReserved(3, 9)]]
