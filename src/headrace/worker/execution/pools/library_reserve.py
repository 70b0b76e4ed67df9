"""Memory that stays free while executors load libraries, whose pages pass no gate.

RssFile is read at each request, so the reserve must cover what a process touches between two of
them. How much that will be is unknown, so the reserve delays requests but never refuses one.
See journal/library-pages.md.
"""

from headrace.units import MIB
from headrace.worker.context import RunContext
from headrace.worker.execution.pools.executor_state import ExecutorState

# A CUDA build of torch touches up to 74 MiB between two system calls.
_MAX_RESERVE_BYTES = 256 * MIB
# An executor that maps a library is loading until its stages are constructed. In a task, it is
# loading until it has neither mapped a library nor waited for memory for this long.
_LOAD_TIME_S = 1.0


class LibraryReserve:
    """Maintains `Ledger.library_reserve_bytes`."""

    def __init__(self, context: RunContext) -> None:
        self._context = context
        ledger = self._ledger = context.ledger
        self._limit_bytes = min(
            _MAX_RESERVE_BYTES, max(0, ledger.budget_bytes // 8 - ledger.slack_bytes)
        )
        self._deadlines_s: dict[ExecutorState, float] = {}
        self._is_released = False

    def is_loading(self, executor: ExecutorState) -> bool:
        return executor in self._deadlines_s

    def add_library(self, executor: ExecutorState, size_bytes: int) -> None:
        ledger = self._ledger
        self._is_released &= (
            self.is_loading(executor) and ledger.available_bytes < self._limit_bytes
        )
        self._deadlines_s[executor] = self._context.now_s + _LOAD_TIME_S
        if not self._is_released:
            reserve_bytes = ledger.library_reserve_bytes + size_bytes
            ledger.set_library_reserve(min(reserve_bytes, self._limit_bytes))

    def release_reserve(self) -> None:
        """Reserve nothing until another executor starts loading or the whole reserve fits."""
        self._is_released = True
        self._ledger.set_library_reserve(0)

    def finish_loading(self, executor: ExecutorState) -> None:
        self._deadlines_s.pop(executor, None)
        if not self._deadlines_s:
            self._ledger.set_library_reserve(0)

    def handle_tick(self) -> None:
        for executor, deadline_s in list(self._deadlines_s.items()):
            if executor.waiting_count or not (executor.is_ready or executor.is_stopping):
                self._deadlines_s[executor] = self._context.now_s + _LOAD_TIME_S
            elif self._context.now_s >= deadline_s:
                self.finish_loading(executor)
