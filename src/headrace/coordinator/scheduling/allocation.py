"""Divides workers among jobs: by priority, then equally among the jobs that can use a worker."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from itertools import groupby
from typing import NamedTuple

from headrace.protocol.messages.job import StageSpec, WorkerSpec

# Each served job holds an open manifest and table in the coordinator.
MAX_SERVED_JOB_COUNT = 32


class _WorkerClass(NamedTuple):
    """Workers of one class are interchangeable."""

    # Per job, the indexes of the stages that they can run.
    stages: tuple[frozenset[int], ...]
    # Budgets within a factor of about 1.4 are alike, so that each job gets some large workers.
    budget_level: int


@dataclass(frozen=True, slots=True)
class JobDemand:
    job_id: str
    stages: Sequence[StageSpec]
    priority: float = 0
    # The job cannot use more workers of one class than this.
    max_worker_count: float = math.inf


@dataclass(frozen=True, slots=True)
class WorkerOffer:
    spec: WorkerSpec
    # The job that it serves now.
    job_id: str | None = None
    # Of the workers that a job must give up, those with the fewest leases move.
    leased_count: int = 0
    excluded_job_ids: frozenset[str] = frozenset()
    # It has a share of a `max_concurrency`, and so moves last.
    has_share: bool = False


def allocate_workers(jobs: Sequence[JobDemand], workers: Sequence[WorkerOffer]) -> dict[str, str]:
    """Return the job id for each worker that a job can use, with as few moves as possible.

    A job gets workers only if they cover all its stages. `jobs` are in submission order, which
    decides between jobs of equal priority if the workers do not suffice for all.
    """
    classes = _classify_workers(jobs, workers)
    quotas = _Quotas(jobs, classes)
    order = sorted(range(len(jobs)), key=lambda index: -jobs[index].priority)
    for _, tier in groupby(order, key=lambda index: jobs[index].priority):
        quotas.divide_remainder([index for index in tier if quotas.cover_stages(index)])

    allocation = {}
    for worker_class, members in classes.items():
        openings = Counter({jobs[i].job_id: n for i, n in quotas.counts[worker_class].items()})
        movable = []
        for worker in sorted(members, key=lambda worker: (-worker.has_share, -worker.leased_count)):
            if worker.job_id is not None and openings[worker.job_id] > 0:
                openings[worker.job_id] -= 1
                allocation[worker.spec.worker_id] = worker.job_id
            else:
                movable.append(worker)
        movable.sort(key=lambda worker: (worker.job_id is not None, worker.leased_count))
        for worker, job_id in zip(movable, openings.elements(), strict=False):
            allocation[worker.spec.worker_id] = job_id
    return allocation


class _Quotas:
    """The number of workers of each class for each job. Jobs are identified by their index."""

    def __init__(
        self, jobs: Sequence[JobDemand], classes: dict[_WorkerClass, list[WorkerOffer]]
    ) -> None:
        self.counts = {key: Counter[int]() for key in classes}
        self._jobs = jobs
        self._totals = Counter[int]()
        self._free_counts = {key: len(members) for key, members in classes.items()}
        self._held_counts = {
            key: Counter(worker.job_id for worker in members) for key, members in classes.items()
        }

    def cover_stages(self, index: int) -> bool:
        """Reserve a few workers that together run all stages of the job, if there are any."""
        job_id, uncovered = self._jobs[index].job_id, set(range(len(self._jobs[index].stages)))
        if len(self._totals) >= MAX_SERVED_JOB_COUNT:
            return False

        def rank_class(key: _WorkerClass) -> tuple[int, bool, int, int]:
            is_held = self._held_counts[key][job_id] > 0
            # A class that can run more stages of other jobs may be the only one for such a stage.
            stage_count = sum(map(len, key.stages))
            return len(key.stages[index] & uncovered), is_held, -_count_users(key), -stage_count

        cover = []
        while uncovered:
            free = (key for key, count in self._free_counts.items() if count)
            best = max(free, key=rank_class, default=None)
            if best is None or not best.stages[index] & uncovered:
                return False
            cover.append(best)
            uncovered -= best.stages[index]
        for key in cover:
            self._reserve_worker(key, index)
        return True

    def divide_remainder(self, indexes: list[int]) -> None:
        """Give each free worker to the job that has the fewest of its class."""
        for key in sorted(self._free_counts, key=_count_users):
            counts, users = self.counts[key], [index for index in indexes if key.stages[index]]
            while self._free_counts[key] and (
                users := [i for i in users if counts[i] < self._jobs[i].max_worker_count]
            ):
                self._reserve_worker(key, min(users, key=partial(self._rank_job, key)))

    def _rank_job(self, key: _WorkerClass, index: int) -> tuple[int, int, bool]:
        count = self.counts[key][index]
        return count, self._totals[index], self._held_counts[key][self._jobs[index].job_id] <= count

    def _reserve_worker(self, key: _WorkerClass, index: int) -> None:
        self._free_counts[key] -= 1
        self.counts[key][index] += 1
        self._totals[index] += 1


def _classify_workers(
    jobs: Sequence[JobDemand], workers: Sequence[WorkerOffer]
) -> dict[_WorkerClass, list[WorkerOffer]]:
    stages_by_options: dict[object, tuple[frozenset[int], ...]] = {}
    classes = defaultdict(list)
    # The order of the classes breaks ties, and a worker that moves changes the order of `workers`.
    for worker in sorted(workers, key=lambda worker: worker.spec.worker_id):
        spec, excluded = worker.spec, worker.excluded_job_ids
        options = (tuple(spec.resources.items()), tuple(spec.stage_names or ()), excluded)
        if options not in stages_by_options:
            stages_by_options[options] = tuple(
                frozenset(
                    index
                    for index, stage in enumerate(job.stages)
                    if spec.can_run(stage) and job.job_id not in excluded
                )
                for job in jobs
            )
        budget_level = (spec.memory_bytes**2).bit_length()
        classes[_WorkerClass(stages_by_options[options], budget_level)].append(worker)
    return classes


def _count_users(key: _WorkerClass) -> int:
    return sum(map(bool, key.stages))
