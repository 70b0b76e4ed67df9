"""The account of one worker's memory: arena + executor heaps + overhead + slack <= budget."""

from collections.abc import Callable

from headrace.memory.arena import GRANULE_BYTES, Arena, count_granules
from headrace.units import MIB

# An executor whose growth is sampled requests this much each time that it has grown by as much.
GROWTH_STEP_BYTES = MIB


def compute_arena_size(budget_bytes: int) -> int:
    """Return the arena's address space, which is oversized so that fragmentation costs none."""
    return 2 * count_granules(budget_bytes) * GRANULE_BYTES


def compute_slack(budget_bytes: int) -> int:
    """Return the bytes that stay unassigned, for the growth of the overhead between two polls."""
    return 12 * MIB + budget_bytes // 64


def compute_headroom(budget_bytes: int) -> int:
    """Return the bytes that stay unassigned while an executor can grow without passing the gate.

    They cover its page faults until it is stopped. One core faults in 2 to 4 MiB between two
    samples, and larger workers have more cores.
    """
    return min(budget_bytes // 16, 256 * MIB)


class Ledger:
    """Grants bytes before they are used, and only while they fit in the budget.

    Args:
        release_pages: Called with the offset and size of arena pages that the ledger has stopped
            charging. They must be returned to the kernel before the next grant takes effect.
    """

    def __init__(self, budget_bytes: int, release_pages: Callable[[int, int], None]) -> None:
        self.budget_bytes = budget_bytes
        # The supervisor, the fork server and file-backed pages, which belong to no one executor.
        self.overhead_bytes = 0
        self.slack_bytes = compute_slack(budget_bytes)
        # `compute_headroom` or 0. Like the slack, it lowers the capacity and is not used memory.
        self.headroom_bytes = 0
        # Estimates that can delay a grant, but count neither as used nor against the capacity:
        # file pages that have become resident since the last poll, and room for those of libraries
        # that are loading.
        self.unpolled_bytes = self.library_reserve_bytes = 0
        self.heap_bytes = 0
        self.arena = Arena(compute_arena_size(budget_bytes))
        self._heaps: dict[int, int] = {}
        self._release_pages = release_pages

    @property
    def capacity_bytes(self) -> int:
        """The bytes that heaps and the arena share."""
        return self.budget_bytes - self.slack_bytes - self.headroom_bytes - self.overhead_bytes

    @property
    def used_bytes(self) -> int:
        return self.overhead_bytes + self.heap_bytes + self.arena.resident_bytes

    @property
    def is_overdrawn(self) -> bool:
        """Whether growth without a grant has used up the slack, and only the headroom is left."""
        return self.used_bytes + self.headroom_bytes > self.budget_bytes

    @property
    def provisional_bytes(self) -> int:
        return self.unpolled_bytes + self.library_reserve_bytes

    @property
    def available_bytes(self) -> int:
        """The most that can be granted now, if need be by trimming the arena."""
        return (
            self.capacity_bytes - self.heap_bytes - self.arena.used_bytes - self.provisional_bytes
        )

    def get_heap(self, executor_id: int) -> int:
        return self._heaps.get(executor_id, 0)

    def set_heap(self, executor_id: int, size_bytes: int) -> None:
        """Record a measurement that includes every grant so far. Zero closes the account."""
        self.heap_bytes += size_bytes - self._heaps.pop(executor_id, 0)
        if size_bytes:
            self._heaps[executor_id] = size_bytes

    def set_overhead(self, size_bytes: int, unpolled_bytes: int = 0) -> None:
        self.overhead_bytes, self.unpolled_bytes = size_bytes, unpolled_bytes
        self._trim_arena(0)

    def set_headroom(self, size_bytes: int) -> None:
        self.headroom_bytes = size_bytes
        self._trim_arena(0)

    def set_library_reserve(self, size_bytes: int) -> None:
        self.library_reserve_bytes = size_bytes
        self._trim_arena(0)

    def grow_heap(self, executor_id: int, size_bytes: int) -> bool:
        """Charge `size_bytes` to an executor if they fit."""
        if is_granted := self._try_free_bytes(size_bytes):
            self.set_heap(executor_id, self.get_heap(executor_id) + size_bytes)
        return is_granted

    def grow_overhead(self, size_bytes: int) -> bool:
        """Charge `size_bytes` of a file mapping, which executors can share, if they fit."""
        if is_granted := self._try_free_bytes(size_bytes):
            self.overhead_bytes += size_bytes
        return is_granted

    def allocate_block(self, size_bytes: int) -> int | None:
        """Return the offset of a new arena block, or None if it does not fit."""
        rounded_bytes = count_granules(size_bytes) * GRANULE_BYTES
        available_bytes = self.available_bytes
        if rounded_bytes > available_bytes:
            return None
        offset = self.arena.allocate(size_bytes, max(0, available_bytes - self.arena.warm_bytes))
        if offset is None:
            self._trim_arena(rounded_bytes)
            offset = self.arena.allocate(size_bytes, rounded_bytes)
        return offset

    def check_invariants(self) -> None:
        assert self.heap_bytes == sum(self._heaps.values())
        self.arena.check_invariants()

    def _try_free_bytes(self, size_bytes: int) -> bool:
        if size_bytes > max(0, self.available_bytes):
            return False
        self._trim_arena(size_bytes)
        return True

    def _trim_arena(self, required_bytes: int) -> None:
        """Release warm arena pages until `required_bytes` are uncharged."""
        shortfall_bytes = required_bytes - (self.available_bytes - self.arena.warm_bytes)
        if shortfall_bytes > 0:
            for offset, size_bytes in self.arena.trim(shortfall_bytes):
                self._release_pages(offset, size_bytes)
