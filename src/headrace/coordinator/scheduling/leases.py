"""Which worker holds which positions. `scheduler` decides who gets them."""

from collections import deque
from collections.abc import Iterator, Sequence
from itertools import islice, pairwise

from pyroaring import BitMap

# Holders are indexed by blocks of positions, so finding them scans neither workers nor inputs.
_BLOCK_SIZE = 512
# A shorter lease is indexed by position, or a block would have hundreds of holders.
_MIN_BLOCK_LEASE_COUNT = 32
# The cluster works on this many distant parts of the manifest, which is often sorted by cost and
# by prefix. The manifest's reader keeps a cursor for each. See journal/lease-order.md.
STRIPE_COUNT = 4
_MIN_STRIPE_SIZE = 64


class LeaseTable:
    """The positions without an outcome. Each is available, leased, or withheld if it is neither.

    The positions in `ordered_groups` are leased after all others, one group after another.
    """

    def __init__(self, positions: BitMap, ordered_groups: Sequence[BitMap] = ()) -> None:
        self._ordered_groups = deque(ordered_groups)
        # The available positions outside of those groups, and those that were requeued.
        self._unordered = positions - BitMap.union(BitMap(), BitMap(), *ordered_groups)
        self.outstanding = positions.copy()
        self.available = positions.copy()
        # `len` and slicing visit all containers of a bitmap: 15,000 for a billion positions.
        self.available_count = len(positions)
        count = max(1, min(STRIPE_COUNT, self.available_count // _MIN_STRIPE_SIZE))
        ranks = {self.available_count * index // count for index in range(count)}
        starts = [positions[rank] for rank in sorted(ranks) if positions]
        self._stripes = list(pairwise([*starts, positions.max() + 1] if positions else []))
        self.leased = BitMap()
        # Inputs that may have killed workers. They are never available, and never copied.
        self.exclusive = BitMap()
        self._positions_by_worker: dict[str, BitMap] = {}
        self._workers_by_block: dict[int, dict[str, None]] = {}
        self._workers_by_position: dict[int, dict[str, None]] = {}
        # The keys of `_workers_by_position`.
        self._indexed_positions = BitMap()
        # The manifest may still gain positions.
        self.is_open = False

    @property
    def is_complete(self) -> bool:
        """Whether every input of the job has an outcome."""
        return not (self.outstanding or self.is_open)

    def add_positions(self, positions: BitMap) -> None:
        """Make `positions`, which follow all earlier ones, outstanding and available."""
        if positions:
            start = self._stripes.pop()[0] if self._stripes else positions.min()
            self._stripes.append((start, positions.max() + 1))
            self.outstanding |= positions
            self.requeue_positions(positions)

    def get_positions(self, worker_id: str) -> BitMap:
        """Return the positions that the worker holds. The caller must not modify them."""
        return self._positions_by_worker.get(worker_id) or BitMap()

    def find_holders(self, positions: BitMap) -> dict[str, BitMap]:
        candidates: dict[str, None] = {}
        for block_start in _iterate_blocks(positions):
            candidates.update(self._workers_by_block.get(block_start, {}))
        for position in positions & self._indexed_positions:
            candidates.update(self._workers_by_position[position])
        return {
            worker_id: held & positions
            for worker_id in candidates
            if (held := self._positions_by_worker[worker_id]).intersect(positions)
        }

    def select_unleased(self, positions: BitMap) -> BitMap:
        """Return those of `positions` that have neither an outcome nor a holder."""
        return (positions & self.outstanding) - self.leased

    def select_available(self, count: int, worker_index: int, worker_count: int) -> BitMap:
        """Return up to `count` positions: the lowest of the worker's stripes, in equal parts.

        With enough workers each has one stripe, so that its files cover a narrow range of ids.
        """
        if not self._unordered:
            return self._select_ordered(count)
        sizes = [(self._unordered.range_cardinality(*item), item[0]) for item in self._stripes]
        stride = min(worker_count, len(sizes))
        own_sizes = sizes[worker_index % stride :: stride]
        sizes = own_sizes if any(size for size, _ in own_sizes) else [max(sizes)]
        selected = BitMap()
        # What a stripe lacks, and the remainder of the division, come from the larger ones.
        for index, (size, start) in enumerate(sorted(sizes, key=lambda item: (item[0], -item[1]))):
            share = min(size, (count - len(selected)) // (len(sizes) - index))
            selected.update(islice(self._unordered.iter_equal_or_larger(start), share))
        return selected

    def select_sample(self, count: int) -> BitMap:
        """Return up to `count` evenly spaced available positions."""
        ranks = {(self.available_count - 1) * (index + 1) // count for index in range(count)}
        return BitMap(self.available[rank] for rank in ranks)

    def set_exclusive(self, positions: BitMap) -> None:
        self.exclusive = positions.copy()
        self._remove_available(positions)

    def add_lease(self, worker_id: str, positions: BitMap) -> None:
        if not positions:
            return
        self._remove_available(positions)
        self.leased |= positions
        held = self._positions_by_worker.setdefault(worker_id, BitMap())
        held |= positions
        if len(positions) < _MIN_BLOCK_LEASE_COUNT:
            self._indexed_positions |= positions
            for position in positions:
                self._workers_by_position.setdefault(position, {})[worker_id] = None
            return
        for block_start in _iterate_blocks(positions):
            self._workers_by_block.setdefault(block_start, {})[worker_id] = None

    def release_lease(self, worker_id: str, positions: BitMap) -> BitMap:
        """Take `positions` from the worker; withhold and return those without another holder."""
        released = positions & self.get_positions(worker_id)
        if released:
            self._remove_positions(worker_id, released)
            for shared in self.find_holders(released).values():
                released -= shared
            self.leased -= released
        return released

    def requeue_positions(self, positions: BitMap) -> None:
        """Make `positions`, which have no holder, available unless they are exclusive."""
        if positions := positions - self.exclusive:
            self.available_count += len(positions - self.available)
            self.available |= positions
            self._unordered |= positions

    def complete_positions(self, positions: BitMap) -> dict[str, BitMap]:
        """Record that `positions` have an outcome, and return who held which of them."""
        holders = self.find_holders(positions & self.leased)
        for worker_id, held in holders.items():
            self._remove_positions(worker_id, held)
        self.outstanding -= positions
        self.leased -= positions
        self._remove_available(positions)
        return holders

    def check_invariants(self) -> None:
        """Recompute the derived state and assert that it matches."""
        assert self.leased == BitMap.union(BitMap(), BitMap(), *self._positions_by_worker.values())
        assert self.find_holders(self.leased) == self._positions_by_worker
        assert self._workers_by_block.keys() <= set(_iterate_blocks(self.leased))
        assert BitMap(self._workers_by_position) == self._indexed_positions <= self.leased
        assert self.available_count == len(self.available)
        assert not (self.leased | self.exclusive).intersect(self.available)
        assert (self.leased | self.available) <= self.outstanding

    def _select_ordered(self, count: int) -> BitMap:
        groups, selected = self._ordered_groups, BitMap()
        while groups and not groups[0].intersect(self.available):
            groups.popleft()
        for group in groups:
            selected |= (group & self.available)[: count - len(selected)]
            if len(selected) == count:
                break
        return selected

    def _remove_available(self, positions: BitMap) -> None:
        if count := self.available.intersection_cardinality(positions):
            self.available_count -= count
            self.available -= positions
            self._unordered -= positions

    def _remove_positions(self, worker_id: str, positions: BitMap) -> None:
        held = self._positions_by_worker[worker_id]
        held -= positions
        if not held:
            del self._positions_by_worker[worker_id]
        for block_start in _iterate_blocks(positions):
            if not held.range_cardinality(block_start, block_start + _BLOCK_SIZE):
                _remove_holder(self._workers_by_block, block_start, worker_id)
        for position in positions & self._indexed_positions:
            if not _remove_holder(self._workers_by_position, position, worker_id):
                self._indexed_positions.remove(position)


def _remove_holder(index: dict[int, dict[str, None]], key: int, worker_id: str) -> bool:
    """Return whether `key` still has a holder in `index`."""
    holders = index.get(key, {})
    holders.pop(worker_id, None)
    if not holders:
        index.pop(key, None)
    return bool(holders)


def _iterate_blocks(positions: BitMap) -> Iterator[int]:
    """Yield the start of every block that contains one of `positions`."""
    block_start, last_position = 0, positions.max() if positions else -1
    while block_start <= last_position:
        block_start = positions.next_set_bit(block_start) // _BLOCK_SIZE * _BLOCK_SIZE
        yield block_start
        block_start += _BLOCK_SIZE
