"""The counterpart of `headrace.coordinator.runtime.server`: simulated I/O around `Coordinator`."""

from collections.abc import Callable
from functools import partial
from typing import Any, assert_never

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.coordinator.machine import Coordinator
from headrace.errors import FencedError
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.control import AdmitWorker, GrantLease, StartRun, WorkerMessage
from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.outcome import DataFile
from headrace.protocol.messages.requests import CancelJob, Request, SubmitJob
from headrace.protocol.messages.rewrite import RewriteResult, RewriteTask
from headrace.protocol.messages.source import FileSource
from headrace.protocol.messages.status import LogRecord
from headrace.table.commit.job_order import TableBusyError
from simulation.arena import build_input_record
from simulation.network import Host, Socket
from simulation.world import World

FENCED_MESSAGE = "a newer job has taken over the table"
REFUSED_MESSAGE = "the table holds the output of another pipeline"
_CLIENT_CONNECTION_ID = 0
_IDLE_POLL_INTERVAL_S = 0.1
_COMPETITOR_PREFIX = "competitor"
_COMPETITOR_DURATIONS_S = (0.05, 1.0, 5.0, 12.0)

# Takes the time at which the event is delivered.
_EventBuilder = Callable[[float], events.Event]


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
        self._open_count = self._epoch = 0
        # Whether the run has been told of committed rows, with which it can check a worker.
        self._has_sample = False
        # The commit in flight, the tasks that it awaits by id, and the copies that it has.
        self._commit: commands.Commit | None = None
        self._awaited_tasks: dict[str, RewriteTask] = {}
        self._copies: dict[RewriteTask, DataFile] = {}
        self._handle_event(events.Tick)
        self.call_periodically(
            world.scenario.tick_interval_s, partial(self._handle_event, events.Tick)
        )

    def submit_job(self, job_id: str, table_uri: str = "/out", priority: int = 0) -> None:
        stages = self._world.scenario.stages
        spec = JobSpec(
            source=FileSource("/in"), stages=stages, table_uri=table_uri, priority=priority
        )
        ticket = self._world.table.tickets.get(job_id)
        self._send_request(SubmitJob(job_id, spec, Admission(ticket=ticket) if ticket else None))

    def submit_competing_job(self) -> None:
        """Take some or all workers for a few seconds, with a job whose inputs never arrive."""
        job_id = f"{_COMPETITOR_PREFIX}{self.clock.generate_id()}"
        self.submit_job(job_id, f"/{job_id}", self.clock.random.randint(0, 1))

    def _send_request(self, request: Request) -> None:
        self._handle_event(
            lambda now_s: events.MessageReceived(now_s, _CLIENT_CONNECTION_ID, request)
        )

    def _open_competing_job(self, job_id: str) -> None:
        snapshot = events.RunSnapshot(run_id=f"{job_id}/0", input_count=1000, epoch=1)
        self._handle_event(lambda now_s: events.RunOpened(now_s, job_id, snapshot))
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
        if isinstance(event, events.RunOpened) and event.job_id == self._open_job_id:
            self._has_sample = bool(self._world.table.select_sample(event.snapshot.outputs))
        elif isinstance(event, events.CommitFinished) and self._commit:
            self._has_sample |= any(bundle.row_count for bundle in self._commit.bundles)
        issued = self._machine.handle_event(event)
        self.clock.record_step(self.name, [event], issued)
        self._machine.check_invariants()
        if isinstance(event, events.RunOpened) and not event.snapshot.is_audited:
            self._run_operation(event.job_id, self._audit_manifest)
        if isinstance(event, events.RunOpened) and event.snapshot.outputs:
            self._run_operation(event.job_id, partial(self._select_sample, event.snapshot.outputs))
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
                    item.stored_parts = command.stored_parts.get(item.position, ())
                self._sockets[connection_id].send(GrantLease(run_id, records))
            case commands.CloseConnection(connection_id):
                self._sockets[connection_id].close()
            case commands.AdmitJob(_, job_id, _, None):
                is_competitor = job_id.startswith(_COMPETITOR_PREFIX)
                ticket = 1 if is_competitor else self._world.table.take_ticket(job_id)
                admission = Admission(ticket=ticket)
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
                self._run_operation(job_id, partial(self._open_run, admission.ticket))
            case commands.Commit(job_id):
                self._commit, self._copies = command, {}
                self._run_operation(job_id, self._apply_commit)
            case commands.DeleteParts(_, parts):
                self._world.table.delete_parts(parts)
            case commands.CheckOwnership():
                pass  # It only makes a fenced job fail sooner.
            case commands.FinishRewrite(job_id, task_id, outcome):
                task = self._awaited_tasks.pop(task_id)
                if isinstance(outcome, RewriteResult) and outcome.file:
                    self._copies[task] = outcome.file
                if not self._awaited_tasks:
                    self._run_operation(job_id, self._apply_commit)
            case commands.CompareOutputs(job_id):
                self._run_operation(job_id, partial(self._compare_outputs, command))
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
            if is_faulty and is_own_run and not (is_provisional or self._has_sample):
                self._world.faulty_address = None

    def _check_event(self, record: LogRecord) -> None:
        world = self._world
        if record.event_kind == "worker_excluded" and "other rows" in record.text:
            assert record.worker_id.startswith("faulty"), f"healthy worker excluded: {record}"
        if "joined unchecked" in record.text and record.worker_id.startswith("faulty"):
            world.faulty_address = None  # The job's status says so.

    def _run_operation(self, job_id: str, operation: Callable[[str], _EventBuilder]) -> None:
        """Apply `operation` and deliver its result in a later step, so a fault can lose it."""
        call_store = partial(self._world.store.call_when_reachable, self, self.address)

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
        if self._world.table.is_busy:
            self.call_later(1.0, partial(self._admit_when_decided, job_id, admission))
        else:
            self._handle_event(partial(events.JobAdmitted, job_id=job_id, admission=admission))

    def _open_run(self, ticket: int, job_id: str) -> _EventBuilder:
        snapshot = self._world.table.open_run(job_id, ticket)
        self._epoch = snapshot.epoch
        return lambda now_s: events.RunOpened(now_s, job_id, snapshot)

    def _audit_manifest(self, job_id: str) -> _EventBuilder:
        duplicates = self._world.table.audit_manifest(self._epoch)
        return lambda now_s: events.AuditFinished(now_s, job_id, duplicates)

    def _select_sample(self, outputs: BitMap, job_id: str) -> _EventBuilder:
        row_counts = self._world.table.select_sample(outputs)
        return lambda now_s: events.SampleSelected(now_s, job_id, list(row_counts), row_counts)

    def _compare_outputs(self, command: commands.CompareOutputs, job_id: str) -> _EventBuilder:
        differences = self._world.table.compare_outputs(command)
        return lambda now_s: events.OutputsCompared(now_s, job_id, command.request_id, differences)

    def _apply_commit(self, job_id: str) -> _EventBuilder:
        assert self._commit is not None
        table, commit = self._world.table, self._commit
        tasks = table.plan_rewrites(self._epoch, commit)
        if missing := {
            f"task{self.clock.generate_id()}": t for t in tasks if t not in self._copies
        }:
            self._awaited_tasks = dict(missing)
            table.compact_occasionally()
            return lambda now_s: events.RewritesRequested(now_s, job_id, missing)
        table.apply_commit(self._epoch, commit, self._copies)
        if commit.is_final and not self._world.scenario.awaits_idle_workers:
            self._world.table.finish_run(self._epoch)
        return lambda now_s: events.CommitFinished(now_s, job_id, commit.errors)

    def _finish_run(self, job_id: str) -> _EventBuilder:
        self._world.table.finish_run(self._epoch)
        return lambda now_s: events.RunFinished(now_s, job_id)

    def _finish_when_idle(self, job_id: str) -> None:
        has_attempts = any(worker.has_attempts for worker in self._world.workers.values())
        if has_attempts and self._world.scenario.awaits_idle_workers:
            self.call_later(_IDLE_POLL_INTERVAL_S, partial(self._finish_when_idle, job_id))
        else:
            self._run_operation(job_id, self._finish_run)
