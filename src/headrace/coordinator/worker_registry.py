"""The connected workers, and the job that each of them serves."""

import math
from collections import deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from headrace.coordinator.agreement import describe_release_fault
from headrace.coordinator.attribution.hosts import RETURN_TIMEOUT_S
from headrace.coordinator.commands import CloseConnection, Outbox
from headrace.coordinator.observer import RunObserver
from headrace.coordinator.run import Run
from headrace.coordinator.scheduling.allocation import WorkerOffer
from headrace.coordinator.scheduling.electorate import OutsideVoters
from headrace.coordinator.scheduling.jobs import Job
from headrace.protocol.messages import control
from headrace.protocol.messages.job import StageSpec, TableTarget, WorkerSpec
from headrace.protocol.messages.status import WorkerLifecycle, WorkerStatus
from headrace.protocol.release import get_release

# A worker that moves to another job finishes its running inputs for this long.
MOVE_GRACE_S = 4.0
# A connection that closes after this long without a message has timed out, not been reset.
SILENCE_THRESHOLD_S = 3.0
# A worker has finished its inputs this long after it reported them, and may then serve other jobs.
DEFERRAL_TIMEOUT_S = 30.0


@dataclass(slots=True)
class OpenJob:
    """A job between `OpenRun` and `CloseRun`. It has a `run` once its table is open."""

    job: Job
    observer: RunObserver
    open_time_s: float
    run: Run | None = None
    workers: dict[str, "Worker"] = field(default_factory=dict)
    # When workers that have not returned after a takeover count as lost.
    return_deadline_s: float = math.inf

    def add_worker(self, worker: "Worker") -> None:
        self.workers[worker.spec.worker_id], worker.open_job = worker, self


@dataclass(slots=True)
class Worker:
    connection_id: int
    spec: WorkerSpec
    last_message_s: float
    open_job: OpenJob | None = None
    # Set while the run that the worker reported may belong to a job that is still starting.
    deferred_registration: control.Register | None = None
    deferral_deadline_s: float = math.inf
    deferred_messages: list[control.WorkerMessage] = field(default_factory=list)
    is_draining: bool = False
    has_drained: bool = False
    # It was told to drain, and registers again afterwards.
    is_moving: bool = False
    idle_bytes: int = 0
    peak_bytes: int = 0
    # Why it can serve no job at all.
    fault: str | None = None

    @property
    def run(self) -> Run | None:
        return self.open_job.run if self.open_job else None

    @property
    def leased_count(self) -> int:
        return len(self.run.leases.get_positions(self.spec.worker_id)) if self.run else 0

    @property
    def is_available(self) -> bool:
        """Whether a job can count on this worker, now or after its move."""
        return self.deferred_registration is None and (self.is_moving or not self.is_draining)

    def get_status(self) -> WorkerStatus:
        if self.run:
            status = self.run.get_worker_status(self.spec)
        else:
            status = WorkerStatus(
                spec=self.spec, used_bytes=self.idle_bytes, peak_bytes=0, leased_count=0
            )
        return replace(
            status,
            peak_bytes=max(self.peak_bytes, self.idle_bytes),
            job_id=self.open_job.job.job_id if self.open_job else None,
            is_draining=self.is_draining,
            fault=self.fault or status.fault,
        )


class WorkerRegistry:
    """A worker serves at most one of `open_jobs`, which the caller maintains."""

    def __init__(self, open_jobs: Mapping[str, OpenJob], outbox: Outbox) -> None:
        self._release = get_release()
        self.workers: dict[int, Worker] = {}
        self._open_jobs = open_jobs
        self._outbox = outbox
        # Workers whose connections have timed out, minus those that have connected since.
        self.timed_out_count = 0
        # The same for all workers that have left without draining.
        self.lost_count = 0
        # The workers that have recently left the cluster, each with its time, oldest first.
        self._departures: deque[tuple[WorkerSpec, float]] = deque()
        # The workers that are expected to reconnect until `_reconnection_deadline_s`.
        self._absent_ids: set[str] = set()
        self._reconnection_deadline_s = -math.inf
        # How many new workers have connected meanwhile. A restarted worker has a new id.
        self._replacement_count = 0
        # Set by `drain_workers`. No worker gets a job afterwards.
        self._is_terminating = False

    @property
    def has_other_release(self) -> bool:
        """Whether a worker waits for a coordinator of another release."""
        return any(worker.spec.release != self._release for worker in self.workers.values())

    @property
    def is_draining(self) -> bool:
        return self._is_terminating and any(worker.is_moving for worker in self.workers.values())

    def record_pause(self, duration_s: float, time_s: float) -> None:
        """Take a time in which the coordinator did not run, and which is no worker's silence."""
        for worker in self.workers.values():
            worker.last_message_s = min(worker.last_message_s + duration_s, time_s)
        for open_job in self._open_jobs.values():
            open_job.observer.record_pause(duration_s, time_s)
            if open_job.run:
                open_job.run.record_pause(time_s)

    def drain_workers(self) -> None:
        """Let all workers commit the inputs that they can finish, and then wait without a job."""
        self._is_terminating = True
        for worker in self.workers.values():
            self._start_move(worker)

    def register_worker(
        self, connection_id: int, registration: control.Register, time_s: float
    ) -> Worker:
        """Add a worker, and return it to the run that it reports if that is open."""
        worker_id = registration.spec.worker_id
        previous = self.remove_worker(connection_id, time_s, has_moved=True)
        if (previous_id := self._outbox.connection_ids.get(worker_id)) is not None:
            previous = self.remove_worker(previous_id, time_s)
            self._outbox.add_command(CloseConnection(previous_id))
        worker = self.workers[connection_id] = Worker(connection_id, registration.spec, time_s)
        worker.fault = describe_release_fault(registration.spec.release, self._release)
        self._outbox.connection_ids[worker_id] = connection_id
        if worker_id in self._absent_ids:
            self._absent_ids.remove(worker_id)
        elif previous is None:
            self._replacement_count += 1
        if previous:
            worker.peak_bytes = previous.peak_bytes
        self.timed_out_count = max(self.timed_out_count - 1, 0)
        self.lost_count = max(self.lost_count - (previous is None or previous_id is not None), 0)
        if registration.run_id is not None:
            worker.deferral_deadline_s = time_s + DEFERRAL_TIMEOUT_S
            worker.deferred_registration = registration
            self._resolve_registration(worker, time_s)
        return worker

    def remove_worker(
        self, connection_id: int, time_s: float, *, has_moved: bool = False
    ) -> Worker | None:
        """Forget the worker on the connection, if there is one, and requeue its inputs."""
        if (worker := self.workers.pop(connection_id, None)) is None:
            return None
        del self._outbox.connection_ids[worker.spec.worker_id]
        is_silent = not has_moved and time_s - worker.last_message_s >= SILENCE_THRESHOLD_S
        self.timed_out_count += is_silent
        self.lost_count += not (has_moved or worker.has_drained)
        state: WorkerLifecycle = "drained" if worker.has_drained else "lost"
        self._detach_worker(worker, "moved" if has_moved else state, time_s, is_silent)
        if not has_moved:
            self._record_departure(worker.spec, time_s)
        return worker

    def handle_message(self, worker: Worker, message: control.WorkerMessage, time_s: float) -> None:
        worker.last_message_s = time_s
        worker.has_drained |= isinstance(message, control.ReportDrained)
        open_job, worker_id = worker.open_job, worker.spec.worker_id
        if open_job is None or (run := open_job.run) is None:
            is_waiting = open_job or worker.deferred_registration
            if is_waiting and not isinstance(message, control.Heartbeat):
                worker.deferred_messages.append(message)
            return
        if not isinstance(message, control.RunMessage) or message.run_id != run.run_id:
            return
        if isinstance(message, control.Heartbeat):
            worker.peak_bytes = max(worker.peak_bytes, message.peak_bytes)
            open_job.observer.record_heartbeat(worker_id, message, worker.leased_count, time_s)
            if lost_ids := [k for k in message.silent_worker_ids if k not in open_job.workers]:
                self._outbox.send_message(worker_id, control.CloseLinks(run.run_id, lost_ids))
        elif isinstance(message, control.ReturnInputs):
            open_job.observer.record_return(worker_id, message, time_s)
        elif isinstance(message, control.ReportRestarts):
            open_job.observer.record_restarts(
                worker_id, message.input_count, is_draining=worker.is_draining
            )
        elif isinstance(message, control.AnnounceDrain):
            worker.is_draining = True
        run.handle_message(worker.spec, message, time_s)

    def handle_survey_report(self, worker: Worker, report: control.ReportSurvey) -> None:
        for open_job in self._open_jobs.values():
            if open_job.run and open_job.run.run_id == report.run_id:
                open_job.run.agreement.handle_survey_report(worker.spec.worker_id, report)

    def assign_worker(self, worker: Worker, open_job: OpenJob, time_s: float) -> None:
        """Have an available worker serve `open_job`. One that serves another job drains first."""
        if worker.open_job is open_job or self._is_terminating or self._start_move(worker):
            return
        if (current := worker.open_job) and current.run:
            self._detach_worker(worker, "excluded", time_s, is_silent=False)
        elif current:
            del current.workers[worker.spec.worker_id]  # `StartRun` replaces the provisional run.
        self._attach_worker(worker, open_job, time_s)

    def start_run(self, open_job: OpenJob, time_s: float) -> None:
        """Add to the job's new run the workers that have its provisional run or reported it."""
        assert open_job.run is not None
        for departure in self._departures:
            open_job.run.expect_worker(*departure)
        for worker in open_job.workers.values():
            self._join_run(worker, open_job, None, time_s, has_code=True)
        self.resolve_registrations(time_s)

    def readmit_workers(self, open_job: OpenJob, time_s: float) -> None:
        """Offer the workers whose exclusion from `open_job` has expired to the next allocation."""
        for worker_id in open_job.job.exclusions.take_expired(time_s):
            if worker := open_job.workers.get(worker_id):
                self._detach_worker(worker, "excluded", time_s, is_silent=False)

    def release_workers(self, open_job: OpenJob) -> None:
        """Stop the job on all its workers."""
        stop = control.StopRun(open_job.run.run_id if open_job.run else open_job.job.job_id)
        for worker_id, worker in open_job.workers.items():
            self._outbox.send_message(worker_id, stop)
            worker.open_job = None
            worker.deferred_messages.clear()

    def disconnect_workers(self, open_job: OpenJob) -> None:
        """Make the job's workers register again, so that a new run learns their leases."""
        for worker_id, worker in open_job.workers.items():
            del self.workers[worker.connection_id], self._outbox.connection_ids[worker_id]
            self._outbox.add_command(CloseConnection(worker.connection_id))

    def resolve_registrations(self, time_s: float) -> None:
        for worker in self.workers.values():
            self._resolve_registration(worker, time_s)

    def release_deferred_workers(self, time_s: float) -> None:
        """Stop the runs of the workers that have long waited for their job to open its table."""
        for worker in self.workers.values():
            if worker.deferred_registration and time_s >= worker.deferral_deadline_s:
                self._stop_reported_run(worker, worker.deferred_registration)

    def list_offers(self) -> list[WorkerOffer]:
        """Return the available workers. One that is moving counts as free."""
        offers = []
        for worker in self.workers.values():
            if worker.is_available and not worker.fault:
                worker_id, job_id, leased_count = worker.spec.worker_id, None, 0
                if (open_job := worker.open_job) and not worker.is_moving:
                    job_id, leased_count = open_job.job.job_id, worker.leased_count
                excluded_job_ids = frozenset(
                    key for key, item in self._open_jobs.items() if worker_id in item.job.exclusions
                )
                has_share = bool(job_id and worker.run and worker.run.has_call_share(worker_id))
                offer = WorkerOffer(worker.spec, job_id, leased_count, excluded_job_ids, has_share)
                offers.append(offer)
        return offers

    def find_spare_budget(self, job_id: str, stage: StageSpec) -> int:
        """Return the largest budget of a worker outside the job that can run `stage`, or 0."""
        open_job = self._open_jobs[job_id]
        budgets = (
            worker.spec.memory_bytes
            for worker in self.workers.values()
            if (worker.open_job is not open_job or worker.is_moving)
            and worker.spec.worker_id not in open_job.job.exclusions
            and worker.spec.can_run(stage)
            and not worker.fault
        )
        return max(budgets, default=0)

    def expect_reconnections(self, worker_ids: Iterable[str], deadline_s: float) -> None:
        """Count the disconnected workers `worker_ids` as voters until `deadline_s`."""
        if deadline_s > self._reconnection_deadline_s:
            self._absent_ids.clear()
        self._absent_ids.update(worker_ids)
        self._reconnection_deadline_s, self._replacement_count = deadline_s, 0

    def count_outside_voters(self, job_id: str, stage: StageSpec, time_s: float) -> OutsideVoters:
        """A worker that has yet to reconnect counts for any `stage`, since its spec is unknown."""
        open_job, unassigned_count, busy_ids = self._open_jobs[job_id], 0, []
        if time_s < self._reconnection_deadline_s:
            unassigned_count = max(len(self._absent_ids) - self._replacement_count, 0)
        absent_count = unassigned_count
        for worker in self.workers.values():
            # It is a member of the job, or is leaving the cluster.
            if not worker.is_moving if worker.is_draining else worker.open_job is open_job:
                continue
            is_excluded = worker.fault or worker.spec.worker_id in open_job.job.exclusions
            if is_excluded or not worker.spec.can_run(stage):
                continue
            if worker.is_moving or not (worker.open_job or worker.deferred_registration):
                unassigned_count += 1
            else:
                busy_ids.append(worker.spec.worker_id)
        return OutsideVoters(unassigned_count, busy_ids, absent_count)

    def is_excluded(self, worker_id: str) -> bool:
        """Return whether any open job has excluded the worker."""
        return any(worker_id in item.job.exclusions for item in self._open_jobs.values())

    def _start_move(self, worker: Worker) -> bool:
        """Have a worker that has a run drain it. Return whether it will register again."""
        worker_id, open_job = worker.spec.worker_id, worker.open_job
        has_run = open_job and worker_id not in open_job.job.exclusions
        if has_run and worker.run and not worker.is_moving:
            worker.is_moving = True
            self._outbox.send_message(worker_id, control.LeaveRun(worker.run.run_id, MOVE_GRACE_S))
        return worker.is_moving

    def _record_departure(self, spec: WorkerSpec, time_s: float) -> None:
        self._departures.append((spec, time_s))
        while time_s >= self._departures[0][1] + RETURN_TIMEOUT_S:
            self._departures.popleft()
        for open_job in self._open_jobs.values():
            if open_job.run:
                open_job.run.expect_worker(spec, time_s)

    def _resolve_registration(self, worker: Worker, time_s: float) -> None:
        if (registration := worker.deferred_registration) is None:
            return
        assert registration.run_id is not None
        for open_job in self._open_jobs.values():
            if open_job.run and registration.run_id in (open_job.run.run_id, open_job.job.job_id):
                worker.deferred_registration = None
                self._join_run(worker, open_job, registration, time_s, has_code=True)
                return
        if all(open_job.run for open_job in self._open_jobs.values()):
            self._stop_reported_run(worker, registration)

    def _stop_reported_run(self, worker: Worker, registration: control.Register) -> None:
        assert registration.run_id is not None
        worker.deferred_registration, worker.deferred_messages = None, []
        self._outbox.send_message(worker.spec.worker_id, control.StopRun(registration.run_id))

    def _attach_worker(self, worker: Worker, open_job: OpenJob, time_s: float) -> None:
        if open_job.run:
            self._join_run(worker, open_job, None, time_s, has_code=False)
            return
        open_job.add_worker(worker)
        if worker.fault:
            return
        job_id, spec = open_job.job.job_id, open_job.job.spec
        assert spec is not None
        tables = [TableTarget(table.uri) for table in spec.tables]
        provisional_run = control.StartRun(
            job_id,
            spec.stages,
            spec.module_archive,
            tables,
            0.0,
            job_id,
            table_mask=0,
            requirements=spec.requirements,
        )
        self._outbox.send_message(worker.spec.worker_id, provisional_run)

    def _join_run(
        self,
        worker: Worker,
        open_job: OpenJob,
        registration: control.Register | None,
        time_s: float,
        *,
        has_code: bool,
    ) -> None:
        assert open_job.run is not None
        worker.last_message_s = time_s
        open_job.add_worker(worker)
        open_job.observer.record_arrival(worker.spec.worker_id, time_s, has_run=bool(registration))
        if worker.spec.worker_id not in open_job.job.exclusions:
            open_job.job.history.add_worker(worker.spec)
            if worker.fault:
                open_job.run.refuse_worker(worker.spec, worker.fault, time_s)
        open_job.run.add_worker(worker.spec, registration, time_s, has_module_archive=has_code)
        messages, worker.deferred_messages = worker.deferred_messages, []
        for message in messages:
            self.handle_message(worker, message, time_s)

    def _detach_worker(
        self, worker: Worker, state: WorkerLifecycle, time_s: float, is_silent: bool
    ) -> None:
        if (open_job := worker.open_job) is None:
            return
        if open_job.run:
            state = "excluded" if worker.spec.worker_id in open_job.job.exclusions else state
            open_job.observer.record_departure(
                worker.spec.worker_id, state, worker.leased_count, time_s
            )
            open_job.run.remove_worker(worker.spec.worker_id, time_s, is_silent=is_silent)
        del open_job.workers[worker.spec.worker_id]
        worker.open_job = None
