"""A worker that uses the real transport and protocol, and sleeps instead of computing.

It models a machine of the archive with two cores. No rows move between light workers, although
they report the surpluses and deficits for which the coordinator pairs them.
"""

import asyncio
import pickle
import random
import secrets
import time
from collections import OrderedDict, deque
from collections.abc import Coroutine
from dataclasses import dataclass, field
from itertools import islice

from msgspec.structs import replace
from pyroaring import BitMap

from benchmarks.scale.light.job import MODEL_NAMES
from benchmarks.scale.light.writer import write_bundle, write_part, write_replay
from headrace.protocol.messages import control
from headrace.protocol.messages.code import FetchModules
from headrace.protocol.messages.failure import FailedInput, Failure
from headrace.protocol.messages.job import InputRecord, WorkerSpec
from headrace.protocol.messages.observation import (
    GATE_CONSTRUCTION,
    PYTHON_CONSTRUCTION,
    FileDigest,
    Observation,
    ObservationKey,
)
from headrace.protocol.messages.outcome import Bundle
from headrace.protocol.messages.parts import PART_S, PartId
from headrace.protocol.messages.reports import PlanGains, StageCounters, StageReport
from headrace.protocol.messages.requests import LeaseNotice, Term
from headrace.protocol.stage_tree import iterate_tables
from headrace.protocol.transport.endpoints import Connection
from headrace.protocol.transport.failover import connect_to_any, leave_when_superseded
from headrace.protocol.transport.security import Security
from headrace.protocol.version import get_protocol_version
from headrace.table.writing.part_names import compute_input_key
from headrace.units import GIB
from headrace.worker.execution.attempts.bundles import compute_age_limit

CORE_COUNT = 2
# 3,000 workers decode 1 million hours at 2 frames/s in 24 hours.
ROWS_PER_CORE_S = 13.9
_PART_ROW_COUNT = int(PART_S * ROWS_PER_CORE_S)
# As in `LeaseBuffer`, at this rate.
_LEASE_COUNT, _REFILL_COUNT = 16, 10
# About as many as a model imports with torch and transformers.
_LIBRARY_COUNT = 40
_MODEL_LOAD_RANGE_S = (2.0, 4.0)
_ALL_TABLES = (1 << len(MODEL_NAMES)) - 1

_Message = control.CoordinatorMessage | Term | LeaseNotice | FetchModules


@dataclass
class WorkerLog:
    """Unix times."""

    start_s: float = field(default_factory=time.time)
    # When the worker could first run inputs.
    ready_s: float | None = None
    # When a coordinator answered each registration.
    join_times_s: list[float] = field(default_factory=list)
    # The periods in which one core computed rows that were not discarded.
    busy_periods_s: list[list[float]] = field(default_factory=list)


@dataclass(eq=False)
class _Attempt:
    record: InputRecord
    row_count: int
    # The tables in which its outcome is not resolved.
    table_mask: int
    busy_period_s: list[float]
    # Its outcome may have been accepted by an earlier coordinator, and not committed.
    is_unconfirmed: bool = False
    parts: list[PartId] = field(default_factory=list)


class LightWorker:
    def __init__(self, addresses: list[str], security: Security, *, has_noise: bool) -> None:
        self._has_noise = has_noise
        self.log = WorkerLog()
        self._addresses = addresses
        self._security = security
        worker_id = f"light-{secrets.token_hex(6)}"
        self._spec = WorkerSpec(
            worker_id=worker_id,
            address=f"{worker_id}.invalid:1",
            memory_bytes=8 * GIB,
            cpu_count=CORE_COUNT,
            resources=dict.fromkeys(MODEL_NAMES, 1),
            protocol_version=get_protocol_version(),
        )
        self._connection: Connection | None = None
        self._closed = asyncio.Event()
        self._term = Term()
        self._tasks: set[asyncio.Task] = set()
        self._reset_run(None)

    async def follow_coordinator(self) -> None:
        while True:
            address, connection = await connect_to_any(
                self._addresses, self._security, _Message, self, has_authenticated=True
            )
            self._connection, self._term = connection, Term()
            self._closed.clear()
            connection.send(self._term)
            self._register_worker()
            probes = [
                asyncio.create_task(
                    leave_when_superseded(connection, other, self._security, lambda: self._term)
                )
                for other in self._addresses
                if other != address
            ]
            if not connection.is_closed:
                await self._closed.wait()
            for probe in probes:
                probe.cancel()

    def handle_close(self, connection: Connection) -> None:
        if connection is self._connection:
            self._closed.set()

    def handle_message(self, connection: Connection, message: _Message) -> None:
        if isinstance(message, Term):
            self._term = message
        elif isinstance(message, control.StartRun):
            self._start_run(message)
        elif self._run and getattr(message, "run_id", None) == self._run.run_id:
            self._apply_update(connection, message)
            self._schedule_work()

    def _reset_run(self, run: control.StartRun | None) -> None:
        for task in self._tasks:
            task.cancel()
        self._run, self._admission = run, control.Admission()
        self._assignment = control.AssignPeers("", [], None, False)
        self._job_start_s = time.monotonic() - (run.elapsed_s if run else 0)
        self._has_models = asyncio.Event()
        self._accepted: dict[ObservationKey, Observation] = {}
        self._unaccepted: list[Observation] = []
        self._acceptance = asyncio.Event()
        self._request: control.RequestLease | None = None
        self._unstarted: OrderedDict[int, InputRecord] = OrderedDict()
        self._urgent_positions = BitMap()
        self._attempts: dict[int, _Attempt] = {}
        self._running: dict[int, asyncio.Task] = {}
        self._canary_requests: deque[control.StartCanaries] = deque()
        self._open_attempts: list[_Attempt] = []
        self._open_since_s = 0.0
        self._reported: dict[str, Bundle] = {}
        self._busy_s = 0.0

    def _send_message(self, message: control.WorkerMessage) -> None:
        self._connection.send(message)

    def _start_task(self, coroutine: Coroutine) -> asyncio.Task:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def _register_worker(self) -> None:
        run_id = self._run.run_id if self._run else None
        positions = BitMap([*self._unstarted, *self._attempts])
        self._send_message(control.Register(self._spec, run_id, positions, self._admission))
        if not run_id:
            return
        self._request, producer_ids = None, self._admission.producer_ids
        self._canary_requests.clear()
        observed, accepted = self._unaccepted, list(self._accepted.values())
        self._send_message(control.ReportObservations(run_id, observed, accepted=accepted))
        for position, attempt in self._attempts.items():
            attempt.is_unconfirmed = True
            if attempt.parts:
                self._send_message(
                    control.ReportParts(run_id, position, attempt.parts, [], producer_ids)
                )
        for bundle in self._reported.values():
            self._send_message(control.ReportBundle(run_id, bundle, producer_ids))
        self._send_message(self._build_heartbeat())
        self._schedule_work()

    def _start_run(self, run: control.StartRun) -> None:
        if run.is_provisional:
            return
        self.log.join_times_s.append(time.time())
        if not (self._run and self._run.run_id == run.run_id):
            self._reset_run(run)
            self._admission = run.admission
            self._start_task(self._load_models())
            self._start_task(self._send_heartbeats())
            self._schedule_work()

    def _apply_update(self, connection: Connection, message: _Message) -> None:
        match message:
            case control.StopRun():
                self._reset_run(None)
            case control.AssignPeers():
                self._assignment = message
                connection.set_keepalive_interval(message.heartbeat_interval_s)
            case control.AdmitWorker():
                self._admission = message.admission
            case control.UpdateObservations():
                self._update_observations(message)
            case control.ExpediteInputs():
                self._urgent_positions |= message.positions
            case control.StartCanaries():
                self._canary_requests.append(message)
            case control.GrantLease():
                self._add_inputs(message.inputs)
            case control.RevokeInputs():
                positions = BitMap(islice(reversed(self._unstarted), message.count))
                self._cancel_inputs(positions)
                self._send_message(control.ReturnInputs(message.run_id, positions))
            case control.CancelInputs():
                self._cancel_inputs(message.positions)
            case control.ResolveBundle():
                self._resolve_bundle(message)
            case _:
                raise NotImplementedError(f"a light worker cannot apply {type(message).__name__}")

    async def _load_models(self) -> None:
        indexes = [index for index, stage in enumerate(self._run.stages) if stage.observes_files]
        names = [f"library{number}" for number in range(_LIBRARY_COUNT)]
        await self._wait_for_acceptance(
            [
                Observation(index, "library", name, name, "1.0")
                for index in indexes
                for name in names
            ]
        )
        await asyncio.sleep(random.uniform(*_MODEL_LOAD_RANGE_S))
        files = (FileDigest("/models/weights.safetensors", "0" * 64),)
        await self._wait_for_acceptance(
            [
                Observation(index, "construction", identifier, files=files)
                for index in indexes
                for identifier in (PYTHON_CONSTRUCTION, GATE_CONSTRUCTION)
            ]
        )
        self._has_models.set()
        self._schedule_work()

    async def _wait_for_acceptance(self, observations: list[Observation]) -> None:
        self._unaccepted = [item for item in observations if item.key not in self._accepted]
        if self._unaccepted:
            self._send_message(control.ReportObservations(self._run.run_id, self._unaccepted))
            self._acceptance.clear()
            await self._acceptance.wait()

    def _update_observations(self, update: control.UpdateObservations) -> None:
        self._accepted |= {item.key: item for item in update.accepted}
        self._unaccepted = [item for item in self._unaccepted if item.key not in self._accepted]
        if not self._unaccepted:
            self._acceptance.set()
        if libraries := [item for item in update.queries if item.kind == "library"]:
            self._send_message(control.ReportObservations(update.run_id, libraries))

    def _add_inputs(self, records: list[InputRecord]) -> None:
        requests = self._canary_requests
        if requests and records[0].position in requests[0].positions:
            self._start_task(self._run_canaries(requests.popleft(), records))
            return
        self._request = None
        for record in records:
            if record.position not in self._attempts:
                self._unstarted[record.position] = record
                if record.position in self._urgent_positions:
                    self._unstarted.move_to_end(record.position, last=False)

    def _cancel_inputs(self, positions: BitMap) -> None:
        self._urgent_positions -= positions
        for position in positions:
            self._unstarted.pop(position, None)
            if task := self._running.pop(position, None):
                task.cancel()
            if attempt := self._attempts.pop(position, None):
                attempt.busy_period_s[1] = attempt.busy_period_s[0]

    def _schedule_work(self) -> None:
        if self._run is None:
            return
        may_start = self._has_models.is_set() and self._admission.is_admitted
        if may_start and self.log.ready_s is None:
            self.log.ready_s = time.time()
        may_start &= self._assignment.writer is not None and not self._assignment.is_paused
        while may_start and self._unstarted and len(self._running) < CORE_COUNT:
            position, record = self._unstarted.popitem(last=False)
            self._running[position] = self._start_task(self._run_input(record))
        count = len(self._unstarted)
        is_outdated = self._request is None or (self._request.unstarted_count and not count)
        if is_outdated and count < _REFILL_COUNT:
            self._request = control.RequestLease(self._run.run_id, _LEASE_COUNT - count, count)
            self._send_message(self._request)
        assignment, now_s = self._assignment, time.monotonic()
        age_limit_s = compute_age_limit(
            0.0 if assignment.is_ending else now_s - self._job_start_s,
            assignment.min_bundle_age_s,
            assignment.max_bundle_age_s,
        )
        is_due = now_s - self._open_since_s > age_limit_s or not (self._unstarted or self._running)
        if self._open_attempts and is_due:
            attempts, self._open_attempts = self._open_attempts, []
            for table_index in iterate_tables(_ALL_TABLES):
                self._start_task(self._report_bundle(table_index, attempts))

    async def _run_input(self, record: InputRecord) -> None:
        row, position = pickle.loads(record.row), record.position
        period_s = [time.time(), float("inf")]
        attempt = _Attempt(record, row["frame_count"], record.table_mask & _ALL_TABLES, period_s)
        self._attempts[position] = attempt
        self.log.busy_periods_s.append(period_s)
        stop_index = attempt.row_count // 2 if row["is_damaged"] else attempt.row_count
        for start in range(0, stop_index, _PART_ROW_COUNT):
            stored_indexes = {p.table_index for p in record.stored_parts if p.start == start}
            if table_indexes := set(iterate_tables(attempt.table_mask)) - stored_indexes:
                stop = min(start + _PART_ROW_COUNT, stop_index)
                await asyncio.sleep((stop - start) / ROWS_PER_CORE_S)
                for index in table_indexes if attempt.row_count > _PART_ROW_COUNT else ():
                    part = PartId(
                        position, compute_input_key(record.input_id), "0" * 32, start, stop
                    )
                    self._start_task(self._store_part(attempt, replace(part, table_index=index)))
        period_s[1] = time.time()
        del self._running[position]
        if row["is_damaged"]:
            self._report_failure(self._attempts.pop(position))
        else:
            if not self._open_attempts:
                self._open_since_s = time.monotonic()
            self._open_attempts.append(attempt)
        self._schedule_work()

    def _report_failure(self, attempt: _Attempt) -> None:
        record = attempt.record
        failure = Failure(kind="invalid", stage="decode_video", error_type="MediaError", message="")
        report = FailedInput(
            record.position, record.input_id, record.uri, failure, table_mask=attempt.table_mask
        )
        self._send_message(control.ReportFailures(self._run.run_id, [report]))

    async def _store_part(self, attempt: _Attempt, part: PartId) -> None:
        await write_part(self._run, part)
        attempt.parts.append(part)
        run_id, producer_ids = self._run.run_id, self._admission.producer_ids
        self._send_message(control.ReportParts(run_id, part.position, [part], [], producer_ids))

    async def _report_bundle(self, table_index: int, attempts: list[_Attempt]) -> None:
        attempts = [item for item in attempts if item.table_mask >> table_index & 1]
        if row_counts := {item.record.position: item.row_count for item in attempts}:
            bundle = await write_bundle(self._run, table_index, row_counts)
            self._reported[bundle.bundle_id] = bundle
            producer_ids = self._admission.producer_ids
            self._send_message(control.ReportBundle(self._run.run_id, bundle, producer_ids))

    def _resolve_bundle(self, answer: control.ResolveBundle) -> None:
        if (bundle := self._reported.pop(answer.bundle_id, None)) is None:
            return
        resolved = answer.conflicts or bundle.positions
        remaining = filter(None, map(self._attempts.get, bundle.positions - resolved))
        self._start_task(self._report_bundle(bundle.table_index, list(remaining)))
        for attempt in filter(None, map(self._attempts.get, resolved)):
            attempt.table_mask &= ~(1 << bundle.table_index)
            if not attempt.table_mask:
                record = self._attempts.pop(attempt.record.position).record
                if attempt.is_unconfirmed or ~record.table_mask & _ALL_TABLES:
                    positions = BitMap([record.position])
                    self._send_message(control.ReturnInputs(answer.run_id, positions))

    async def _run_canaries(
        self, request: control.StartCanaries, records: list[InputRecord]
    ) -> None:
        connection, results = self._connection, {}
        await self._has_models.wait()
        for record in records:
            row_count = pickle.loads(record.row)["frame_count"]
            max_count = (request.options and request.options.max_row_count) or row_count
            await asyncio.sleep(min(row_count, max_count) / ROWS_PER_CORE_S)
            results[record.position] = "done"
            if request.role in control.REPLAY_ROLES:
                files = await write_replay(
                    self._run, record, min(row_count, max_count), has_noise=self._has_noise
                )
                results[record.position] = replace(files, is_prefix=row_count > max_count)
        connection.send(control.ReportCanaries(request.run_id, request.group_id, results))

    async def _send_heartbeats(self) -> None:
        await asyncio.sleep(random.uniform(0, control.HEARTBEAT_INTERVAL_S))
        while True:
            self._send_message(self._build_heartbeat())
            self._schedule_work()
            await asyncio.sleep(interval_s := self._assignment.heartbeat_interval_s)
            self._busy_s += len(self._running) * interval_s

    def _build_heartbeat(self) -> control.Heartbeat:
        stages, running_count = self._run.stages, len(self._running)
        row_count = int(self._busy_s * ROWS_PER_CORE_S)
        counters = StageCounters(
            executor_s=CORE_COUNT * (time.time() - self.log.start_s),
            busy_s=self._busy_s,
            batch_count=row_count,
            input_rows=row_count,
            output_rows=row_count,
            return_count=row_count,
        )
        reports = [StageReport(counters, CORE_COUNT, calling_count=running_count) for _ in stages]
        for stage, report in zip(stages[1:-1], reports[1:-1], strict=True):
            report.deficit_rate = CORE_COUNT - running_count
            if stage.is_splittable and not self._unstarted:  # It offers parts.
                row_counts = (
                    self._attempts[key].row_count for key in self._running if key in self._attempts
                )
                report.surplus_rate = sum(row_counts) // _PART_ROW_COUNT
        return control.Heartbeat(
            self._run.run_id,
            used_bytes=GIB,
            peak_bytes=GIB,
            unstarted_count=len(self._unstarted),
            is_idle=not (self._unstarted or running_count),
            is_writer_stalled=False,
            stages=reports,
            unreachable_worker_ids=[],
            logs=[],
            gains=PlanGains(0.5, 0.0, dict.fromkeys(MODEL_NAMES, 0.0), 1, 0.0),
            waiting_positions=BitMap(islice(self._unstarted, CORE_COUNT, None)),
        )
