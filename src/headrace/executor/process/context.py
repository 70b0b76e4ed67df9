"""An executor's view of its supervisor: the channel, the arena and the status cell."""

import mmap
import os
import resource
import select
import socket
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from headrace.batch.columns import Record, Row
from headrace.batch.layout import decode_records
from headrace.errors import StorageError
from headrace.executor.failures.classification import (
    CallHistory,
    NetworkObserver,
    RowTracker,
    is_input_fault,
    is_job_fault,
)
from headrace.executor.failures.retries import RetryBudget
from headrace.executor.failures.tracebacks import format_message, format_traceback
from headrace.executor.process.allocator import retain_large_blocks, return_large_blocks
from headrace.executor.process.observation import ImportObserver
from headrace.executor.state_checks.file_markers import get_marker_directory
from headrace.executor.state_checks.isolation import split_record
from headrace.executor.state_checks.reused_files import ReusedFileGuard
from headrace.libc import release_free_memory
from headrace.protocol.messages.executor import (
    AttemptsFailed,
    Configure,
    DiscardAttempts,
    ExecutorFault,
    ExecutorMessage,
    GrantBlock,
    MarkUnits,
    RunTask,
    ShareTask,
    SupervisorMessage,
    TaskDone,
    TrimHeap,
)
from headrace.protocol.messages.failure import Failure, FailureKind
from headrace.protocol.messages.segment import Segment
from headrace.protocol.stage_tree import ALL_TABLES
from headrace.protocol.status_cell import UNKNOWN_ROW, StatusCell
from headrace.protocol.transport.blocking import BlockingChannel
from headrace.protocol.truncation import truncate_middle
from headrace.storage.fetch.deferred import download_data
from headrace.storage.mounts import MountMonitor
from headrace.storage.uri import redact_text

_MAX_MESSAGE_CHARACTERS = 2000
_MAX_TRACEBACK_CHARACTERS = 8000
# A row is copied for a retry up to this fraction of the memory budget.
_COPY_BUDGET_DIVISOR = 16
# A failure is reported at once, unless a message was sent less than this long ago.
_FAILURE_INTERVAL_S = 0.05
# The first failures of a process are never delayed: they may make its next call crash.
_IMMEDIATE_FAILURE_COUNT = 16


def sanitize_text(text: str) -> str:
    """Return `text` without secrets, and without the lone surrogates that UTF-8 cannot encode."""
    return redact_text(text).encode(errors="backslashreplace").decode()


def wait_until_readable(fds: list[int], timeout_s: float | None = None) -> list[int]:
    """Return the readable ones of `fds`. Unlike `select`, this accepts descriptors above 1023."""
    poller = select.poll()
    for fd in fds:
        poller.register(fd, select.POLLIN)
    return [fd for fd, _ in poller.poll(None if timeout_s is None else 1000 * timeout_s)]


class ExecutorContext:
    """Outgoing messages are buffered, and sent in one write before the executor works or waits."""

    def __init__(self, channel: socket.socket, arena: mmap.mmap) -> None:
        self.channel = BlockingChannel(channel, SupervisorMessage)
        self.memory = memoryview(arena)
        self._inbox: deque[SupervisorMessage] = deque()
        self._outbox: list[ExecutorMessage] = []
        self._grant: GrantBlock | None = None
        self._statm_fd = os.open("/proc/self/statm", os.O_RDONLY)
        # Attempts on which no more work should be spent.
        self.abandoned_ids: set[int] = set()
        # The task of the latest `MarkUnits`.
        self.marked_task_id: int | None = None
        # The task of the latest `ShareTask`.
        self.shared_task_id: int | None = None
        # The input whose code is running, for log records. Empty in a batch of several inputs.
        self.input_id = ""
        # `RunTask.max_heap_bytes` of the latest task.
        self.max_heap_bytes = 0
        self._is_memory_short = False
        # They free memory when the supervisor is short of it.
        self.trim_listeners: list[Callable[[], None]] = [release_free_memory]
        self._read_channel(timeout_s=None)
        config = self._inbox.popleft()
        assert isinstance(config, Configure)
        self.config: Configure = config
        self.status = StatusCell(self.memory, config.status_offset)
        self.reused_files = ReusedFileGuard(
            get_marker_directory(config),
            config.stages,
            lambda: self.stage_name,
            lambda e: self.channel.send(ExecutorFault(sanitize_text(str(e)), is_permanent=True)),
            self.status.truncated_paths,
        )
        self.retry_budget = RetryBudget(
            config.budget_bytes // _COPY_BUDGET_DIVISOR,
            lambda: self.status.read_status().attempt_id,
            lambda error, key: self.history.record_failure(self.get_stage_offset(), error, key),
            names_written_file=lambda row: bool(self.reused_files.list_written_paths(row)),
        )
        self._cpu_s = self._flush_s = 0.0
        self._failure_count = 0
        self.history = CallHistory(
            len(config.stages), set_failed_attempt=self.status.set_failed_attempt
        )
        self.network = NetworkObserver(self.status)
        self.imports: ImportObserver | None = None
        self.row_tracker = RowTracker(self.status)
        self.mounts = MountMonitor(Path(config.scratch_directory).parent)

    @property
    def stage_name(self) -> str:
        """The stage that is running."""
        return self.status.read_status().select_stage(self.config.stages).name

    def send_message(self, message: ExecutorMessage) -> None:
        self._outbox.append(message)

    def flush_messages(self) -> None:
        if self._outbox:
            reports = self.imports.take_reports() if self.imports else []
            self.channel.send(*reports, *self._outbox)
            self._outbox.clear()
            self._flush_s = time.monotonic()

    def receive_message(
        self, wakeup_fd: int | None = None, timeout_s: float | None = None
    ) -> SupervisorMessage | None:
        """Wait for a message other than a grant.

        Return None if `wakeup_fd` is readable first, or nothing arrives for `timeout_s`.
        """
        fds = [self.channel.fileno()] + ([] if wakeup_fd is None else [wakeup_fd])
        while not self._inbox:
            if not self._read_channel(timeout_s=0):
                self.flush_messages()
                if wait_until_readable(fds, timeout_s) != fds[:1]:
                    return None
        return self._inbox.popleft()

    def wait_for_message(self, timeout_s: float) -> bool:
        """Return whether a message arrives within `timeout_s`, without consuming it."""
        self.flush_messages()
        return bool(self._inbox) or self._read_channel(timeout_s)

    def receive_grant(self) -> GrantBlock:
        """Wait for the answer to a `RequestBlock`. This wait is the backpressure."""
        self.flush_messages()
        while self._grant is None:
            self._read_channel(timeout_s=None)
        grant, self._grant = self._grant, None
        return grant

    def read_records(self, segment: Segment, *, copy: bool = True) -> Iterator[Record]:
        view = self.memory[segment.offset : segment.offset + segment.size_bytes]
        records = decode_records(view, copy=copy)
        needs_bytes = segment.table_mask & self.config.stages[0].download_table_mask
        return map(download_data, records) if needs_bytes else records

    def read_rows(self, segment: Segment) -> Iterator[Row]:
        """Yield copies of the rows of `segment`, and keep no reference to them."""
        for rows in map(split_record, self.read_records(segment)):
            rows.reverse()
            while rows:
                yield rows.pop()

    def begin_task(self, task: RunTask) -> None:
        self.network.scan_sockets()
        self.retry_budget.begin_task(task)
        self.max_heap_bytes = task.max_heap_bytes
        if task.is_memory_short:
            return_large_blocks(self.config.budget_bytes)
        elif self._is_memory_short:
            retain_large_blocks(self.config.budget_bytes)
        self._is_memory_short = task.is_memory_short

    def finish_task(
        self,
        task: RunTask,
        busy_s: float = 0.0,
        call_count: int = 1,
        buffer_bytes: int = 0,
        row_count: int | None = None,
        *,
        is_order_checked: bool = False,
        split_row_count: int = 0,
    ) -> None:
        """Report `task` and the heap, without the `buffer_bytes` that would look like a leak."""
        heap_bytes = self.measure_heap() - buffer_bytes
        cpu_s = self.take_cpu_time()
        done = TaskDone(task.task_id, busy_s, heap_bytes, call_count, row_count, cpu_s)
        offsets = range(len(self.config.stages))
        done.success_ages_s = tuple(map(self.history.get_success_age, offsets))
        done.is_order_checked, done.split_row_count = is_order_checked, split_row_count
        self.send_message(done)

    def take_cpu_time(self) -> float:
        """Return the CPU time of this process and its finished children since the last call."""
        children = resource.getrusage(resource.RUSAGE_CHILDREN)
        previous_s = self._cpu_s
        self._cpu_s = time.process_time() + children.ru_utime + children.ru_stime
        return self._cpu_s - previous_s

    def retain_abandoned(self, tasks: Iterable[RunTask] = ()) -> None:
        """Forget the abandoned attempts that neither `tasks` nor an unread task has rows of."""
        if self.abandoned_ids:
            unread_tasks = [message for message in self._inbox if isinstance(message, RunTask)]
            self.abandoned_ids.intersection_update(
                segment.attempt_id for task in (*tasks, *unread_tasks) for segment in task.segments
            )

    def fail_attempt(
        self,
        attempt_id: int,
        error: BaseException,
        row_key: int = 0,
        kind: FailureKind = "error",
        *,
        is_repeated: bool = False,
        row_index: int | None = None,
        table_mask: int = ALL_TABLES,
    ) -> None:
        """Report that an attempt has failed. Raise `error` if no input can have caused it.

        `is_repeated` says that the call at `row_key` was repeated in place.
        """
        if is_job_fault(error):
            raise error
        exact_row_key = None if row_key == UNKNOWN_ROW else row_key
        if is_repeated:
            row_key = self.retry_budget.select_row_key(error, row_key)
        offset = self.get_stage_offset()
        stage = self.config.stages[offset]
        kind = "invalid" if is_input_fault(error) else kind
        if kind == "timeout":
            may_be_outage = self.network.uses_network
        else:  # The writer reports only values that it cannot store.
            is_unknown = kind == "error" and stage.kind != "write"
            may_be_outage = is_unknown and self.network.may_be_outage(error)
        traceback = format_traceback(error, self.input_id)
        failure = Failure(
            kind=kind,
            stage=stage.name,
            error_type=type(error).__name__,
            message=sanitize_text(format_message(error))[:_MAX_MESSAGE_CHARACTERS],
            traceback=truncate_middle(sanitize_text(traceback), _MAX_TRACEBACK_CHARACTERS),
            may_be_outage=may_be_outage,
            is_storage_error=kind != "invalid" and isinstance(error, StorageError),
            is_executor_healthy=self.history.record_failure(offset, error, attempt_id),
            success_age_s=self.history.get_success_age(offset),
            row_key=None if row_key == UNKNOWN_ROW else row_key,
            exact_row_key=exact_row_key,
            row_index=row_index,
            table_mask=table_mask,
        )
        self.abandoned_ids.add(attempt_id)
        if self._outbox and isinstance(message := self._outbox[-1], AttemptsFailed):
            message.failures.setdefault(attempt_id, failure)
        else:
            self.send_message(AttemptsFailed({attempt_id: failure}))
        self._failure_count += 1
        is_due = time.monotonic() > self._flush_s + _FAILURE_INTERVAL_S
        if is_due or self._failure_count <= _IMMEDIATE_FAILURE_COUNT:
            self.flush_messages()

    def measure_heap(self) -> int:
        """Return this process's writable private memory."""
        return int(os.pread(self._statm_fd, 128, 0).split()[5]) * mmap.PAGESIZE

    def get_stage_offset(self) -> int:
        activity = self.status.read_status().activity
        return activity if activity < len(self.config.stages) else 0

    def _read_channel(self, timeout_s: float | None) -> bool:
        try:
            message = self.channel.receive(timeout_s)
        except (EOFError, ConnectionError):
            os._exit(0)  # An exception could be caught by the user's code, or blamed on an input.
        if isinstance(message, TrimHeap):
            for free_memory in self.trim_listeners:
                free_memory()
            return self._read_channel(timeout_s)
        if isinstance(message, ShareTask):
            self.shared_task_id = message.task_id
            return self._read_channel(timeout_s)
        if isinstance(message, MarkUnits):
            self.marked_task_id = message.task_id
            return self._read_channel(timeout_s)
        if isinstance(message, GrantBlock):
            self._grant = message
        elif message is not None:
            self._inbox.append(message)
            if isinstance(message, DiscardAttempts):
                self.abandoned_ids.update(message.attempt_ids)
        return message is not None
