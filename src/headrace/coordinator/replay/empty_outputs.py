"""Confirms bundles without rows, while a table has no rows with which to compare their workers.

Equal empty outputs say nothing about other inputs, so each such bundle needs its own confirmation:
other workers run a few of its inputs. See journal/bugs/first-commit-empty-outputs.md.
"""

import zlib
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from functools import partial

from pyroaring import BitMap

from headrace.coordinator.replay.election import MAX_VOTER_COUNT, Election
from headrace.coordinator.replay.runner import TrialContext
from headrace.coordinator.replay.samples import MAX_FIRST_GROUP_COUNT, Sample
from headrace.protocol.messages.outcome import Bundle

# Takes the sample, and a function that returns the voters of the stage at an index.
ElectionFactory = Callable[[Sample, Callable[[int], Iterable[str]]], Election]


class EmptyOutputCheck:
    """Elections on some inputs of one bundle, each with one voter for each stage.

    With the bundle's worker, the voters are a majority of a stage's workers or of
    `MAX_VOTER_COUNT`. All of them must find no rows.

    Args:
        producer_ids: The workers of the bundle. They vote only if their stage has too few others.

    Attributes:
        is_confirmed: Each voter has found no rows either, or could not run the inputs.
        disputed_positions: The inputs for which one has found rows.
    """

    def __init__(
        self,
        context: TrialContext,
        bundle: Bundle,
        producer_ids: Collection[str],
        build_election: ElectionFactory,
        list_eligible_ids: Callable[[int], Iterable[str]],
    ) -> None:
        self.is_confirmed = False
        self.disputed_positions = BitMap()
        self._context = context
        self._producer_ids = producer_ids
        self._list_eligible_ids = list_eligible_ids
        self._rank = zlib.crc32(bundle.bundle_id.encode())
        # By stage index, and then by the index of an election.
        self._voter_ids: defaultdict[int, dict[int, str]] = defaultdict(dict)
        self._voter_count = max([1, *map(self._count_voters, context.routes.user_indexes)])
        sample = Sample(list(bundle.positions[:MAX_FIRST_GROUP_COUNT]), {})
        self._elections = [
            build_election(sample, partial(self._select_voter, election_index))
            for election_index in range(self._voter_count)
        ]

    def advance(self, get_working_time: Callable[[], float]) -> None:
        if self.is_confirmed or self.disputed_positions:
            return
        for election in list(self._elections):
            if election.advance(get_working_time):
                self._elections.remove(election)
            for ballot in election.list_ballots().values():
                self.disputed_positions.update(k for k, v in ballot.outputs.items() if v.paths)
        self.is_confirmed = not (self._elections or self.disputed_positions)

    def _count_voters(self, index: int) -> int:
        """A producer that votes may be the one that has dropped the rows, so it adds a voter."""
        worker_ids = self._get_eligible_ids(index)[:MAX_VOTER_COUNT]
        count = len(worker_ids) // 2
        return count + (sum(key not in self._producer_ids for key in worker_ids) < count)

    def _select_voter(self, election_index: int, index: int) -> list[str]:
        """A voter stays while it can run the stage. Neighbors share faults, so they are spaced."""
        voter_ids = self._voter_ids[index]
        voter_id = voter_ids.get(election_index)
        if voter_id is None or not self._context.routes.is_usable({index: voter_id}):
            worker_ids = self._get_eligible_ids(index)
            start = self._rank + election_index * len(worker_ids) // self._voter_count
            count = min(len(self._producer_ids) + self._voter_count, len(worker_ids))
            ids = [worker_ids[(start + offset) % len(worker_ids)] for offset in range(count)]
            if not ids:
                return []
            voter_id = min(ids, key=lambda k: (k in voter_ids.values(), k in self._producer_ids))
            voter_ids[election_index] = voter_id
        return [voter_id]

    def _get_eligible_ids(self, index: int) -> list[str]:
        return self._context.hosts.membership.scan_workers(
            (self._list_eligible_ids, index), lambda: sorted(self._list_eligible_ids(index))
        )
