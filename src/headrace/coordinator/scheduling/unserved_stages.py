"""Decides when a job fails because faults have excluded the last worker of one of its stages.

A stage that no worker offers to run fails no job, since an autoscaler may be starting one.
"""

import math
from collections.abc import Callable
from itertools import filterfalse
from typing import NamedTuple

from headrace.coordinator.scheduling.jobs import Job
from headrace.coordinator.scheduling.membership import Membership
from headrace.protocol.messages.control import Heartbeat
from headrace.protocol.messages.failure import OUTAGE_TIMEOUT_S
from headrace.protocol.messages.job import StageSpec, WorkerSpec

# One retry adds at most this to an outage. In a longer time, the stage may have worked again.
_MAX_RETRY_S = 120.0


class _Fault(NamedTuple):
    spec: WorkerSpec
    message: str
    may_be_outage: bool


class UnservedStages:
    """`expects_worker` takes a stage and the time: whether one of its workers may be restarting."""

    def __init__(
        self, job: Job, membership: Membership, expects_worker: Callable[[StageSpec, float], bool]
    ) -> None:
        self._job = job
        self._membership = membership
        self._expects_worker = expects_worker
        # The faults that have yet to be checked for having excluded a stage's last worker.
        self._faults: list[_Fault] = []
        # Since the latest recovery: for how long retries have failed, and the last failure.
        self._outage_s, self._failure_s = 0.0, math.inf

    def record_heartbeat(self, heartbeat: Heartbeat) -> None:
        working_indexes = self._job.exclusions.working_indexes
        if len(working_indexes) < len(heartbeat.stages):
            reports = enumerate(heartbeat.stages[:-1])
            working_indexes.update(index for index, item in reports if item.counters.output_rows)

    def record_output(self, table_index: int, time_s: float) -> None:
        """Note that all stages of a table have worked, because rows have become durable."""
        self._job.exclusions.working_indexes.update(self._membership.tree.get_path(table_index))
        # A fault that one input causes recurs in every retry, after the outputs of a few others.
        if time_s > self._failure_s + _MAX_RETRY_S:
            self._outage_s, self._failure_s = 0.0, math.inf

    def record_fault(self, spec: WorkerSpec, *, may_be_outage: bool) -> None:
        """Take a worker that has just been excluded for a fault that other workers may share."""
        message = self._job.exclusions.get_fault(spec.worker_id) or ""
        self._faults.append(_Fault(spec, message, may_be_outage))

    def find_excluded_stage(self, awaited_stages: list[StageSpec], time_s: float) -> str | None:
        """Return the job's failure if faults have left one of `awaited_stages` without workers."""
        while self._faults:
            fault = self._faults.pop()
            stages = filter(fault.spec.can_run, awaited_stages)
            if (stage := next(filterfalse(self._job.has_spare_worker, stages), None)) is None:
                continue
            problem = f"on worker {fault.spec.worker_id}; no other worker can run stage"
            if not fault.may_be_outage:
                if self._expects_worker(stage, time_s):
                    self._faults.append(fault)
                    return None
                return f"{fault.message} ({problem} {stage.name!r})"
            self._job.exclusions.shorten_exclusion(fault.spec.worker_id, time_s)
            self._outage_s += min(max(0.0, time_s - self._failure_s), _MAX_RETRY_S)
            self._failure_s = time_s
            if self._outage_s >= OUTAGE_TIMEOUT_S:
                duration = f"retries have failed for {self._outage_s:.0f} s"
                return f"{fault.message} ({problem} {stage.name!r}, and {duration})"
        return None
