"""The counterpart of `headrace.coordinator.runtime.server`: simulated I/O around `Coordinator`."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, assert_never

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.coordinator.machine import Coordinator
from headrace.errors import FencedError
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.control import AdmitWorker, GrantLease, StartRun, WorkerMessage
from headrace.protocol.messages.job import InputRecord, JobSpec, TableSpec
from headrace.protocol.messages.outcome import DataFile
from headrace.protocol.messages.parts import PartId
from headrace.protocol.messages.requests import CancelJob, Request, SubmitJob
from headrace.protocol.messages.rewrite import RewriteResult, RewriteTask
from headrace.protocol.messages.source import FileSource
from headrace.protocol.messages.status import LogRecord
from headrace.table.commit.job_order import TableBusyError
from simulation.arena import build_input_record
from simulation.network import Host, Socket
from simulation.table import Table
from simulation.world import World

FENCED_MESSAGE = "a newer job has taken over the table"
REFUSED_MESSAGE = "the table holds the output of another pipeline"
_CLIENT_CONNECTION_ID = 0
_IDLE_POLL_INTERVAL_S = 0.1
_COMPETITOR_PREFIX = "competitor"
_COMPETITOR_DURATIONS_S = (0.05, 1.0, 5.0, 12.0)

# Takes the time at which the event is delivered.
_EventBuilder = Callable[[float], events.Event]


@dataclass
class _OpenTable:
    table: Table
    epoch: int
    # Whether the run has been told of committed rows, with which it can check a worker.
    has_sample: bool
    # The commit in flight, the tasks that it awaits by id, and the copies that it has.
    commit: commands.Commit | None = None
    awaited_tasks: dict[str, RewriteTask] = field(default_factory=dict)
    copies: dict[RewriteTask, DataFile] = field(default_factory=dict)


class CoordinatorHost(Host):
    """`records` is the content of `--state` by sequence number. It outlives the process."""

    def __init__(self, world: World, records: dict[int, commands.JobRecord]) -> None:
        address = world.coordinator_address
        super().__init__(world.network, address, address, WorkerMessage)
        self.records = records
        self._world = world
        self._machine = Coordinator(self.clock.now_s, records.values())
        self._sockets: dict[int, Socket] = {}
        self._open_job_id: str | None = None
        self._open_count = 0
        self._tables: list[_OpenTable] = []
        self._unclaimed_parts: list[PartId] = []
        self._handle_event(events.Tick)
        self.call_periodically(
            world.scenario.tick_interval_s, partial(self._handle_event, events.Tick)
        )

    def submit_job(self, job_id: str, table_uri: str = "/out", priority: int = 0) -> None:
        tables = self._world.tables
        spec = JobSpec(
            source=FileSource("/in"),
            stages=self._world.scenario.stages,
            tables=[TableSpec(uri=f"{table_uri}{table.index or ''}") for table in tables],
            priority=priority,
        )
        has_tickets = all(job_id in table.tickets for table in tables)
        self._send_request(
            SubmitJob(job_id, spec, self._admit_job(job_id) if has_tickets else None)
        )

    def _admit_job(self, job_id: str) -> Admission:
        is_competitor = job_id.startswith(_COMPETITOR_PREFIX)
        tickets = [
            1 if is_competitor else table.take_ticket(job_id) for table in self._world.tables
        ]
        return Admission(ticket=tickets[0], other_tickets=tickets[1:])

    def submit_competing_job(self) -> None:
        """Take some or all workers for a few seconds, with a job whose inputs never arrive."""
        job_id = f"{_COMPETITOR_PREFIX}{self.clock.generate_id()}"
        self.submit_job(job_id, f"/{job_id}", self.clock.random.randint(0, 1))

    def _send_request(self, request: Request) -> None:
        self._handle_event(
            lambda now_s: events.MessageReceived(now_s, _CLIENT_CONNECTION_ID, request)
        )

    def _open_competing_job(self, job_id: str) -> None:
        snapshots = [
            events.RunSnapshot(run_id=f"{job_id}/0", input_count=1000, epoch=1)
            for _ in self._world.tables
        ]
        self._handle_event(lambda now_s: events.RunOpened(now_s, job_id, snapshots))
        duration_s = self.clock.random.choice(_COMPETITOR_DURATIONS_S)
        self.call_later(duration_s, partial(self._send_request, CancelJob(job_id)))

    def handle_message(self, socket: Socket, message: WorkerMessage, payload: Any) -> None:
        self._sockets[socket.socket_id] = socket
        self._handle_event(lambda now_s: events.MessageReceived(now_s, socket.socket_id, message))

    def handle_close(self, socket: Socket) -> None:
        if self._sockets.pop(socket.socket_id, None):
            self._handle_event(lambda now_s: events.ConnectionClosed(now_s, socket.socket_id))

    def _handle_event(self, build_event: _EventBuilder) -> None:
        event = build_event(self.clock.now_s)
        is_opened = isinstance(event, events.RunOpened) and event.job_id == self._open_job_id
        snapshots = event.snapshots if isinstance(event, events.RunOpened) and is_opened else []
        if snapshots:
            self._tables = [
                _OpenTable(table, item.epoch, bool(table.select_sample(item.outputs)))
                for table, item in zip(self._world.tables, snapshots, strict=True)
            ]
        elif isinstance(event, events.CommitFinished):
            opened = self._tables[event.table_index]
            assert opened.commit is not None
            opened.has_sample |= any(bundle.row_count for bundle in opened.commit.bundles)
        issued = self._machine.handle_event(event)
        self.clock.record_step(self.name, [event], issued)
        self._machine.check_invariants()
        for index, snapshot in enumerate(snapshots):
            assert isinstance(event, events.RunOpened)
            if not snapshot.is_audited:
                self._run_on_table(event.job_id, index, _audit_manifest)
            if snapshot.outputs:
                self._run_on_table(event.job_id, index, partial(_select_sample, snapshot.outputs))
        for command in issued:
            self._execute_command(command)

    def _execute_command(self, command: commands.Command) -> None:
        match command:
            case commands.SendMessage(connection_id, message):
                if connection_id != _CLIENT_CONNECTION_ID:
                    self._sockets[connection_id].send(message)
                    self._record_admission(self._sockets[connection_id], message)
            case commands.OpenRun(job_id) if job_id.startswith(_COMPETITOR_PREFIX):
                self.call_later(0.01, partial(self._open_competing_job, job_id))
            case commands.SendLease(_, name) | commands.CloseRun(name) if name.startswith(
                _COMPETITOR_PREFIX
            ):
                pass
            case commands.SendLease(connection_id, run_id, positions):
                records = [build_input_record(position) for position in positions]
                for item in records:
                    [item.table_mask] = (
                        k for k in command.groups if item.position in command.groups[k]
                    )
                    parts = command.stored_parts.get(item.position, ())
                    item.stored_parts = tuple(dict.fromkeys([*parts, *self._claim_parts(item)]))
                self._sockets[connection_id].send(GrantLease(run_id, records))
            case commands.CloseConnection(connection_id):
                self._sockets[connection_id].close()
            case commands.AdmitJob(_, job_id, _, None):
                admission = self._admit_job(job_id)
                self._handle_event(partial(events.JobAdmitted, job_id=job_id, admission=admission))
            case commands.AdmitJob(_, job_id, _, Admission() as admission):
                self._admit_when_decided(job_id, admission)
            case commands.AbortRun(job_id):
                self._open_count += job_id == self._open_job_id
                self._handle_event(partial(events.RunAborted, job_id=job_id))
            case commands.SaveJob(record):
                self.records[record.sequence_number] = record
                build_event = partial(events.JobSaved, job_id=record.job_id)
                self.call_later(0, partial(self._handle_event, build_event))
            case commands.SaveHistory(number, history):
                if record := self.records.get(number):
                    self.records[number] = replace(record, history=history)
            case commands.LogEvent(_, record):
                self._check_event(record)
            case commands.DeleteJob(sequence_number):
                del self.records[sequence_number]
            case commands.OpenRun(job_id, _, admission):
                self._open_job_id = job_id
                self._open_count += 1
                self._run_operation(job_id, partial(self._open_run, admission.tickets))
            case commands.Commit(job_id):
                opened = self._tables[command.table_index]
                opened.commit, opened.copies = command, {}
                self._run_on_table(job_id, command.table_index, self._apply_commit)
            case commands.DeleteParts(_, parts, table_index):
                self._world.tables[table_index].delete_parts(parts)
            case commands.CheckOwnership():
                pass  # It only makes a fenced job fail sooner.
            case commands.FinishRewrite(job_id, task_id, outcome, table_index):
                opened = self._tables[table_index]
                task = opened.awaited_tasks.pop(task_id)
                if isinstance(outcome, RewriteResult) and outcome.file:
                    opened.copies[task] = outcome.file
                if not opened.awaited_tasks:
                    self._run_on_table(job_id, table_index, self._apply_commit)
            case commands.CompareOutputs(job_id):
                self._run_on_table(job_id, command.table_index, partial(_compare_outputs, command))
            case commands.CancelComparison():
                pass  # It only saves time.
            case commands.ApplyVerdict(job_id):
                # Only the faulty worker is connected, among those of one of its stages.
                assert self._world.scenario.has_faulty_worker, f"replay: {command}"
                refuse = partial(events.OperationFailed, job_id=job_id, message=REFUSED_MESSAGE)
                self._run_operation(job_id, lambda _: refuse)
            case commands.FinishRun(job_id):
                self._finish_when_idle(job_id)
            case commands.CloseRun():
                self._open_job_id = None
            case _:
                assert_never(command)

    def _record_admission(self, socket: Socket, message: object) -> None:
        """Repair the faulty worker if it joins a run that has no rows to check it with."""
        if isinstance(message, StartRun | AdmitWorker) and message.admission.is_admitted:
            is_own_run = not message.run_id.startswith(_COMPETITOR_PREFIX)
            is_provisional = isinstance(message, StartRun) and message.is_provisional
            is_faulty = socket.remote.host.address == self._world.faulty_address
            has_samples = all(opened.has_sample for opened in self._tables)
            is_faulty &= self._world.scenario.has_faulty_worker
            if is_faulty and is_own_run and not (is_provisional or has_samples):
                self._world.faulty_address = None

    def _check_event(self, record: LogRecord) -> None:
        world = self._world
        if record.event_kind == "worker_excluded" and "other rows" in record.text:
            assert record.worker_id.startswith("faulty"), f"healthy worker excluded: {record}"
        if "joined unchecked" in record.text and record.worker_id.startswith("faulty"):
            world.faulty_address = None  # The job's status says so.

    def _run_on_table(
        self, job_id: str, index: int, operation: Callable[[_OpenTable, str], _EventBuilder]
    ) -> None:
        self._run_operation(job_id, partial(operation, self._tables[index]), index)

    def _run_operation(
        self, job_id: str, operation: Callable[[str], _EventBuilder], table_index: int | None = None
    ) -> None:
        """Apply `operation` and deliver its result in a later step, so a fault can lose it."""
        call_store = partial(
            self._world.store.call_when_reachable, self, self.address, table_index=table_index
        )
        open_count = self._open_count

        def is_open() -> bool:
            return (job_id, open_count) == (self._open_job_id, self._open_count)

        def deliver_result(build_event: _EventBuilder) -> None:
            if is_open():
                self._handle_event(build_event)

        def apply_operation() -> None:
            if not is_open():
                return
            try:
                build_event = operation(job_id)
            except TableBusyError:
                build_event = partial(
                    events.OperationFailed,
                    job_id=job_id,
                    message=FENCED_MESSAGE,
                    is_table_busy=True,
                )
            except FencedError:
                # The holder of `--state` opens the table again, and any other coordinator gives up.
                build_event = partial(
                    events.OperationFailed,
                    job_id=job_id,
                    message=FENCED_MESSAGE,
                    is_fenced_by_same_job=self.address == self._world.coordinator_address,
                )
            call_store(partial(deliver_result, build_event))

        call_store(apply_operation)

    def _admit_when_decided(self, job_id: str, admission: Admission) -> None:
        if any(table.is_busy for table in self._world.tables):
            self.call_later(1.0, partial(self._admit_when_decided, job_id, admission))
        else:
            self._handle_event(partial(events.JobAdmitted, job_id=job_id, admission=admission))

    def _claim_parts(self, record: InputRecord) -> list[PartId]:
        parts = [
            part
            for part in self._unclaimed_parts
            if part.position == record.position and record.table_mask >> part.table_index & 1
        ]
        if parts and self._open_job_id:
            self._unclaimed_parts = [part for part in self._unclaimed_parts if part not in parts]
            build_event = partial(events.PartsClaimed, job_id=self._open_job_id, parts=parts)
            self._run_operation(self._open_job_id, lambda _: build_event)
        return parts

    def _open_run(self, tickets: list[int], job_id: str) -> _EventBuilder:
        tables = self._world.tables
        snapshots = [table.open_run(job_id, tickets[table.index]) for table in tables]
        run_id = "+".join(snapshot.run_id for snapshot in snapshots)
        for snapshot in snapshots:
            snapshot.run_id = run_id
        self._unclaimed_parts = [part for table in tables for part in table.list_parts(job_id)]
        return lambda now_s: events.RunOpened(now_s, job_id, snapshots)

    def _apply_commit(self, opened: _OpenTable, job_id: str) -> _EventBuilder:
        table, commit = opened.table, opened.commit
        assert commit is not None
        tasks = table.plan_rewrites(opened.epoch, commit)
        if missing := {
            f"task{self.clock.generate_id()}": t for t in tasks if t not in opened.copies
        }:
            opened.awaited_tasks = dict(missing)
            table.compact_occasionally()
            return lambda now_s: events.RewritesRequested(now_s, job_id, missing, table.index)
        table.apply_commit(opened.epoch, commit, opened.copies)
        if commit.is_final and not self._world.scenario.awaits_idle_workers:
            table.finish_run(opened.epoch)
        return lambda now_s: events.CommitFinished(now_s, job_id, commit.errors, table.index)

    def _finish_run(self, job_id: str) -> _EventBuilder:
        for opened in self._tables:
            opened.table.finish_run(opened.epoch)
        return lambda now_s: events.RunFinished(now_s, job_id)

    def _finish_when_idle(self, job_id: str) -> None:
        has_attempts = any(worker.has_attempts for worker in self._world.workers.values())
        if has_attempts and self._world.scenario.awaits_idle_workers:
            self.call_later(_IDLE_POLL_INTERVAL_S, partial(self._finish_when_idle, job_id))
        else:
            self._run_operation(job_id, self._finish_run)


def _audit_manifest(opened: _OpenTable, job_id: str) -> _EventBuilder:
    duplicates = opened.table.audit_manifest(opened.epoch)
    return lambda now_s: events.AuditFinished(now_s, job_id, duplicates, opened.table.index)


def _select_sample(outputs: BitMap, opened: _OpenTable, job_id: str) -> _EventBuilder:
    counts, index = opened.table.select_sample(outputs), opened.table.index
    return lambda now_s: events.SampleSelected(now_s, job_id, list(counts), counts, index)


def _compare_outputs(
    command: commands.CompareOutputs, opened: _OpenTable, job_id: str
) -> _EventBuilder:
    arguments = command.request_id, opened.table.compare_outputs(command), command.table_index
    return lambda now_s: events.OutputsCompared(now_s, job_id, *arguments)
