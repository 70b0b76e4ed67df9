"""The I/O around one executor process: its channel, its gate and its status cell."""

import asyncio
import logging
import os
import time
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from headrace.executor.process.launcher import ExecutorProcess, ForkServer, LaunchError
from headrace.executor.process.threads import THREAD_COUNT_VARIABLES
from headrace.memory.gate import Notification
from headrace.memory.tree import AllocationRequest
from headrace.protocol.messages.executor import (
    Configure,
    ExecutorMessage,
    ObservationMessage,
    Ready,
    RunTask,
    SupervisorMessage,
    TaskDone,
)
from headrace.protocol.messages.job import TableTarget
from headrace.protocol.status_cell import StatusCell
from headrace.protocol.transport.endpoints import Connection, adopt_socket
from headrace.worker.commands import StartExecutor
from headrace.worker.events import (
    AllocationRequested,
    Event,
    ExecutorMessageReceived,
    ExecutorSample,
)
from headrace.worker.observation.executor_observer import ExecutorObserver
from headrace.worker.observation.input_names import RunningInput
from headrace.worker.observation.reused_file_monitor import ReusedFileMonitor
from headrace.worker.runtime.observation_host import ObservationHost

logger = logging.getLogger(__name__)

# The user's choice takes precedence over the plan.
_HAS_FIXED_THREADS = "OMP_NUM_THREADS" in os.environ


def build_environment(command: StartExecutor) -> dict[str, str]:
    """Return the variables that confine an executor to its cores and devices."""
    thread_count = os.environ.get("OMP_NUM_THREADS") or str(command.thread_count)
    # Idle threads would otherwise spin on the cores of other executors.
    defaults = dict.fromkeys(THREAD_COUNT_VARIABLES, thread_count) | {"OMP_WAIT_POLICY": "PASSIVE"}
    environment = {name: os.environ.get(name, value) for name, value in defaults.items()}
    if indexes := command.slots.get("gpu"):
        devices = os.environ.get("CUDA_VISIBLE_DEVICES")
        names = map(str, indexes) if devices is None else devices.split(",")[indexes.start :]
        environment["CUDA_VISIBLE_DEVICES"] = ",".join(list(names)[: len(indexes)])
    return environment


class ExecutorHost:
    def __init__(
        self,
        executor_id: int,
        config: Configure,
        status: StatusCell,
        post_event: Callable[[Event], None],
        observer: ExecutorObserver,
        list_inputs: Callable[[int], list[RunningInput]],
    ) -> None:
        self._observer = observer
        self._list_inputs = list_inputs
        self._observation: ObservationHost | None = None
        self._executor_id = executor_id
        self._post_event = post_event
        self._connection: Connection | None = None
        self._config = config
        self._is_killed = False
        self._ready_mapped_bytes = 0
        self.status = status
        # None before the fork and after the exit.
        self.process: ExecutorProcess | None = None

    async def run_process(self, fork_server: ForkServer, environment: dict[str, str]) -> int:
        """Start the executor, and return its exit code once its memory is released."""
        self.status.clear()
        self.status.set_supervisor_time(time.monotonic())
        try:
            observes_files = self._observer.observes_files
            process = await fork_server.start_process(environment, observes_files=observes_files)
        except (LaunchError, OSError) as error:
            logger.warning("cannot start an executor: %s", error)
            return 1
        loop = asyncio.get_running_loop()
        self.process = process
        self._observation = observation = ObservationHost(
            self._observer,
            ReusedFileMonitor(self._config, self.status),
            process.pid,
            self.status,
            self._list_inputs,
            self._deliver_message,
        )
        self._connection = await adopt_socket(
            process.channel, ExecutorMessage | ObservationMessage, self
        )
        try:
            if process.gate_fd is not None:
                loop.add_reader(process.gate_fd, self._handle_gate_event, process, observation)
            self._connection.send(self._config)
            if self._is_killed:
                process.kill()
            return await process.wait()
        finally:
            self.process = None
            if process.gate_fd is not None:
                loop.remove_reader(process.gate_fd)
            self._connection.close()
            observation.close()
            # The reference cycles would last until a full collection.
            self._connection = self._observation = None
            process.close()

    def send_message(self, message: SupervisorMessage) -> None:
        if type(message) is RunTask:
            self._observer.record_task(message.segments)
            if _HAS_FIXED_THREADS:
                message = replace(message, thread_count=0)
        if self._connection is not None:
            self._connection.send(message)

    def configure_writer(self, tables: list[TableTarget]) -> None:
        if self._config.stages[0].kind == "write":
            self._config = replace(self._config, tables=tables)
            self.send_message(self._config)

    def find_stage_offset(self, stage_name: str) -> int | None:
        return next((i for i, s in enumerate(self._config.stages) if s.name == stage_name), None)

    def kill_process(self) -> None:
        self._is_killed = True
        if self.process is not None:
            self.process.kill()

    def take_sample(self) -> ExecutorSample | None:
        self.status.set_supervisor_time(time.monotonic())
        if (process := self.process) is None:
            return None
        status, heap_bytes = self.status.read_status(), process.measure_heap()
        return ExecutorSample(
            status,
            heap_bytes,
            process.sample_activity(),
            mapped_bytes=max(0, process.get_mapped_bytes() - self._ready_mapped_bytes),
            is_heap_stale=process.poll_if_stale(),
            cpu_s=process.cpu_s,
            sparse_bytes=process.estimate_sparse(),
            is_overrunning=process.is_overrunning,
            external_bytes=process.get_external_bytes(),
            awaits_agreement=self._observer.is_waiting,
            returned_offsets=self.status.take_returns(len(self._config.stages)),
        )

    def sample_growth(self, process: ExecutorProcess) -> None:
        """Request what `process` has taken without the gate, and stop it if that must wait."""
        if request := process.sample_growth():
            self._post_request(process, request)
            process.suspend()

    def handle_message(
        self, connection: Connection, message: ExecutorMessage | ObservationMessage
    ) -> None:
        if self._observation is not None:
            self._observation.handle_message(message)

    def _deliver_message(self, message: ExecutorMessage) -> None:
        if type(message) is Ready and self.process is not None:
            self.process.measure_heap()
            self._ready_mapped_bytes = self.process.get_mapped_bytes()
        if isinstance(message, Ready | TaskDone) and self.process is not None:
            message.heap_bytes = self.process.convert_heap(message.heap_bytes)
        self._post_event(ExecutorMessageReceived(self._executor_id, message))

    def handle_close(self, connection: Connection) -> None:
        # Normally the process is exiting, and its exit code is already set.
        self.kill_process()

    def _handle_gate_event(self, process: ExecutorProcess, observation: ObservationHost) -> None:
        if notification := process.receive_notification():
            inspect_call = partial(self._inspect_call, process, notification)
            if not observation.suspend_open(notification, inspect_call):
                inspect_call()

    def _inspect_call(self, process: ExecutorProcess, notification: Notification) -> None:
        if request := process.inspect_notification(notification):
            self._post_request(process, request)

    def _post_request(self, process: ExecutorProcess, request: AllocationRequest) -> None:
        self._post_event(
            AllocationRequested(
                self._executor_id,
                request.request_id,
                request.size_bytes,
                process.measure_heap(),
                request.kind,
                request.library_bytes,
            )
        )
