"""The workers outside a job that count in its votes, and those that it borrows to ask them.

See journal/cluster-majority.md.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from headrace.coordinator.scheduling.allocation import WorkerOffer
from headrace.protocol.messages.job import StageSpec


class OutsideVoters(NamedTuple):
    """The workers that can run a stage, and that the job has neither as members nor excluded."""

    # They are idle, move between jobs, or are expected to reconnect.
    unassigned_count: int = 0
    # They serve other jobs.
    busy_ids: Sequence[str] = ()
    # Those of `unassigned_count` that have yet to reconnect.
    absent_count: int = 0

    @property
    def connected_count(self) -> int:
        return self.total_count - self.absent_count

    @property
    def total_count(self) -> int:
        return self.unassigned_count + len(self.busy_ids)


@dataclass(frozen=True, slots=True)
class Electorate:
    """A job's view of the rest of the cluster. By default, there is no other worker."""

    count_outside_voters: Callable[[StageSpec], OutsideVoters] = lambda _: OutsideVoters()
    # Whether an open job has excluded the worker with this id.
    is_excluded: Callable[[str], bool] = lambda _: False


def count_missing_votes(vote_count: int, voter_count: int) -> int:
    """Return how many votes `vote_count` lacks for a majority of `voter_count`."""
    return max(voter_count // 2 + 1 - vote_count, 0)


def select_voters(
    job_id: str,
    stages: Sequence[StageSpec],
    missing_counts: Mapping[int, int],
    offers: Sequence[WorkerOffer],
    allocation: Mapping[str, str],
) -> set[str]:
    """Return the ids of the job's members, and of `missing_counts` more by stage index."""
    offers = [offer for offer in offers if job_id not in offer.excluded_job_ids]
    voter_ids = [offer.spec.worker_id for offer in offers if offer.job_id == job_id]

    def rank_offer(offer: WorkerOffer) -> tuple[bool, bool, bool, int]:
        is_allocated = allocation.get(offer.spec.worker_id) == job_id
        return offer.job_id is not None, not is_allocated, offer.has_share, offer.leased_count

    others = sorted((offer for offer in offers if offer.job_id != job_id), key=rank_offer)
    for index, count in missing_counts.items():
        capable_ids = [item.spec.worker_id for item in others if item.spec.can_run(stages[index])]
        voter_ids += capable_ids[:count]
    return set(voter_ids)
