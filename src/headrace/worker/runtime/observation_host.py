"""Delays one executor's opens and messages until what it has read is accepted."""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

from headrace.memory.gate import Notification, Syscall
from headrace.memory.opens import PATH_SYSCALLS, OpenCall, is_network_connection, read_open_call
from headrace.protocol.messages.executor import (
    ConstructionOpens,
    EmitBlock,
    EmitLog,
    ExecutorMessage,
    FileOpened,
    ModulesImported,
    ObservationMessage,
    Ready,
    ReplaceExecutor,
)
from headrace.protocol.status_cell import NO_ATTEMPT, StatusCell
from headrace.worker.observation.executor_observer import ExecutorObserver
from headrace.worker.observation.input_names import RunningInput
from headrace.worker.observation.opened_file import OpenedFile
from headrace.worker.observation.reused_file_monitor import ReusedFileMonitor


class ObservationHost:
    """Passes the executor's messages to `deliver_message`, in order.

    Args:
        list_inputs: Returns the inputs that the executor may be running, given the `attempt_id` of
            its status cell.
    """

    def __init__(
        self,
        observer: ExecutorObserver,
        reused_files: ReusedFileMonitor,
        pid: int,
        status: StatusCell,
        list_inputs: Callable[[int], list[RunningInput]],
        deliver_message: Callable[[ExecutorMessage], None],
    ) -> None:
        self._observer = observer
        self._reused_files = reused_files
        self._pid = pid
        self._status = status
        self._list_inputs = list_inputs
        self._deliver_message = deliver_message
        self._tasks: set[asyncio.Task[bool]] = set()
        self._is_closed = False
        # The checks that messages must not overtake, and those messages.
        self._barrier_count = 0
        self._held_messages: deque[ExecutorMessage] = deque()

    def suspend_open(self, notification: Notification, resume_call: Callable[[], None]) -> bool:
        """Return whether `notification` is an open that needs a check. That then resumes it."""
        try:
            if notification.syscall is Syscall.CONNECT and not self._observer.uses_network:
                self._observer.may_have_connected = True
                self._observer.uses_network = is_network_connection(notification)
            if notification.syscall not in PATH_SYSCALLS or not self._observer.observes_files:
                return False
            call = read_open_call(notification)
        except (OSError, OverflowError):  # The caller was killed, or an argument is invalid.
            return False
        if self._observer.is_constructed and (fault := self._reused_files.check_open(call)):
            self._deliver_message(fault)  # It stops the executor, so the open never resumes.
            return True
        status, is_main_thread = self._status.read_status(), notification.thread_id == self._pid
        if file := self._observer.select_file(call, status.activity, is_main_thread=is_main_thread):
            self._start_check(self._check_file(file, status.attempt_id), resume_call)
        return file is not None

    def handle_message(self, message: ExecutorMessage | ObservationMessage) -> None:
        if isinstance(message, FileOpened):
            if file := self._select_file(message):
                self._add_barrier(self._check_file(file, message.attempt_id))
        elif isinstance(message, ConstructionOpens):
            self._observer.set_python_files(filter(None, map(self._select_file, message.opens)))
            for item in message.passed_opens:
                self._select_file(item, is_passed=True)
        elif isinstance(message, ModulesImported):
            self._add_barrier(self._observer.check_modules(message))
        elif type(message) is Ready:
            self._held_messages.append(message)
            self._add_barrier(self._check_construction(set(self._tasks)))
        elif self._barrier_count and type(message) is not EmitLog:
            self._held_messages.append(message)
        else:
            self._forward_message(message)

    def close(self) -> None:
        self._is_closed = True
        for task in self._tasks:
            task.cancel()

    def _forward_message(self, message: ExecutorMessage) -> None:
        if type(message) is EmitBlock and self._observer.needs_output_check:
            self._read_network_use()
            list_inputs = partial(self._list_inputs, NO_ATTEMPT)
            self._barrier_count += 1
            check = self._observer.check_output(self._pid, message.segments, list_inputs)
            self._start_check(check, partial(self._release_output, message))
        else:
            self._deliver_message(message)

    def _release_output(self, message: EmitBlock) -> None:
        self._deliver_message(message)
        self._remove_barrier()

    def _read_network_use(self) -> None:
        """The executor counts each subprocess, whose connections only the gate can see."""
        if self._observer.may_have_connected:
            self._observer.uses_network |= self._status.read_status().uses_network

    def _select_file(self, message: FileOpened, *, is_passed: bool = False) -> OpenedFile | None:
        call = OpenCall(message.directory, message.name, message.flags)
        return self._observer.select_file(
            call, message.activity, is_main_thread=True, is_passed=is_passed
        )

    def _check_file(self, file: OpenedFile, attempt_id: int) -> Coroutine[Any, Any, bool]:
        self._read_network_use()
        inputs = self._list_inputs(attempt_id) if self._observer.is_constructed else []
        return self._observer.check_file(file, inputs)

    async def _check_construction(self, earlier_checks: set[asyncio.Task[bool]]) -> bool:
        if earlier_checks:
            await asyncio.wait(earlier_checks)
        self._read_network_use()
        return await self._observer.check_construction()

    def _add_barrier(self, check: Coroutine[Any, Any, bool]) -> None:
        self._barrier_count += 1
        self._start_check(check, self._remove_barrier)

    def _remove_barrier(self) -> None:
        self._barrier_count -= 1
        while self._held_messages and not self._barrier_count:
            self._forward_message(self._held_messages.popleft())

    def _start_check(self, check: Coroutine[Any, Any, bool], proceed: Callable[[], None]) -> None:
        def finish_check(task: asyncio.Task[bool]) -> None:
            self._tasks.discard(task)
            if task.cancelled() or self._is_closed:
                return
            # An exception reaches the loop's handler, which stops the worker.
            if task.result():
                proceed()
            else:
                self._deliver_message(ReplaceExecutor())

        task = asyncio.create_task(check)
        self._tasks.add(task)
        task.add_done_callback(finish_check)
