"""The controls that a worker runs for the coordinator, and their results."""

from collections import deque
from typing import NamedTuple

from pyroaring import BitMap

from headrace.protocol.messages.control import ControlResult, ReportControls, StartControls
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.job import InputRecord
from headrace.protocol.messages.peer import AttemptResult
from headrace.worker.context import RunContext
from headrace.worker.execution.large_rows import is_row_too_large


class _Group(NamedTuple):
    request: StartControls
    results: dict[int, ControlResult]
    # The positions whose records have not arrived.
    missing_positions: BitMap


class Control(NamedTuple):
    group: _Group
    record: InputRecord


class ControlQueue:
    """Reports each group of controls once all of them have ended."""

    def __init__(self, context: RunContext) -> None:
        self.unstarted: deque[Control] = deque()
        self._context = context
        self._incomplete_groups: list[_Group] = []
        # By attempt id.
        self._running: dict[int, Control] = {}

    def expect_controls(self, request: StartControls) -> None:
        self._incomplete_groups.append(_Group(request, {}, request.positions.copy()))

    def claim_records(self, records: list[InputRecord]) -> list[InputRecord]:
        """Keep those of `records` that are controls, and return the others."""
        if not self._incomplete_groups:
            return records
        others = [record for record in records if not self._claim_record(record)]
        self._incomplete_groups = [g for g in self._incomplete_groups if g.missing_positions]
        return others

    def start_control(self, attempt_id: int) -> StartControls:
        """Record the attempt of the first unstarted control, and return its request."""
        control = self._running[attempt_id] = self.unstarted.popleft()
        return control.group.request

    def drop_unstarted(self) -> None:
        while self.unstarted:
            self._finish_control(self.unstarted.popleft(), "lost")

    def record_result(self, attempt_id: int, result: AttemptResult) -> None:
        if (control := self._running.pop(attempt_id, None)) is None:
            return
        if isinstance(result, Failure):
            self._finish_control(control, "lost" if result.kind == "killed" else result)
        elif result == "retry" or result == "released":
            self.unstarted.append(control)
        else:
            self._finish_control(control, result)

    def _claim_record(self, record: InputRecord) -> bool:
        for group in self._incomplete_groups:
            if record.position in group.missing_positions:
                group.missing_positions.remove(record.position)
                if is_row_too_large(record, self._context.spec.memory_bytes):
                    self._finish_control(Control(group, record), "lost")
                else:
                    self.unstarted.append(Control(group, record))
                return True
        return False

    def _finish_control(self, control: Control, result: ControlResult) -> None:
        request, results, _ = control.group
        results[control.record.position] = result
        if len(results) == len(request.positions):
            report = ReportControls(request.run_id, request.group_id, results)
            self._context.send_to_coordinator(report)
