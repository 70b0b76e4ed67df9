"""The I/O around the state machine of one run: it supplies events and executes commands."""

import asyncio
import contextlib
import secrets
import shutil
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, assert_never

from headrace.executor.process.launcher import ExecutorProcess, ForkServer
from headrace.memory.shared import SharedMemory
from headrace.protocol.messages.control import CANARY_ROLES, Register, StartRun, WorkerMessage
from headrace.protocol.messages.executor import Configure
from headrace.protocol.messages.job import WorkerSpec
from headrace.protocol.messages.profile import ReportProfile, StartProfile
from headrace.protocol.stage_tree import StageTree, iterate_tables
from headrace.protocol.status_cell import IDLE, StatusCell
from headrace.protocol.transport.security import Security
from headrace.worker import commands, events
from headrace.worker.observation.executor_observer import ExecutorObserver
from headrace.worker.observation.input_names import RunningInput
from headrace.worker.observation.run_observer import RunObserver
from headrace.worker.profiling.profiler import ProfileTarget, StageProfiler
from headrace.worker.runtime.executor_host import ExecutorHost, build_environment
from headrace.worker.runtime.link_host import LinkHost
from headrace.worker.state import WorkerState

# Freeing memory passes no gate, so heaps are polled this often while a request waits.
_HEAP_POLL_INTERVAL_S = 0.01
# Growth that passes no gate is sampled this often. A sample takes about 50 µs, so many trees are
# sampled less often, in a tenth of a core.
_GROWTH_INTERVAL_S = 0.002
_INTERVAL_PER_TREE_S = 0.0005
# These carry no measurement that could become stale, so they wait for the end of a loop iteration.
_DEFERRABLE_EVENTS = (
    events.ExecutorMessageReceived,
    events.PeerMessageReceived,
    events.SidecarsRead,
    events.TransferFinished,
)


@dataclass(frozen=True)
class WorkerResources:
    """What a worker keeps from one run to the next."""

    spec: WorkerSpec
    security: Security
    memory: SharedMemory
    fork_server: ForkServer
    scratch_limit_bytes: int
    send_to_coordinator: Callable[[WorkerMessage], None]


class RunHost:
    def __init__(
        self,
        resources: WorkerResources,
        run: StartRun,
        directory: Path,
        exempt_paths: list[str],
        job_paths: list[str],
    ) -> None:
        self.run = run
        self.directory = directory
        self.state = WorkerState(
            resources.spec, run, first_id=1 + secrets.randbits(62), now_s=time.monotonic()
        )
        self.links = LinkHost(self.state, resources.memory, resources.security, self.post_event)
        self._resources = resources
        self._loop = asyncio.get_running_loop()
        self._executors: dict[int, ExecutorHost] = {}
        self._pending_events: list[events.Event] = []
        self._executor_tasks: set[asyncio.Task[None]] = set()
        self._cancellable_tasks: set[asyncio.Task[None]] = set()
        self._exempt_paths = exempt_paths
        start_task = partial(self._spawn_task, tasks=self._cancellable_tasks)
        self.observer = RunObserver(
            run,
            resources.send_to_coordinator,
            lambda index: self.post_event(events.ConstructionRequested(index)),
            start_task,
            lambda *fields: self.post_event(events.SidecarsRead(*fields)),
            is_gated=resources.fork_server.is_gated,
            job_paths=job_paths,
        )
        self._profiler = StageProfiler(
            resources.spec.worker_id,
            resources.fork_server,
            directory,
            self._list_profile_targets,
            self._reserve_profiler_memory,
        )
        self._profile_tasks: set[asyncio.Task[None]] = set()
        self._profiler_bytes = 0
        self._is_stopped = self._has_granted_mapping = False
        self._is_heap_poll_scheduled = self._is_sampling_scheduled = False
        self._cpu_s = time.thread_time()
        self._tick_timer: asyncio.TimerHandle | None = None
        self._tick_interval_s = 0.0
        self._handle_tick_timer()

    def post_event(self, event: events.Event) -> None:
        self._pending_events.append(event)
        if not isinstance(event, _DEFERRABLE_EVENTS):
            self._process_events()
        elif len(self._pending_events) == 1:
            self._loop.call_soon(self._process_events)

    def confirm_run(self, run: StartRun) -> None:
        """Turn the provisional run into `run`."""
        self.run = self.observer.run = run
        self.observer.repeat_reports()
        for executor in self._executors.values():
            executor.configure_writer(run.tables)
        self.post_event(run)

    def start_profile(self, request: StartProfile) -> None:
        async def report_profile() -> None:
            result = await self._profiler.record_profile(request)
            self._resources.send_to_coordinator(ReportProfile(request.request_id, result))

        self._spawn_task(report_profile(), self._profile_tasks)

    async def stop(self) -> None:
        """Discard all work, and return when nothing uses the arena any more."""
        self._is_stopped = True
        if self._tick_timer:
            self._tick_timer.cancel()
        self.links.close_all_links()
        for task in self._cancellable_tasks:
            task.cancel()
        for executor in self._executors.values():
            executor.kill_process()
        for task in self._profile_tasks:
            self._loop.call_soon(task.cancel)  # It must have started, or it would send no report.
        await asyncio.gather(*self._executor_tasks, *self._profile_tasks)
        self.observer.files.close()
        self._resources.memory.release_arena()

    def _process_events(self) -> None:
        batch, self._pending_events = self._pending_events, []
        if not batch or self._is_stopped:
            return
        ledger, measured = self.state.ledger, self._measure_memory({})
        if measured != events.MemoryMeasured(
            ledger.overhead_bytes, ledger.unpolled_bytes, {}, ledger.headroom_bytes
        ):
            batch.insert(0, measured)
        for command in self.state.handle_events(batch, time.monotonic()):
            self._execute_command(command)
        if self.state.tick_interval_s < self._tick_interval_s:
            self._schedule_tick()
        if self.state.is_waiting_for_memory and not self._is_heap_poll_scheduled:
            self._is_heap_poll_scheduled = True
            self._loop.call_later(_HEAP_POLL_INTERVAL_S, self._poll_heaps)
        if self._has_granted_mapping:
            self._has_granted_mapping = False
            self._post_reserved_mappings()

    def _execute_command(self, command: commands.Command) -> None:
        match command:
            case commands.SendToExecutor():
                self._executors[command.executor_id].send_message(command.message)
            case commands.SendToPeer():
                self.links.send_message(command.link_id, command.message)
            case commands.SendTransfer():
                self.links.send_transfer(command)
            case commands.GrantAllocation():
                if process := self._executors[command.executor_id].process:
                    self._has_granted_mapping |= process.is_mapping_request(command.request_id)
                    process.grant_request(command.request_id)
                    self._schedule_sampling(process)
            case commands.OvercommitExecutor():
                if process := self._executors[command.executor_id].process:
                    process.overcommit()
                    self._schedule_sampling(process)
            case commands.LowerPriority():
                if process := self._executors[command.executor_id].process:
                    process.lower_priority()
            case commands.WriteArena():
                self._resources.memory.get_view(command.offset, len(command.data))[:] = command.data
            case commands.ReleasePages():
                self._resources.memory.release_pages(command.offset, command.size_bytes)
            case commands.SendToCoordinator():
                self._resources.send_to_coordinator(command.message)
                if isinstance(command.message, Register):
                    self.observer.repeat_reports()
            case commands.StartExecutor():
                self._start_executor(command)
            case commands.KillExecutor():
                self._executors[command.executor_id].kill_process()
            case commands.DialPeer():
                self._spawn_task(self.links.dial_peer(command.peer), self._cancellable_tasks)
            case commands.CloseLink():
                self.links.close_link(command.link_id)
            case _:
                assert_never(command)

    def _start_executor(self, command: commands.StartExecutor) -> None:
        resources, executor_id = self._resources, command.executor_id
        status_offset = resources.memory.free_status_offsets.pop()
        status = StatusCell(resources.memory.view, status_offset)
        first_index = [stage.name for stage in self.run.stages].index(command.stages[0].name)
        observer = ExecutorObserver(
            self.observer,
            command.stages,
            first_index,
            self._exempt_paths,
            str(self.directory / "modules"),
        )
        table_mask = StageTree(self.run.stages).get_table_mask(first_index)
        config = Configure(
            stages=command.stages,
            status_offset=status_offset,
            module_directory=str(self.directory / "modules"),
            scratch_directory=str(self.directory / str(executor_id)),
            scratch_limit_bytes=resources.scratch_limit_bytes,
            budget_bytes=resources.spec.memory_bytes,
            job_id=self.run.job_id,
            tables=[self.run.tables[index] for index in iterate_tables(table_mask)],
            is_background=command.is_background,
            reports_imports=command.stages[0].kind not in ("fetch", "write"),
            reports_opens=observer.observes_files and not self.observer.is_gated,
            reports_construction_opens=observer.observes_files,
        )
        list_inputs = partial(self._list_inputs, executor_id)
        executor = ExecutorHost(executor_id, config, status, self.post_event, observer, list_inputs)
        self._executors[executor_id] = executor

        async def run_executor() -> None:
            environment = build_environment(command)
            exit_code = await executor.run_process(resources.fork_server, environment)
            observer.close()
            self.post_event(events.ExecutorExited(executor_id, exit_code, status.read_status()))
            del self._executors[executor_id]
            resources.memory.free_status_offsets.append(status_offset)
            await asyncio.to_thread(shutil.rmtree, config.scratch_directory, ignore_errors=True)

        self._spawn_task(run_executor(), self._executor_tasks)

    def _list_inputs(self, executor_id: int, attempt_id: int) -> list[RunningInput]:
        inputs = []
        for input_id, attempt in self.state.list_running_attempts(executor_id, attempt_id):
            record = attempt.record
            uri, row = (record.uri, record.row) if record else ("", attempt.source_row)
            is_canary = attempt.role in CANARY_ROLES
            inputs.append(
                RunningInput(attempt.attempt_id, attempt.position, input_id, uri, row, is_canary)
            )
        return inputs

    def _list_profile_targets(self, stage_name: str) -> list[ProfileTarget]:
        """Return the executors that are in the stage, or else those that are busy, or else all."""
        targets: dict[tuple[bool, bool], list[ProfileTarget]] = defaultdict(list)
        for executor in self._executors.values():
            if executor.process and (offset := executor.find_stage_offset(stage_name)) is not None:
                activity = executor.status.read_status().activity
                rank = activity == offset, activity != IDLE
                targets[rank].append(ProfileTarget(executor.process, offset))
        return targets[max(targets, default=(False, False))]

    def _reserve_profiler_memory(self, size_bytes: int) -> bool:
        """The bytes count as unpolled, which can delay a grant but changes no plan or verdict."""
        if size_bytes > self._profiler_bytes:
            self.post_event(self._measure_memory({}))
            if size_bytes - self._profiler_bytes > self.state.ledger.available_bytes:
                return False
        if size_bytes and self.state.is_waiting_for_memory:
            return False
        if size_bytes != self._profiler_bytes:
            self._profiler_bytes = size_bytes
            self.post_event(self._measure_memory({}))
        return True

    def _post_reserved_mappings(self) -> None:
        """Call it after a batch's last command, which the resulting commands must not precede."""
        for executor_id, host in self._executors.items():
            for request_id in host.process.list_reserved_requests() if host.process else ():
                self._pending_events.append(events.MappingReserved(executor_id, request_id))
        self._process_events()

    def _schedule_tick(self) -> None:
        if self._tick_timer:
            self._tick_timer.cancel()
        self._tick_interval_s = self.state.tick_interval_s
        self._tick_timer = self._loop.call_later(self._tick_interval_s, self._handle_tick_timer)

    def _handle_tick_timer(self) -> None:
        self._post_tick()
        self._schedule_tick()

    def _post_tick(self) -> None:
        samples = {
            executor_id: sample
            for executor_id, executor in self._executors.items()
            if (sample := executor.take_sample())
        }
        overhead_bytes = self._resources.fork_server.measure_overhead()
        previous_cpu_s, self._cpu_s = self._cpu_s, time.thread_time()
        silent_ids = self.links.list_silent_links()
        cpu_s = self._cpu_s - previous_cpu_s
        inherited_bytes = self._resources.fork_server.get_inherited_bytes()
        self.post_event(events.Tick(overhead_bytes, samples, silent_ids, cpu_s, inherited_bytes))
        if self.state.is_waiting_for_memory and any(s.is_heap_stale for s in samples.values()):
            self._resources.fork_server.expedite_poll()
        for executor in self._executors.values():
            if executor.process:
                self._schedule_sampling(executor.process)

    def _schedule_sampling(self, process: ExecutorProcess, tree_count: int = 1) -> None:
        if not self._is_sampling_scheduled and not self._is_stopped and process.needs_sampling:
            self._is_sampling_scheduled = True
            delay_s = max(_GROWTH_INTERVAL_S, tree_count * _INTERVAL_PER_TREE_S)
            self._loop.call_later(delay_s, self._sample_growth)

    def _sample_growth(self) -> None:
        processes = []
        for executor in list(self._executors.values()):
            if executor.process and executor.process.needs_sampling:
                executor.sample_growth(executor.process)
                processes.append(executor.process)
        if any(process.is_overrunning for process in processes):
            self._post_tick()
        self._is_sampling_scheduled = False
        for process in processes:
            self._schedule_sampling(process, len(processes))

    def _poll_heaps(self) -> None:
        self._is_heap_poll_scheduled = False
        heap_bytes = {
            executor_id: executor.process.measure_heap()
            for executor_id, executor in self._executors.items()
            if executor.process
        }
        self.post_event(self._measure_memory(heap_bytes))

    def _measure_memory(self, heap_bytes: dict[int, int]) -> events.MemoryMeasured:
        server = self._resources.fork_server
        return events.MemoryMeasured(
            server.measure_overhead(),
            server.get_unpolled_bytes() + self._profiler_bytes,
            heap_bytes,
            server.get_headroom(),
        )

    def _spawn_task(
        self, coroutine: Coroutine[Any, Any, None], tasks: set[asyncio.Task[None]]
    ) -> None:
        def finish_task(task: asyncio.Task[None]) -> None:
            tasks.discard(task)
            with contextlib.suppress(asyncio.CancelledError):
                task.result()  # An exception reaches the loop's handler, which stops the worker.

        task = self._loop.create_task(coroutine)
        tasks.add(task)
        task.add_done_callback(finish_task)
