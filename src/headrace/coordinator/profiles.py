"""Relays a client's request for a profile to a worker, and the result back."""

from headrace.coordinator.commands import Outbox, SendMessage
from headrace.coordinator.scheduling.jobs import Job
from headrace.coordinator.worker_registry import OpenJob
from headrace.protocol.messages.profile import (
    MAX_PROFILE_DURATION_S,
    ProfileStage,
    ReportProfile,
    StackSamples,
    StartProfile,
)
from headrace.protocol.messages.requests import RequestRefused


class ProfileRelay:
    """A request has the id of its client's connection."""

    def __init__(self, outbox: Outbox) -> None:
        self._outbox = outbox
        # By request id: the id of the worker, and that of its connection.
        self._workers: dict[int, tuple[str, int]] = {}

    def start_profile(
        self, request_id: int, request: ProfileStage, job: Job, open_job: OpenJob | None
    ) -> None:
        if not (open_job and open_job.run):
            self._send_reply(request_id, f"job {job.job_id} is not running ({job.status.state})")
            return
        names, name = [stage.name for stage in job.get_spec().stages], request.stage_name
        if name not in names:
            self._send_reply(request_id, f"job {job.job_id} has the stages {names}, not {name!r}")
        elif not 1 <= request.duration_s <= MAX_PROFILE_DURATION_S:
            limits = f"from 1 to {MAX_PROFILE_DURATION_S}"
            self._send_reply(request_id, f"duration_s must be {limits}, not {request.duration_s}")
        elif worker_id := _select_worker(open_job, names.index(name), request.worker_id):
            self._workers[request_id] = worker_id, open_job.workers[worker_id].connection_id
            start = StartProfile(open_job.run.run_id, request_id, name, request.duration_s)
            self._outbox.send_message(worker_id, start)
        else:
            host = f"worker {request.worker_id!r}" if request.worker_id else "any worker"
            self._send_reply(request_id, f"stage {name!r} has no executor on {host} of the job")

    def handle_report(self, report: ReportProfile) -> None:
        if self._workers.pop(report.request_id, None):
            self._send_reply(report.request_id, report.result)

    def handle_tick(self) -> None:
        for request_id, (worker_id, connection_id) in list(self._workers.items()):
            if self._outbox.connection_ids.get(worker_id) != connection_id:
                message = f"lost the connection to worker {worker_id} during the profile"
                self.handle_report(ReportProfile(request_id, message))

    def _send_reply(self, request_id: int, result: StackSamples | str) -> None:
        reply = RequestRefused(result) if isinstance(result, str) else result
        self._outbox.add_command(SendMessage(request_id, reply))


def _select_worker(open_job: OpenJob, stage_index: int, requested_id: str) -> str | None:
    assert open_job.run is not None
    ranks = {
        worker_id: (report.calling_count, report.executor_count)
        for worker_id, heartbeat in open_job.run.heartbeats.items()
        if worker_id in open_job.workers and requested_id in ("", worker_id)
        if (report := heartbeat.stages[stage_index]).executor_count
    }
    return max(ranks, key=ranks.__getitem__, default=None)
