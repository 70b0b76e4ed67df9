"""What executors need from `headrace.worker.memory`, which imports this package."""

from typing import Literal, Protocol

from headrace.memory.tree import AllocationKind
from headrace.units import MIB
from headrace.worker.execution.executor_state import ExecutorState
from headrace.worker.execution.pool import Pool

# An allocation at the gate, the start of an executor, an output block, or memory that the executor
# has taken without passing the gate.
RequestKind = AllocationKind | Literal["start", "block", "untracked_growth"]
# Smaller rows and requests are too small to exhaust a worker one at a time.
LARGE_BYTES = 4 * MIB
# The mapped size of pyarrow. It is reserved when the writer starts, before a model can take it.
WRITER_LIBRARY_BYTES = 112 * MIB


class LibraryLoads(Protocol):
    def add_library(self, executor: ExecutorState, size_bytes: int) -> None: ...

    def finish_loading(self, executor: ExecutorState) -> None: ...


class MemoryGrants(Protocol):
    @property
    def library_reserve(self) -> LibraryLoads: ...

    def submit_request(
        self,
        kind: RequestKind,
        pool: Pool,
        executor: ExecutorState,
        size_bytes: int,
        request_id: int = 0,
    ) -> None: ...

    def request_block(self, pool: Pool, executor: ExecutorState, size_bytes: int) -> None: ...

    def cancel_requests(self, executor: ExecutorState) -> None: ...
