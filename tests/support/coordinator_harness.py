"""Drives the coordinator's state machine with a virtual clock and an in-memory table."""

import itertools
from collections import defaultdict, deque
from dataclasses import dataclass, field

from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.coordinator.machine import Coordinator
from headrace.protocol.messages import control
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.failure import FailedInput, Failure
from headrace.protocol.messages.job import JobSpec, StageSpec, TableSpec, WorkerSpec
from headrace.protocol.messages.outcome import Bundle, pack_input_ids
from headrace.protocol.messages.reports import StageCounters, StageReport
from headrace.protocol.messages.requests import SubmitJob
from headrace.protocol.messages.source import FileSource

RUN_ID = "job"
STAGES = [
    StageSpec(name="fetch", kind="fetch"),
    StageSpec(name="decode", kind="flat_map"),
    StageSpec(name="embed", kind="map_batches", resources={"model": 1}),
    StageSpec(name="write", kind="write"),
]


def build_job_spec(table_uri="/table", **options):
    """`options` are fields of the job or of its table."""
    table_options = {key: options.pop(key) for key in TableSpec.__struct_fields__ if key in options}
    tables = [TableSpec(uri=table_uri, **table_options)]
    defaults = {"source": FileSource("/clips"), "stages": STAGES, "tables": tables}
    return JobSpec(**defaults | options)


def build_worker_spec(worker_id, **options):
    defaults = {"memory_bytes": 1000, "cpu_count": 2, "resources": {"model": 1}}
    return WorkerSpec(worker_id=worker_id, address="127.0.0.1:0", **defaults | options)


def build_heartbeat(**fields):
    defaults = {
        "used_bytes": 0,
        "peak_bytes": 0,
        "unstarted_count": 0,
        "is_idle": False,
        "is_writer_stalled": False,
        "stages": [StageReport(StageCounters()) for _ in STAGES],
        "unreachable_worker_ids": [],
        "logs": [],
    }
    return control.Heartbeat(RUN_ID, **defaults | fields)


@dataclass
class MemoryTable:
    outputs: BitMap = field(default_factory=BitMap)
    errors: dict = field(default_factory=dict)
    committed_count: int = 0
    job_errors: BitMap = field(default_factory=BitMap)
    commit_count: int = 0

    def apply_commit(self, commit):
        self.commit_count += 1
        for bundle in commit.bundles:
            assert not bundle.positions.intersect(self.outputs | self.job_errors)
            self.outputs |= bundle.positions
            self.committed_count += len(bundle.positions)
            for position in bundle.positions & BitMap(self.errors):
                del self.errors[position]
        for entry in commit.errors:
            assert entry.position not in self.outputs | self.job_errors
            self.errors[entry.position] = entry
            self.job_errors.add(entry.position)


class CoordinatorHarness:
    """Completes commands at once, except those of `paused_types`. A run's id is its job's id."""

    def __init__(self, input_count):
        self.input_count = input_count
        self.is_audited = True
        self.due_errors = BitMap()
        self.needs_replay = False
        # Each `CompareOutputs` so far, and what all of them find.
        self.comparisons, self.differences = [], {}
        # The `elapsed_s` of the next run's snapshot.
        self.job_elapsed_s = 0.0
        self.time_s = 0.0
        self.table = MemoryTable()
        self.records = {}
        self.last_ticket = 0
        # Whether each admitted job has a lower ticket that is unfinished.
        self.has_unfinished_ticket = False
        self.paused_types = set()
        self.inboxes = defaultdict(list)
        # The positions that each worker believes it holds.
        self.held = defaultdict(BitMap)
        # Those whose attempt has `AttemptOptions.hosts`.
        self._routed = defaultdict(BitMap)
        # Each worker's unanswered `StartCanaries`. They pass at once, unless the test runs them.
        self.canaries = defaultdict(list)
        self.passes_canaries = True
        self.specs, self._admissions = {}, {}
        self._canary_positions = BitMap()
        self._sequence_numbers = itertools.count()
        self.restart_coordinator()

    def restart_coordinator(self):
        self.machine = Coordinator(self.time_s, self.records.values())
        self.connection_ids = {"client": -1}
        self._names = {-1: "client"}
        self._paused_commands = []
        self.canaries.clear()

    def resubmit_job(self, **options):
        """Start a new job on the same table, with worker "a"."""
        self.records.clear()
        self.table.committed_count = 0
        self.table.job_errors.clear()
        self.restart_coordinator()
        self.connect_worker("a")
        self.submit_job(**options)

    def send_event(self, event_type, *arguments):
        self._execute_commands(self.machine.handle_event(event_type(self.time_s, *arguments)))
        self.machine.check_invariants()
        for name, requests in list(self.canaries.items()) if self.passes_canaries else ():
            while requests:
                request = requests.pop(0)
                results = dict.fromkeys(request.positions, "done")
                self.send_message(name, control.ReportCanaries(RUN_ID, request.group_id, results))

    def send_message(self, name, message):
        self.send_event(events.MessageReceived, self.connection_ids[name], message)

    def advance_time(self, duration_s, step_s=events.TICK_INTERVAL_S):
        for _ in range(round(duration_s / step_s)):
            self.time_s += step_s
            self.send_event(events.Tick)

    def resume_commands(self):
        paused_commands, self._paused_commands = self._paused_commands, []
        self.paused_types.clear()
        self._execute_commands(paused_commands)

    def take_messages(self, name, message_type):
        inbox = self.inboxes[name]
        self.inboxes[name] = [item for item in inbox if not isinstance(item, message_type)]
        return [item for item in inbox if isinstance(item, message_type)]

    def get_admission(self, worker_id):
        return self._admissions.get(worker_id, control.Admission())

    def get_status(self, job_id=RUN_ID):
        return next(job for job in self.machine.get_status().jobs if job.job_id == job_id)

    def submit_job(self, job_id=RUN_ID, **options):
        self.send_message("client", SubmitJob(job_id, build_job_spec(**options)))

    def connect_worker(self, worker_id, run_id=None, **options):
        connection_id = self.connection_ids[worker_id] = next(self._sequence_numbers)
        self._names[connection_id] = worker_id
        spec = self.specs.setdefault(worker_id, build_worker_spec(worker_id, **options))
        self.send_message(worker_id, control.Register(spec, run_id, self.held[worker_id].copy()))

    def disconnect_worker(self, worker_id):
        self.canaries[worker_id].clear()
        self.send_event(events.ConnectionClosed, self.connection_ids.pop(worker_id))

    def request_lease(self, worker_id, count, unstarted_count=0):
        """Return the positions that the request was granted at once."""
        previous = self.held[worker_id].copy()
        self.send_message(worker_id, control.RequestLease(RUN_ID, count, unstarted_count))
        return list(self.held[worker_id] - previous)

    def return_inputs(self, worker_id, positions):
        positions = BitMap(positions)
        self.held[worker_id] -= positions
        self.send_message(worker_id, control.ReturnInputs(RUN_ID, positions))

    def send_heartbeat(self, worker_id, **fields):
        self.send_message(worker_id, build_heartbeat(**fields))

    def report_bundle(self, worker_id, positions, schema=None, *, has_exact_schema=False):
        bundle = Bundle(
            bundle_id=f"bundle-{next(self._sequence_numbers)}",
            positions=BitMap(positions),
            packed_input_ids=pack_input_ids([f"input-{position}" for position in positions]),
            files=[],
            schema=schema,
            has_exact_schema=has_exact_schema,
        )
        self.held[worker_id] -= bundle.positions
        report = control.ReportBundle(RUN_ID, bundle)
        self.send_message(worker_id, report)
        return report

    def report_failure(self, holder_id, position, **fields):
        defaults = {"stage": "decode", "error_type": "ValueError", "message": "corrupt"}
        if self.table.outputs:
            defaults |= {"success_age_s": 0.0}
        self.held[holder_id].discard(position)
        failure = Failure(**defaults | fields)
        has_hosts = position in self._routed[holder_id]
        self._routed[holder_id].discard(position)
        report = control.ReportFailures(
            RUN_ID, [FailedInput(position, f"id-{position}", "/clip", failure, has_hosts)]
        )
        self.send_message(holder_id, report)

    def fail_held_inputs(self, worker_id, **fields):
        while self.held[worker_id]:
            self.report_failure(worker_id, self.held[worker_id].min(), **fields)

    def _execute_commands(self, initial_commands):
        queue = deque(initial_commands)
        while queue:
            command = queue.popleft()
            if type(command) in self.paused_types:
                self._paused_commands.append(command)
            elif event := self._execute_command(command):
                queue += self.machine.handle_event(event)

    def _execute_command(self, command):
        match command:
            case commands.SendMessage(connection_id, message):
                name = self._names[connection_id]
                self.inboxes[name].append(message)
                if isinstance(message, control.CancelInputs):
                    self.held[name] -= message.positions
                elif isinstance(message, control.ExpediteInputs):
                    if message.options and message.options.hosts:
                        self._routed[name] |= message.positions
                elif isinstance(message, control.StartCanaries):
                    self.canaries[name].append(message)
                    self._canary_positions = message.positions
                elif isinstance(message, control.StartRun | control.AdmitWorker):
                    self._admissions[name] = message.admission
                elif isinstance(message, control.StopRun):
                    self.canaries[name].clear()
                    self.held[name].clear()
            case commands.SendLease(_, _, positions) if self._canary_positions:
                assert positions == self._canary_positions
                self._canary_positions = BitMap()
            case commands.SendLease(connection_id, _, positions):
                assert positions and not positions.intersect(self.held[self._names[connection_id]])
                self.held[self._names[connection_id]] |= positions
            case commands.AdmitJob(_, job_id, _, admission):
                self.last_ticket += admission is None
                admission = admission or Admission(ticket=self.last_ticket)
                return events.JobAdmitted(
                    self.time_s, job_id, admission, self.has_unfinished_ticket
                )
            case commands.AbortRun(job_id):
                return events.RunAborted(self.time_s, job_id)
            case commands.SaveJob(record):
                self.records[record.sequence_number] = record
                return events.JobSaved(self.time_s, record.job_id)
            case commands.DeleteJob(sequence_number):
                del self.records[sequence_number]
            case commands.OpenRun(job_id):
                return events.RunOpened(self.time_s, job_id, [self._build_snapshot(job_id)])
            case commands.Commit(job_id):
                self.table.apply_commit(command)
                return events.CommitFinished(self.time_s, job_id, command.errors)
            case commands.CompareOutputs(job_id, request_id):
                self.comparisons.append(command)
                return events.OutputsCompared(self.time_s, job_id, request_id, self.differences)
            case commands.FinishRun(job_id):
                return events.RunFinished(self.time_s, job_id)
        return None

    def _build_snapshot(self, job_id):
        return events.RunSnapshot(
            run_id=job_id,
            input_count=self.input_count,
            epoch=1,
            outputs=self.table.outputs.copy(),
            errors=BitMap(self.table.errors),
            due_errors=self.due_errors,
            is_audited=self.is_audited,
            needs_replay=self.needs_replay,
            elapsed_s=self.job_elapsed_s,
            committed_count=self.table.committed_count,
            job_errors=self.table.job_errors.copy(),
        )


def start_cluster(input_count, worker_ids, **job_options):
    """Return a harness with connected workers and a running job."""
    cluster = CoordinatorHarness(input_count)
    for worker_id in worker_ids:
        cluster.connect_worker(worker_id)
    cluster.submit_job(**job_options)
    return cluster
