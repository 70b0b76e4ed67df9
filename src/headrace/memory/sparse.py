"""The part of a process's address space that is sparse by nature, and may be charged by use.

That is the stacks of its threads, and what it has inherited untouched through `fork`. A heap
allocation is never sparse. See journal/resident-accounting.md.
"""

import bisect
import mmap

from headrace.memory.gate import Notification, Syscall


class SparseReservations:
    """Follows sizes and not addresses, because the gate sees no result and no `munmap`."""

    def __init__(self) -> None:
        # The untouched bytes that need no charge, as of `update_size`.
        self.size_bytes = 0
        self._inherited_bytes = 0
        # In ascending order.
        self._stack_sizes: list[int] = []
        # Threads whose previous call has mapped a stack. libc makes it writable with the next one.
        self._stack_creator_ids: set[int] = set()

    @property
    def has_stacks(self) -> bool:
        return bool(self._stack_sizes)

    def is_stack_allocation(self, notification: Notification) -> bool:
        """Return whether the call makes a stack writable. Pass every call of the process."""
        thread_id, flags = notification.thread_id, notification.arguments[3]
        follows_mapping = thread_id in self._stack_creator_ids
        self._stack_creator_ids.discard(thread_id)
        if notification.syscall is not Syscall.MMAP or not flags & mmap.MAP_STACK:
            return follows_mapping and notification.syscall is Syscall.MPROTECT
        if not (is_writable := bool(notification.arguments[2] & mmap.PROT_WRITE)):
            self._stack_creator_ids.add(thread_id)
        return is_writable

    def add_stack(self, size_bytes: int) -> None:
        bisect.insort(self._stack_sizes, size_bytes)

    def remove_stacks(self, unmapped_bytes: int, thread_count: int) -> None:
        """Attribute `unmapped_bytes` to the stacks of exited threads, the largest ones first."""
        sizes, live_count = self._stack_sizes, max(0, thread_count - 1)
        # Other calls change the address space too, so this rounds to whole stacks.
        while len(sizes) > live_count and (count := bisect.bisect(sizes, 2 * unmapped_bytes)):
            unmapped_bytes -= sizes.pop(count - 1)

    def inherit(self, untouched_bytes: int) -> None:
        self.size_bytes = self._inherited_bytes = untouched_bytes

    def update_size(self, untouched_bytes: int) -> None:
        """Limit the reservations to the `untouched_bytes` of the whole process."""
        self._inherited_bytes = min(self._inherited_bytes, untouched_bytes)
        self.size_bytes = min(self._inherited_bytes + sum(self._stack_sizes), untouched_bytes)
