"""Confirms bundles without rows, while a table has no rows with which to compare their workers.

Equal empty outputs say nothing about other inputs, so other workers run every input of such a
bundle. See journal/bugs/first-commit-empty-outputs.md.
"""

import zlib
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from functools import partial

from pyroaring import BitMap

from headrace.coordinator.replay.ballot import Ballot
from headrace.coordinator.replay.election import MAX_VOTER_COUNT, Election
from headrace.coordinator.replay.runner import Steps, TrialContext
from headrace.coordinator.replay.samples import MAX_FIRST_GROUP_COUNT, Outputs, Sample
from headrace.protocol.messages.control import CanaryResult
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S
from headrace.protocol.messages.outcome import Bundle, OutputFiles

# Takes the sample, stage indexes, a function that returns the voters for one, and a ballot type.
ElectionFactory = Callable[
    [Sample, list[int], Callable[[int], Iterable[str]], type[Ballot]], Election
]

# A voter gets a substitute once no call has returned for this many mean calls and an outage.
_SILENT_CALL_COUNT = 3


class _GroupBallot(Ballot):
    """Runs all its inputs at once. Those that fail or are lost do not void the others."""

    def _run_first_inputs(self) -> Steps[Outputs]:
        return (yield from self._run_inputs(self.route, self.positions, "replay"))

    def _has_only_failed(self, outputs: Outputs) -> bool:
        return not outputs

    def _select_outputs(
        self, positions: list[int], results: dict[int, CanaryResult], *, has_lost_worker: bool
    ) -> Outputs:
        outputs = {key: item for key, item in results.items() if isinstance(item, OutputFiles)}
        return outputs or super()._select_outputs(
            positions, results, has_lost_worker=has_lost_worker
        )


@dataclass(eq=False)
class _Vote:
    """One run of the bundle's inputs, in groups that double, by one voter for each stage."""

    index: int
    unstarted_positions: BitMap
    # When a call of its voters last returned, and their `StageCounters.return_count` then.
    progress_s: float
    return_counts: list[int] = field(default_factory=list)
    # They run again after the others.
    failed_positions: BitMap = field(default_factory=BitMap)
    group_count: int = MAX_FIRST_GROUP_COUNT
    election: Election | None = None
    has_substitute: bool = False


class EmptyOutputCheck:
    """With the bundle's worker, most of up to `MAX_VOTER_COUNT` workers of a stage must agree.

    A further one of those is asked for each that is silent, cannot run the inputs or is outvoted.

    Args:
        producer_ids: The workers of the bundle. They vote only if their stage has too few others.

    Attributes:
        disputed_positions: The inputs for which a voter has found rows.
    """

    def __init__(
        self,
        context: TrialContext,
        bundle: Bundle,
        producer_ids: Collection[str],
        build_election: ElectionFactory,
        list_eligible_ids: Callable[[int], Iterable[str]],
    ) -> None:
        self.disputed_positions = BitMap()
        self._context = context
        self._positions = bundle.positions
        self._producer_ids = producer_ids
        self._build_election = build_election
        self._list_eligible_ids = list_eligible_ids
        self._rank = zlib.crc32(bundle.bundle_id.encode())
        # By stage index, and then by the index of a vote.
        self._voter_ids: defaultdict[int, dict[int, str]] = defaultdict(dict)
        # A stage with only one worker runs as a part of the other stages' ballots.
        indexes = context.routes.user_indexes
        self._indexes = indexes = list(filter(self._count_voters, indexes)) or indexes
        self._required_count = max([1, *map(self._count_voters, indexes)])
        other_counts = (len(self._get_eligible_ids(i)[:MAX_VOTER_COUNT]) - 1 for i in indexes)
        self._max_count = max([self._required_count, *other_counts])
        self._started_count = self._agreeing_count = 0
        self._votes: list[_Vote] = []
        self._disputing_votes: list[_Vote] = []
        for _ in range(self._required_count):
            self._start_vote()

    @property
    def is_confirmed(self) -> bool:
        """Whether enough voters have found no rows, or no other can be asked."""
        is_decided = self._agreeing_count >= self._required_count or not self._votes
        return is_decided and not self.disputed_positions

    def advance(self, get_working_time: Callable[[], float]) -> None:
        if self.is_confirmed or self.disputed_positions:
            return
        for vote in self._votes:  # It also visits the substitutes that it appends.
            while vote.election and self._advance_vote(vote, vote.election, get_working_time):
                pass
        self._votes = [vote for vote in self._votes if vote.election]

    def list_needed_shares(self) -> set[tuple[int, str]]:
        """Return the union of `Election.needed_shares` over the unfinished votes."""
        return set().union(*(vote.election.needed_shares for vote in self._votes if vote.election))

    def reject_dispute(self) -> None:
        """Most workers have found no rows for `disputed_positions`."""
        votes, self._disputing_votes, self.disputed_positions = self._disputing_votes, [], BitMap()
        for vote in votes:
            self._add_substitute(vote)

    def _advance_vote(
        self, vote: _Vote, election: Election, get_working_time: Callable[[], float]
    ) -> bool:
        """Return whether its group has ended."""
        result = election.advance(get_working_time)
        outputs = [item.outputs for item in election.list_ballots().values() if item.outputs]
        if positions := [key for item in outputs for key, files in item.items() if files.paths]:
            self.disputed_positions.update(positions)
            self._disputing_votes.append(vote)
            vote.election = None
        elif (result and result.routes) or (
            vote.unstarted_positions and (result or election.has_failed)
        ):
            for item in outputs if result and result.routes else [{}]:
                vote.failed_positions.update(set(election.sample.positions) - item.keys())
            self._start_group(vote)
        elif result is None:
            if self._is_silent(vote):
                self._add_substitute(vote)
            return False
        else:
            vote.election = None
            self._add_substitute(vote)
        return True

    def _start_vote(self) -> None:
        vote = _Vote(self._started_count, self._positions.copy(), self._context.time_s)
        self._started_count += 1
        self._votes.append(vote)
        self._start_group(vote)

    def _add_substitute(self, vote: _Vote) -> None:
        if not vote.has_substitute and self._started_count < self._max_count:
            vote.has_substitute = True
            self._start_vote()

    def _start_group(self, vote: _Vote) -> None:
        remaining = vote.unstarted_positions or vote.failed_positions
        if not (positions := remaining[: vote.group_count]):
            vote.election = None
            self._agreeing_count += 1
            return
        remaining.difference_update(positions)
        vote.group_count, vote.progress_s = 2 * vote.group_count, self._context.time_s
        vote.election = self._build_election(
            Sample(list(positions), {}),
            self._indexes,
            partial(self._select_voter, vote.index),
            _GroupBallot,
        )

    def _is_silent(self, vote: _Vote) -> bool:
        context, heartbeats = self._context, self._context.heartbeats
        keys = ((index, ids.get(vote.index, "")) for index, ids in self._voter_ids.items())
        counts = [heartbeats[k].stages[i].counters.return_count for i, k in keys if k in heartbeats]
        if counts != vote.return_counts:
            vote.return_counts, vote.progress_s = counts, context.time_s
        producers = filter(None, map(heartbeats.get, self._producer_ids))
        counters = (stage.counters for heartbeat in producers for stage in heartbeat.stages)
        call_s = max((item.busy_s / max(item.batch_count, 1) for item in counters), default=0.0)
        return (
            context.time_s >= vote.progress_s + MIN_OUTAGE_TIMEOUT_S + _SILENT_CALL_COUNT * call_s
        )

    def _count_voters(self, index: int) -> int:
        """A producer that votes may be the one that has dropped the rows, so it adds a voter."""
        worker_ids = self._get_eligible_ids(index)[:MAX_VOTER_COUNT]
        count = len(worker_ids) // 2
        return count + (sum(key not in self._producer_ids for key in worker_ids) < count)

    def _select_voter(self, vote_index: int, index: int) -> list[str]:
        """A voter stays while it can run the stage. Neighbors share faults, so they are spaced."""
        voter_ids = self._voter_ids[index]
        voter_id = voter_ids.get(vote_index)
        if voter_id is None or not (
            self._context.routes.is_usable({index: voter_id})
            or voter_id in self._get_eligible_ids(index)  # It awaits a share.
        ):
            worker_ids = self._get_eligible_ids(index)
            start = self._rank + vote_index * len(worker_ids) // self._required_count
            count = min(len(self._producer_ids) + self._max_count, len(worker_ids))
            ids = [worker_ids[(start + offset) % len(worker_ids)] for offset in range(count)]
            if not ids:
                return []
            voter_id = min(ids, key=lambda k: (k in voter_ids.values(), k in self._producer_ids))
            voter_ids[vote_index] = voter_id
        return [voter_id]

    def _get_eligible_ids(self, index: int) -> list[str]:
        return self._context.hosts.membership.scan_workers(
            (self._list_eligible_ids, index), lambda: sorted(self._list_eligible_ids(index))
        )
