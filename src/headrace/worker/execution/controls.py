"""The order in which a worker runs a trial's controls and suspects, and the trial's result."""

from collections import deque
from itertools import cycle, islice
from random import Random
from typing import NamedTuple

from headrace.protocol.control import ReportTrial, StartTrial
from headrace.protocol.failure import Failure
from headrace.protocol.job import InputRecord
from headrace.protocol.peer import AttemptResult, AttemptRole
from headrace.worker.execution.dataflow import Attempt


class Start(NamedTuple):
    """An attempt to start. A control has the `position` of the suspect that it precedes."""

    record: InputRecord
    position: int
    role: AttemptRole = "ordinary"


class Trial:
    """Has three phases: controls, suspects, controls. Each starts when the previous has ended."""

    def __init__(self, message: StartTrial) -> None:
        self.report = ReportTrial(message.run_id, message.trial_id, 0, 0, [])
        # The suspects that have not been started, by position.
        self.suspects: dict[int, InputRecord] = {}
        self.starts: deque[Start] = deque()
        self._message = message
        self._missing_positions = message.suspects | message.controls
        self._controls: list[InputRecord] = []
        self._phase_count = 0
        self._running: dict[int, Attempt] = {}

    def claim_record(self, record: InputRecord) -> bool:
        """Keep `record` and return True if the trial is waiting for it."""
        if record.position not in self._missing_positions:
            return False
        self._missing_positions.remove(record.position)
        if record.position in self._message.controls:
            self._controls += [record] if record.row else []
        elif record.row:
            self.suspects[record.position] = record
        else:
            return False  # The row was too large to send.
        return True

    def add_attempt(self, attempt: Attempt) -> None:
        self._running[attempt.attempt_id] = attempt
        if attempt.role != "control":
            del self.suspects[attempt.position]

    def record_result(self, attempt: Attempt, result: AttemptResult) -> None:
        if self._running.pop(attempt.attempt_id, None) is None:
            return
        if attempt.role != "control":
            self.report.suspect_count += result == "done"
        elif result == "done":
            self.report.control_count += 1
        elif result == "empty":
            self.report.empty_control_count += 1
        elif isinstance(result, Failure) and result.kind != "killed":
            self.report.control_failures.append(result)

    def cancel_suspect(self, position: int) -> None:
        if self.suspects.pop(position, None) is not None:
            self.starts = deque(s for s in self.starts if s.record.position != position)

    def advance_phase(self) -> bool:
        """Fill `starts` if the current phase has ended. Return whether the last one has."""
        while self._running and (attempt := next(iter(self._running.values()))).is_whole:
            self.record_result(attempt, "done")
        while not (self._missing_positions or self.starts or self._running):
            if self._phase_count == 3:
                return True
            self.starts += (
                self._list_suspects() if self._phase_count == 1 else self._list_controls()
            )
            self._phase_count += 1
        return False

    def _list_controls(self) -> list[Start]:
        records = islice(cycle(self._controls), self._message.end_control_count)
        self._controls.reverse()
        return [Start(record, record.position, "control") for record in records]

    def _list_suspects(self) -> list[Start]:
        controls, starts = cycle(self._controls), []
        generator = Random(self._message.trial_id)
        for position in sorted(self.suspects):
            if self._controls and position in self._message.paired:
                # In strict alternation, two executors would get only controls and only suspects.
                count = self._message.pair_count + (generator.random() < 1 / 4)
                starts += [Start(record, position, "control") for record in islice(controls, count)]
            role: AttemptRole = "isolated" if position in self._message.isolated else "ordinary"
            if self._message.is_probe and not (
                self.report.control_count or self.report.control_failures
            ):
                role = "probe"
            starts.append(Start(self.suspects[position], position, role))
        return starts
