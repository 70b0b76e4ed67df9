"""Repeating the failed calls of a filter or flat_map in a child. See journal/stage-state.md.

A failed call may have recorded its row, so the process in which it ran cannot compute that row.
"""

import contextlib
import os
import signal
import sys
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from multiprocessing.connection import Pipe, wait
from typing import Any, NoReturn

from headrace.batch.class_state import load_values
from headrace.batch.columns import Row
from headrace.batch.pickler import pickle_value
from headrace.errors import StageContractError
from headrace.executor.failures import retry_child
from headrace.executor.failures.retry_child import CallFailure, Reply
from headrace.executor.process.context import ExecutorContext
from headrace.executor.stages import Rows
from headrace.memory.procfs import read_working_directory
from headrace.protocol.messages.executor import MIN_CONSTRUCTION_TIMEOUT_S
from headrace.protocol.status_cell import BACKOFF
from headrace.units import KIB

_CHILD_CODE = f"from {retry_child.__name__} import serve_parent; serve_parent()"
# Random errors give a failed first call and a successful second one in at most 1 of 4 processes.
_CHECKED_PROCESS_COUNT = 8
# Every failed call is exposed to that chance, so a verdict about any row needs more processes.
_REPEATED_PROCESS_COUNT = 14


class StaleExecutorError(BaseException):
    """The current segment must run in a new process. `except Exception` does not catch it."""


class _Child:
    """What the process prints is forwarded to this one's stderr while a message is awaited."""

    def __init__(self, environment: dict[str, str]) -> None:
        self.connection, remote_connection = Pipe()
        self._output_fd, remote_output_fd = os.pipe()
        fds = (remote_connection.fileno(), remote_output_fd, remote_output_fd)
        try:
            self._pid = os.posix_spawn(
                sys.executable,
                [sys.executable, "-P", "-u", "-c", _CHILD_CODE],
                environment,
                file_actions=[(os.POSIX_SPAWN_DUP2, fd, index) for index, fd in enumerate(fds)],
            )
        finally:
            remote_connection.close()
            os.close(remote_output_fd)
        # Whether a call has been started and its last reply has not been read.
        self.is_busy = False
        self._call_id = 0
        # The failure of its first call that has raised.
        self.failure: CallFailure | None = None

    def receive_message(self, timeout_s: float | None = None) -> bytes:
        """Raise `EOFError` or `OSError` if the process ends, or is silent for `timeout_s`."""
        sources: list[Any] = [self.connection, self._output_fd]
        while ready := wait(sources, timeout_s):
            if self._output_fd not in ready:
                return self.connection.recv_bytes()
            if output := os.read(self._output_fd, 64 * KIB):
                sys.stderr.write(output.decode(errors="replace"))
            else:
                sources.remove(self._output_fd)
        raise TimeoutError

    def call_stage(self, data: bytes) -> Iterator[Row]:
        """Yield the output for a pickled row. A crash of the child becomes one of this process."""
        self.is_busy = True
        call_id = self._call_id = self._call_id + 1
        with contextlib.suppress(ConnectionError):
            self.connection.send_bytes(data)
        while isinstance(reply := self._receive_reply(call_id), dict):
            yield reply
        self.is_busy = False
        if reply is not None:
            self.failure = self.failure or reply
            raise reply.build_error()

    def stop(self) -> None:
        with contextlib.suppress(ProcessLookupError, ChildProcessError):
            os.kill(self._pid, signal.SIGKILL)
            os.waitpid(self._pid, 0)
        self.connection.close()
        os.close(self._output_fd)

    def _receive_reply(self, call_id: int) -> Row | CallFailure | None:
        try:
            data = self.receive_message()
        except (EOFError, OSError):
            _exit_with_code(os.waitstatus_to_exitcode(os.waitpid(self._pid, 0)[1]))
        reply: Reply = load_values(data)
        if reply.call_id != call_id:
            raise StaleExecutorError
        return reply.value


class RetryProcess:
    """One child serves all failed rows of a stage, until one of its own calls has raised.

    From then on it can only confirm an error, or keep a filter's row, which loses nothing. A new
    child computes any other result. Create this object before any constructor changes the process.
    """

    def __init__(self, context: ExecutorContext, stage_offset: int) -> None:
        self._context = context
        self._stage_offset = stage_offset
        self._stage = context.config.stages[stage_offset]
        self._environment = dict(os.environ)
        self._start_message = (read_working_directory(), list(sys.path), self._stage)
        self._child: _Child | None = None
        self._has_failed_to_start = False
        # The latest error that was the first one of a child, and the keys of all such errors.
        self._failure: CallFailure | None = None
        self._error_keys: set[Hashable] = set()
        # The heap that the constructors of the other fused stages have taken.
        self.other_stage_bytes = 0
        # Whether the stage's rows must pass through `run_with_check`.
        self.needs_check = False
        context.trim_listeners.append(self._stop_idle_child)

    def prepare_call(self, row: Row) -> bool:
        """Return whether a child can repeat the call for `row`."""
        return bool(_pickle_row(row)) and self._start_child() is not None

    def repeat_call(self, row: Row) -> Any:
        """Return what the stage's function returns. `prepare_call` must have succeeded."""
        rows = self._compute_rows(pickle_value(row))
        if self._stage.kind == "flat_map":
            return rows
        if kept_rows := list(rows):
            row.clear()  # A filter may modify its row.
            row.update(kept_rows[0])
        return bool(kept_rows)

    def run_with_check(self, run_stage: Callable[[Rows], Rows], rows: Rows) -> Rows:
        """Yield the stage's output, and check its first row that has any in new processes.

        Call this if the first call of this process has failed. If that of every process does, as
        in a stage that then switches to a fallback, valid inputs would get error entries.
        """
        for row in rows:
            data, has_output = _pickle_row(row), False
            for output_row in run_stage(iter([row])):
                has_output = True
                yield output_row
            if has_output:
                self.needs_check = False
                if data:
                    self._check_first_calls(data)
                yield from run_stage(rows)

    def _check_first_calls(self, data: bytes) -> None:
        for _ in range(_CHECKED_PROCESS_COUNT):
            self._stop_child()
            if (child := self._start_child()) is None:
                return
            self._count_rows(child, data)
            if child.failure is None or not self._count_rows(child, data):
                self._stop_child()
                return
        assert child and child.failure
        raise StageContractError(
            f"stage {self._stage.name!r} raised {child.failure.error_type} "
            f"({child.failure.message}) at its first call in {_CHECKED_PROCESS_COUNT} new "
            "processes, and succeeded at the second. A failed call of a filter or flat_map is "
            "repeated in a new process, so handle this error within the call or the constructor."
        )

    def _compute_rows(self, data: bytes) -> Iterator[Row]:
        """A row for which only the second call of each child has output can never be computed."""
        has_worked = self._context.history.get_success_age(self._stage_offset) is not None
        child = None
        try:
            for _ in range(_REPEATED_PROCESS_COUNT):
                is_second_call_valid = has_output = False
                if self._child and self._child.failure:
                    rows = self._confirm_failure(self._child, data)
                    if rows and self._stage.kind == "filter":
                        yield from rows
                        return
                    is_second_call_valid = bool(rows)
                    self._stop_child()
                if (child := self._start_child()) is None:
                    assert self._failure  # Otherwise the child of `prepare_call` is still running.
                    raise self._failure.build_error()
                try:
                    for row in child.call_stage(data):
                        has_output = True
                        yield row
                    return
                except Exception:
                    if has_output or not (has_worked and is_second_call_valid and child.failure):
                        raise
                finally:
                    if child.failure:
                        self._failure = child.failure
                        self._error_keys.add(child.failure.error_key)
            assert self._failure
            raise self._failure._replace(is_input_fault=True).build_error()
        finally:
            # The garbage collector can close this generator during a call of another child.
            if child and child is self._child and child.is_busy:
                self._stop_child()

    def _confirm_failure(self, child: _Child, data: bytes) -> deque[Row]:
        """Raise an error that a new child has had too. Otherwise return the last output row."""
        rows: deque[Row] = deque(maxlen=1)
        try:
            for row in child.call_stage(data):
                rows.append(row)
                self._context.status.begin_step(self._stage_offset)
        except Exception as error:
            if getattr(error, "error_key", None) in self._error_keys:
                raise
            rows.clear()
        return rows

    def _count_rows(self, child: _Child, data: bytes) -> int:
        """Return the number of output rows, or 0 if the call raises."""
        row_count = 0
        with contextlib.suppress(Exception):
            for _ in child.call_stage(data):
                self._context.status.begin_step(self._stage_offset)
                row_count += 1
            return row_count
        return 0

    def _start_child(self) -> _Child | None:
        """Return the child, or None if none fits in memory or its constructor has failed."""
        if self._child and self._child.is_busy:  # It has unread output of an abandoned call.
            self._stop_child()
        context = self._context
        need_bytes = 2 * context.measure_heap() - self.other_stage_bytes
        if self._child or self._has_failed_to_start or need_bytes > context.max_heap_bytes:
            return self._child
        context.status.begin_step(BACKOFF + self._stage_offset)  # `timeout_s` does not apply.
        try:
            with context.network.ignore_children():
                self._child = _Child(self._environment)
            self._child.connection.send_bytes(pickle_value(self._start_message))
            self._child.receive_message(max(self._stage.timeout_s, MIN_CONSTRUCTION_TIMEOUT_S))
        except (EOFError, OSError):
            self._has_failed_to_start = True
            self._stop_child()
            print(
                f"stage {self._stage.name!r} could not be constructed in a second process, so a "
                "failed call restarts its input",
                file=sys.stderr,
            )
        context.status.begin_step(self._stage_offset)
        return self._child

    def _stop_idle_child(self) -> None:
        if self._child and not self._child.is_busy:
            self._stop_child()

    def _stop_child(self) -> None:
        if self._child:
            self._child.stop()
            self._child = None


def _pickle_row(row: Row) -> bytes | None:
    try:
        return pickle_value(row)
    except Exception:  # A value that cannot be pickled can reach a fused stage.
        return None


def _exit_with_code(exit_code: int) -> NoReturn:
    """End this process with `exit_code`, or with the signal that a negative one stands for."""
    if exit_code < 0:
        with contextlib.suppress(OSError, ValueError):  # SIGKILL has no handler.
            signal.signal(-exit_code, signal.SIG_DFL)
        signal.raise_signal(-exit_code)
    os._exit(exit_code)
