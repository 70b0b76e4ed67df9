"""What all parts of the worker's state machine share."""

import itertools
import math
from collections import defaultdict, deque

from msgspec.structs import replace

from headrace.memory.ledger import Ledger
from headrace.protocol.messages.control import (
    Admission,
    AttemptOptions,
    FaultKind,
    Peer,
    ReportFault,
    RunMessage,
    StartRun,
    WorkerMessage,
)
from headrace.protocol.messages.job import WorkerSpec
from headrace.protocol.messages.status import LogRecord
from headrace.protocol.stage_tree import StageTree
from headrace.units import KIB
from headrace.worker.call_shares import CallShares
from headrace.worker.commands import Command, ReleasePages, SendToCoordinator
from headrace.worker.planning.averages import RateMeter, WeightedMean

_MAX_LOG_RECORDS_PER_HEARTBEAT = 200


class RunContext:
    """The constants of a run, the clock, the ledger and the commands that await execution."""

    def __init__(self, spec: WorkerSpec, run: StartRun, first_id: int, now_s: float) -> None:
        self.spec = spec
        self.peer = Peer(spec.worker_id, spec.address)
        self.run_id = run.run_id
        self.stages = run.stages
        self.tree = StageTree(run.stages)
        # The tables that are known to have work.
        self.table_mask = run.table_mask & self.tree.table_mask
        self.write_index = len(run.stages) - 1
        # An attempt takes under 1 KiB of the supervisor's heap until it is committed.
        self.max_attempt_count = spec.memory_bytes // (10 * KIB)
        self.job_start_s = now_s - run.elapsed_s
        self.now_s = now_s
        self.is_draining = False
        # Whether the drain began on probation, so that the worker takes part in comparisons.
        self.is_draining_unmatched = False
        self.call_shares = CallShares()
        # `AssignPeers.transient_errors`.
        self.transient_errors: dict[str, list[str]] = {}
        # Whether this worker has started all inputs that it has leased.
        self.is_out_of_inputs = False
        self.has_peers = False
        # Requests per second at the gate, which the supervisor answers one at a time.
        self.allocations = RateMeter(0.5)
        # Whether the plan's throughput is limited by something other than the cores.
        self.has_free_cores = True
        # Whether its few cores are busy and nothing awaits a tick. Messages then delay a stage.
        self.is_steady = False
        # By the index of a splittable stage: the rows per second that one executor passes on.
        self.split_row_rates: defaultdict[int, WeightedMean] = defaultdict(WeightedMean)
        self.commands: list[Command] = []
        self.logs: deque[LogRecord] = deque(maxlen=_MAX_LOG_RECORDS_PER_HEARTBEAT)
        self.ledger = Ledger(
            spec.memory_bytes, lambda offset, size: self.emit(ReleasePages(offset, size))
        )
        self._ids = itertools.count(first_id)
        self.is_provisional = run.is_provisional
        self.admission = Admission(is_admitted=False) if run.is_provisional else run.admission
        self._deferred_messages: list[WorkerMessage] = []

    def confirm_run(self, run: StartRun) -> None:
        """Turn the provisional run into `run`, and send the messages that awaited its id."""
        self.run_id, self.is_provisional, self.admission = run.run_id, False, run.admission
        self.job_start_s = self.now_s - run.elapsed_s
        self.table_mask = run.table_mask & self.tree.table_mask
        for message in self._deferred_messages:
            self.send_to_coordinator(replace(message, run_id=run.run_id))
        self._deferred_messages.clear()

    def has_work(self, stage_index: int) -> bool:
        """Return whether a stage is needed by a table with work, or by every table."""
        table_mask = self.tree.get_table_mask(stage_index)
        return table_mask == self.tree.table_mask or bool(table_mask & self.table_mask)

    def is_compared_during_drain(self, options: AttemptOptions | None) -> bool:
        """Return whether an attempt is part of a comparison that outlasts the start of a drain."""
        return self.is_draining_unmatched and bool(options and options.max_row_count)

    def get_call_limit(self, stage_index: int) -> float:
        """Return the most calls of a stage that this worker may have in flight."""
        if not self.stages[stage_index].max_concurrency:
            return self.call_shares.limits.get(stage_index, math.inf)
        return self.call_shares.limits.get(stage_index, 0) * self.call_shares.are_valid(self.now_s)

    def generate_id(self) -> int:
        return next(self._ids)

    def emit(self, command: Command) -> None:
        self.commands.append(command)

    def send_to_coordinator(self, message: WorkerMessage) -> None:
        if self.is_provisional and isinstance(message, RunMessage):
            self._deferred_messages.append(message)
        else:
            self.emit(SendToCoordinator(message))

    def add_log(self, record: LogRecord) -> None:
        self.logs.append(replace(record, worker_id=self.spec.worker_id))

    def report_fault(self, message: str, stage_index: int, kind: FaultKind) -> None:
        self.send_to_coordinator(ReportFault(self.run_id, message, stage_index, kind))
