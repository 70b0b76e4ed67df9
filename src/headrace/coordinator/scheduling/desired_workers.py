"""How many workers the jobs can use, by resource. An autoscaler follows these counts.

See journal/autoscaling.md.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from headrace.coordinator.scheduling.allocation import JobDemand
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.status import JobStatus, StageStatus, WorkerStatus

# The resource of the stages that name none.
CPU_RESOURCE = "cpu"
# A new worker must get this much work, since its boot and the load of its models are paid for.
MIN_WORK_PER_WORKER_S = 300.0
# A resource's workers may be this many times as fast as the stages that they cannot speed up.
_HEADROOM = 1.5


class _StageLoad(NamedTuple):
    resources: tuple[str, ...]
    has_call_limit: bool
    worker_count: int
    # The wall time that its current executors would need for its work so far. Infinite without a
    # worker, and 0 if it is unknown.
    duration_s: float


class DesiredWorkers:
    def __init__(self) -> None:
        self._demands: Sequence[JobDemand] = ()
        # A resource keeps its count of 0, which a monitoring system can tell from a failed scrape.
        self._resources = {CPU_RESOURCE}

    def set_demands(self, demands: Sequence[JobDemand]) -> None:
        """Take the jobs that could run now. Any other waits for something that is no worker."""
        self._demands = demands
        self._resources.update(*(stage.resources for item in demands for stage in item.stages))

    def compute_counts(self, jobs: list[JobStatus], workers: list[WorkerStatus]) -> dict[str, int]:
        """Return the count by resource. A worker that runs stages of several counts for each."""
        counts = Counter(dict.fromkeys(self._resources, 0))
        members = defaultdict(list)
        for worker in workers:
            counts.update(dict.fromkeys(worker.spec.resources, 0))
            if not worker.fault:
                members[worker.job_id].append(worker)
        unfinished_jobs = {job.job_id: job for job in jobs if not job.has_ended}
        for demand in self._demands:
            if (job := unfinished_jobs.get(demand.job_id)) and job.state == "starting":
                # After a takeover, its workers are in no job until its tables are open.
                candidates = members[job.job_id] + members.pop(None, [])
                counts.update(_count_current_workers(demand.stages, candidates))
            elif job:
                counts.update(_compute_job_counts(demand, job, members[job.job_id]))
        return dict(sorted(counts.items()))


def _count_current_workers(
    stages: Sequence[StageSpec], workers: list[WorkerStatus]
) -> dict[str, int]:
    counts: dict[str, int] = {}
    for load in (_measure_stage(stage, None, workers) for stage in stages):
        counts |= {name: max(counts.get(name, 1), load.worker_count) for name in load.resources}
    return counts


def _compute_job_counts(
    demand: JobDemand, job: JobStatus, workers: list[WorkerStatus]
) -> dict[str, int]:
    statuses = {stage.name: stage for stage in job.stages}
    loads = [_measure_stage(stage, statuses.get(stage.name), workers) for stage in demand.stages]
    remaining_count = _estimate_remaining_inputs(job, len(workers))
    max_count = min(demand.max_worker_count, max(remaining_count + job.pending_rewrite_count, 1))
    started_count = _estimate_started_inputs(job, workers)
    remaining_ratio = remaining_count / started_count if started_count else 0.0
    return {
        resource: math.ceil(
            min(max(_compute_count(resource, loads, remaining_ratio), 1), max_count)
        )
        for resource in {resource for load in loads for resource in load.resources}
    }


def _compute_count(resource: str, loads: list[_StageLoad], remaining_ratio: float) -> float:
    """`remaining_ratio` is the job's remaining work divided by its work so far."""
    own_loads = [load for load in loads if resource in load.resources and load.worker_count]
    if not own_loads:
        return 0
    worker_s = max(load.duration_s * load.worker_count for load in own_loads)
    # Busy workers stay. A count that followed the remaining work down would never reach its end.
    current_count = max(load.worker_count for load in own_loads)
    count = max(current_count, remaining_ratio * worker_s / MIN_WORK_PER_WORKER_S)
    fixed_loads = [load for load in loads if load.has_call_limit or resource not in load.resources]
    fixed_s = max((load.duration_s for load in fixed_loads), default=0.0)
    is_measured = fixed_s == math.inf or (fixed_s > 0 and worker_s > 0)
    return min(count, _HEADROOM * worker_s / fixed_s) if is_measured else count


def _measure_stage(
    stage: StageSpec, status: StageStatus | None, workers: list[WorkerStatus]
) -> _StageLoad:
    worker_count = sum(worker.spec.can_run(stage) for worker in workers)
    duration_s = 0.0 if worker_count else math.inf
    if worker_count and status and status.executor_count:
        # Unlike `busy_s`, this includes the stages that share its executors.
        busy_s = status.counters.executor_s - status.counters.starved_s - status.counters.blocked_s
        duration_s = max(busy_s, 0.0) / status.executor_count
    resources = tuple(stage.resources) or (CPU_RESOURCE,)
    return _StageLoad(resources, stage.max_concurrency is not None, worker_count, duration_s)


def _estimate_started_inputs(job: JobStatus, workers: list[WorkerStatus]) -> int:
    """Return the number of inputs that the work so far is divided by."""
    leased_count = sum(worker.leased_count for worker in workers)
    if not (outcome_count := job.committed_count + job.error_count):
        return leased_count  # This gives a lower bound of the cost of an input.
    # The other leased inputs may only be queued.
    executor_count = max((stage.executor_count for stage in job.stages), default=0)
    return outcome_count + min(leased_count, executor_count)


def _estimate_remaining_inputs(job: JobStatus, worker_count: int) -> float:
    """Each worker may have found the inputs of one shard that still counts as unscanned."""
    scanned_count = job.scanned_count + min(worker_count, job.unscanned_count)
    inputs_per_shard = max(job.input_count / max(scanned_count, 1), 1)
    unstarted_count = max(job.unscanned_count - worker_count, 0)
    return job.remaining_count + max(unstarted_count * inputs_per_shard, job.unscanned_count)
