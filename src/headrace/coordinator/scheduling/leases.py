"""Which worker holds which positions. `scheduler` decides who gets them."""

from collections import deque
from collections.abc import Iterator
from itertools import islice

from pyroaring import BitMap

# Holders are indexed by blocks of positions, so finding them scans neither workers nor inputs.
_BLOCK_SIZE = 512
_RECENT_TRANSFER_COUNT = 128


class LeaseTable:
    """The positions without an outcome. Each is available, leased, or withheld if it is neither."""

    def __init__(self, positions: BitMap) -> None:
        self.outstanding = positions.copy()
        self.available = positions.copy()
        # `len` and slicing visit all containers of a bitmap: 15,000 for a billion positions.
        self.available_count = len(positions)
        self.leased = BitMap()
        # The outstanding positions that have ever been leased.
        self.attempted = BitMap()
        self._prioritized = BitMap()
        # The lowest position of every lease so far.
        self.lease_starts = BitMap()
        # Leased to a worker that already held a higher position.
        self._out_of_order = BitMap()
        # The last positions that were revoked for starved workers, oldest first.
        self.recent_transfers: deque[BitMap] = deque(maxlen=_RECENT_TRANSFER_COUNT)
        self._positions_by_worker: dict[str, BitMap] = {}
        self._workers_by_block: dict[int, dict[str, None]] = {}

    def get_positions(self, worker_id: str) -> BitMap:
        """Return the positions that the worker holds. The caller must not modify them."""
        return self._positions_by_worker.get(worker_id) or BitMap()

    def select_unleased(self, positions: BitMap) -> BitMap:
        """Return those of `positions` that have neither an outcome nor a holder."""
        return (positions & self.outstanding) - self.leased

    def select_available(self, count: int) -> BitMap:
        """Return the lowest `count` available positions, or only prioritized ones if any remain."""
        return BitMap(islice(self._prioritized or self.available, count))

    def select_unstarted(self, worker_id: str, unstarted_count: int) -> BitMap:
        """Return a subset of the worker's unstarted inputs. It starts its lowest position first."""
        held = self.get_positions(worker_id)
        return (held - self._out_of_order)[max(len(held) - unstarted_count, 0) :]

    def prioritize_sample(self, count: int) -> BitMap:
        """Return up to `count` evenly spaced available positions, which are then leased first."""
        ranks = {(self.available_count - 1) * (index + 1) // count for index in range(count)}
        sample = BitMap(self.available[rank] for rank in ranks)
        self._prioritized |= sample
        return sample

    def add_lease(self, worker_id: str, positions: BitMap) -> None:
        if not positions:
            return
        self._remove_available(positions)
        self.leased |= positions
        self.attempted |= positions
        self.lease_starts.add(positions.min())
        held = self._positions_by_worker.setdefault(worker_id, BitMap())
        if held:
            self._out_of_order |= positions[: positions.rank(held.max())]
        held |= positions
        for block_start in _iterate_blocks(positions):
            self._workers_by_block.setdefault(block_start, {})[worker_id] = None

    def release_lease(self, worker_id: str, positions: BitMap) -> BitMap:
        """Take `positions` from the worker; withhold and return those without another holder."""
        released = positions & self.get_positions(worker_id)
        if released:
            self._remove_positions(worker_id, released)
            for shared in self._find_holders(released).values():
                released -= shared
            self.leased -= released
        return released

    def requeue_positions(self, positions: BitMap) -> None:
        """Make `positions`, which have no holder, available."""
        if positions:
            self.outstanding |= positions
            self.available_count += len(positions - self.available)
            self.available |= positions

    def complete_positions(self, positions: BitMap) -> dict[str, BitMap]:
        """Record that `positions` have an outcome, and return who held which of them."""
        holders = self._find_holders(positions & self.leased)
        for worker_id, held in holders.items():
            self._remove_positions(worker_id, held)
        self.outstanding -= positions
        self.attempted -= positions
        self._out_of_order -= positions
        self.leased -= positions
        self._remove_available(positions)
        return holders

    def check_invariants(self) -> None:
        """Recompute the derived state and assert that it matches."""
        assert self.leased == BitMap.union(BitMap(), BitMap(), *self._positions_by_worker.values())
        assert self._find_holders(self.leased) == self._positions_by_worker
        assert sorted(self._workers_by_block) == list(_iterate_blocks(self.leased))
        assert self.available_count == len(self.available)
        assert not self.leased.intersect(self.available)
        assert (self.leased | self.available) <= self.outstanding

    def _remove_available(self, positions: BitMap) -> None:
        if count := self.available.intersection_cardinality(positions):
            self.available_count -= count
            self.available -= positions
            self._prioritized -= positions

    def _find_holders(self, positions: BitMap) -> dict[str, BitMap]:
        candidates: dict[str, None] = {}
        for block_start in _iterate_blocks(positions):
            candidates.update(self._workers_by_block.get(block_start, {}))
        return {
            worker_id: held & positions
            for worker_id in candidates
            if (held := self._positions_by_worker[worker_id]).intersect(positions)
        }

    def _remove_positions(self, worker_id: str, positions: BitMap) -> None:
        held = self._positions_by_worker[worker_id]
        held -= positions
        if not held:
            del self._positions_by_worker[worker_id]
        for block_start in _iterate_blocks(positions):
            if not held.range_cardinality(block_start, block_start + _BLOCK_SIZE):
                del self._workers_by_block[block_start][worker_id]
                if not self._workers_by_block[block_start]:
                    del self._workers_by_block[block_start]


def _iterate_blocks(positions: BitMap) -> Iterator[int]:
    """Yield the start of every block that contains one of `positions`."""
    block_start, last_position = 0, positions.max() if positions else -1
    while block_start <= last_position:
        block_start = positions.next_set_bit(block_start) // _BLOCK_SIZE * _BLOCK_SIZE
        yield block_start
        block_start += _BLOCK_SIZE
