"""Confirms bundles without rows, while a table has no rows with which to compare their workers.

Equal empty outputs say nothing about other inputs, so each such bundle needs its own confirmation:
another worker runs a few of its inputs. See journal/bugs/first-commit-empty-outputs.md.
"""

import zlib
from collections.abc import Callable, Collection, Iterable
from functools import partial

from pyroaring import BitMap

from headrace.coordinator.replay.election import Election
from headrace.coordinator.replay.runner import TrialContext
from headrace.coordinator.replay.samples import MAX_FIRST_GROUP_COUNT, Sample
from headrace.protocol.messages.outcome import Bundle

# Takes the sample, and a function that returns the voters of the stage at an index.
ElectionFactory = Callable[[Sample, Callable[[int], Iterable[str]]], Election]


class EmptyOutputCheck:
    """An election on some inputs of one bundle, with one voter for each stage.

    Args:
        producer_ids: The workers of the bundle. One of them votes only if its stage has no other.

    Attributes:
        is_confirmed: The voter has found no rows either, or could not run the inputs.
        disputed_positions: The inputs for which it has found rows.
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
        self._voter_ids: dict[int, str] = {}
        sample = Sample(list(bundle.positions[:MAX_FIRST_GROUP_COUNT]), {})
        self._election = build_election(sample, self._select_voter)

    def advance(self, get_working_time: Callable[[], float]) -> None:
        if self.is_confirmed or self.disputed_positions:
            return
        if result := self._election.advance(get_working_time):
            self.disputed_positions.update(k for k, files in result.outputs.items() if files.paths)
            self.is_confirmed = not self.disputed_positions

    def _select_voter(self, index: int) -> list[str]:
        """A voter stays for as long as it can run the stage."""
        voter_id = self._voter_ids.get(index)
        if voter_id is None or not self._context.routes.is_usable({index: voter_id}):
            worker_ids = self._context.hosts.membership.scan_workers(
                (self._list_eligible_ids, index), partial(self._sort_eligible_ids, index)
            )
            count = min(len(self._producer_ids) + 1, len(worker_ids))
            ids = [worker_ids[(self._rank + offset) % len(worker_ids)] for offset in range(count)]
            if not ids:
                return []
            voter_id = self._voter_ids[index] = min(ids, key=self._producer_ids.__contains__)
        return [voter_id]

    def _sort_eligible_ids(self, index: int) -> list[str]:
        return sorted(self._list_eligible_ids(index))
