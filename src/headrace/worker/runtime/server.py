"""A worker process: it stays connected to the coordinator and hosts one run at a time."""

import asyncio
import contextlib
import gc
import io
import ipaddress
import logging
import math
import os
import secrets
import shutil
import signal
import socket
import zipfile
from pathlib import Path
from typing import Any

import uvloop
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.errors import ConfigurationError
from headrace.executor.process.launcher import ForkServer
from headrace.libc import set_malloc_thresholds
from headrace.memory.shared import SharedMemory
from headrace.protocol.messages import control
from headrace.protocol.messages.code import FactoryChunk, FetchModules, GetModules
from headrace.protocol.messages.job import REQUIRED_LOCATIONS_NAME, WorkerSpec
from headrace.protocol.messages.peer import PeerMessage
from headrace.protocol.messages.profile import ReportProfile, StartProfile
from headrace.protocol.messages.requests import AwaitUpgrade, LeaseNotice, Term
from headrace.protocol.release import get_release, has_other_release_installed
from headrace.protocol.transport.address import format_address, parse_address, split_addresses
from headrace.protocol.transport.endpoints import Connection, listen
from headrace.protocol.transport.failover import connect_to_any, leave_when_superseded
from headrace.protocol.transport.module_relay import ModuleCache
from headrace.protocol.transport.start_encoder import FactorySpool
from headrace.protocol.version import get_protocol_version
from headrace.storage.uri import redact_text
from headrace.units import MIB
from headrace.worker import events
from headrace.worker.environments.manager import EnvironmentManager, InstallationError
from headrace.worker.environments.required_modules import (
    find_required_modules,
    omit_required_modules,
)
from headrace.worker.observation.exemptions import list_exempt_paths
from headrace.worker.observation.survey import answer_survey
from headrace.worker.runtime.idle_clock import IdleClock
from headrace.worker.runtime.link_host import LinkHost
from headrace.worker.runtime.options import WorkerOptions
from headrace.worker.runtime.run_host import RunHost, WorkerResources
from headrace.worker.runtime.scratch import (
    compute_default_limit,
    create_scratch_directory,
    restore_scratch_directory,
)

logger = logging.getLogger(__name__)

_IDLE_REPORT_INTERVAL_S = 1.0
# The end of the drain timeout, in which the executors stop and the scratch files are deleted.
_EXIT_S = 1.0
# A process that is frozen, traced or in uninterruptible sleep delays the exit by this long at most.
_KILL_TIMEOUT_S = 5.0
# After the grace period of a move to another job, finished inputs get this long to be committed.
_MOVE_COMMIT_TIMEOUT_S = 4.0

_Message = control.CoordinatorMessage | Term | LeaseNotice | FactoryChunk | FetchModules


def run_worker(options: WorkerOptions) -> None:
    """Run a worker until SIGINT, or until it has drained after SIGTERM or its idle timeout."""
    # glibc would otherwise raise its thresholds, and keep the memory of large manifest rows.
    set_malloc_thresholds(2 * MIB)
    with create_scratch_directory(options.scratch_directory) as scratch_directory:
        uvloop.run(_WorkerServer(options, scratch_directory).serve())
        # A signal to the process group of a split worker arrives a second time, from the parent.
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, signal.SIG_IGN)


class _PeerAcceptor:
    """Hands each incoming link to the run that is current at its first message."""

    def __init__(self, modules: ModuleCache) -> None:
        self._modules = modules
        self.links: LinkHost | None = None

    def handle_message(self, connection: Connection, message: PeerMessage | GetModules) -> None:
        if connection.has_other_protocol:
            connection.close()
        elif isinstance(message, GetModules):
            self._modules.serve_request(connection, message)
        elif self.links is None:
            connection.close()
        else:
            self.links.add_link(connection, dialed_worker_id=None)
            self.links.handle_message(connection, message)

    def handle_close(self, _: Connection) -> None:
        pass


class _WorkerServer:
    def __init__(self, options: WorkerOptions, scratch_directory: Path) -> None:
        self._options = options
        self._release = get_release()
        self._scratch_directory = scratch_directory
        self._modules = ModuleCache(options.security)
        self._acceptor = _PeerAcceptor(self._modules)
        self._factories = FactorySpool(scratch_directory / "factories", restore_scratch_directory)
        self._connection: Connection | None = None
        self._is_registered = False
        self._addresses = split_addresses(options.coordinator_address)
        self._coordinator_address = self._addresses[0]
        self._term = Term()
        self._probes: list[asyncio.Task[None]] = []
        self._surveys: list[asyncio.Task[None]] = []
        # A connection marks its own end.
        self._inbox: asyncio.Queue[control.CoordinatorMessage | FetchModules | Connection] = (
            asyncio.Queue()
        )
        # Runs from `LeaveRun` until the run is stopped.
        self._move: asyncio.Task[None] | None = None
        self._host: RunHost | None = None
        # The latest that has arrived, unless a later message in the inbox ends it.
        self._assigned_run: control.StartRun | None = None
        self._drain_requested = asyncio.Event()

    async def serve(self) -> None:
        loop = asyncio.get_running_loop()
        crashed: asyncio.Future[None] = loop.create_future()

        def stop_on_bug(_: object, context: dict[str, Any]) -> None:
            # The state may be inconsistent, and a crash is a fault that the cluster handles.
            if not crashed.done():
                crashed.set_exception(context.get("exception") or RuntimeError(context["message"]))

        loop.set_exception_handler(stop_on_bug)
        interrupted = asyncio.Event()
        loop.add_signal_handler(signal.SIGINT, interrupted.set)
        loop.add_signal_handler(signal.SIGTERM, self._drain_requested.set)
        memory = SharedMemory(self._options.memory_bytes)
        is_gated = self._options.memory_enforcement == "gate"
        entry_point = "headrace.executor.process.main:run_executor"
        forker = ForkServer(entry_point, memory.fd, self._options.memory_bytes, is_gated=is_gated)
        directory = self._scratch_directory / "environments"
        self._environments = EnvironmentManager(forker, self._options, directory)
        with contextlib.closing(forker):
            tasks: list[asyncio.Future[Any]] = [
                loop.create_task(interrupted.wait()),
                loop.create_task(self._follow_coordinator(memory, forker)),
                loop.create_task(self._report_idle_memory(forker)),
                loop.create_task(self._drain_on_request()),
                crashed,
            ]
            if self._options.idle_timeout_s < math.inf:
                tasks.append(loop.create_task(self._drain_when_idle(forker)))
            done, pending = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in (*pending, *self._probes, *self._surveys):
                task.cancel()
            if self._connection is not None:
                self._connection.close()
            try:
                async with asyncio.timeout(_KILL_TIMEOUT_S):
                    await self._stop_run()
                    await self._environments.reset_activation()
            except TimeoutError:
                logger.warning("exiting, although a killed executor has not been reaped")
                forker.kill_server()
            done.pop().result()

    def handle_message(self, connection: Connection, message: _Message) -> None:
        if isinstance(message, control.AssignPeers):
            connection.set_keepalive_interval(message.heartbeat_interval_s)
        if isinstance(message, Term):
            self._term = message
        elif isinstance(message, LeaseNotice):
            if self._host:
                self._host.post_event(events.LeaseOverdue(message.overdue_s))
        elif isinstance(message, FactoryChunk):
            self._factories.add_chunk(message)
        elif isinstance(message, control.StartRun):
            self._assigned_run = self._factories.restore_factories(message)
            self._inbox.put_nowait(self._assigned_run)
        else:
            if isinstance(message, control.StopRun | control.LeaveRun):
                run = self._assigned_run
                self._assigned_run = run if run and run.run_id != message.run_id else None
            self._inbox.put_nowait(message)

    def handle_close(self, connection: Connection) -> None:
        self._is_registered &= connection is not self._connection
        self._inbox.put_nowait(connection)

    async def _follow_coordinator(self, memory: SharedMemory, fork_server: ForkServer) -> None:
        options = self._options
        await fork_server.wait_until_ready()
        self._connection = await self._connect_to_coordinator()
        spec = WorkerSpec(
            worker_id=f"{socket.gethostname()}-{secrets.token_hex(4)}",
            address=await self._listen_for_peers(self._connection.local_host),
            memory_bytes=options.memory_bytes,
            cpu_count=options.cpu_count,
            resources=options.resources,
            stage_names=options.stage_names,
            release=self._release,
            protocol_version=get_protocol_version(),
        )
        scratch_limit = options.scratch_limit_bytes or compute_default_limit(
            self._scratch_directory
        )
        resources = WorkerResources(
            spec, options.security, memory, fork_server, scratch_limit, self._send_to_coordinator
        )
        logger.info("worker %s is listening on %s", spec.worker_id, spec.address)
        gc.freeze()
        while True:
            if self._connection.has_other_protocol:
                await self._await_upgrade(self._connection, spec)
            elif self._host is None:
                self._send_to_coordinator(control.Register(spec, None, BitMap()))
            else:
                self._host.post_event(events.CoordinatorReconnected())
            await self._apply_messages(self._connection, resources)
            logger.warning("lost the connection to the coordinator")
            if self._host is not None:
                self._host.post_event(events.CoordinatorLost())
            self._connection = await self._connect_to_coordinator()
            self._is_registered = False

    async def _await_upgrade(self, connection: Connection, spec: WorkerSpec) -> None:
        """Leave the run, whose new coordinator would accept nothing from this release."""
        logger.warning("waiting, because the coordinator runs another Headrace release")
        await self._stop_run()
        await self._environments.reset_activation()
        connection.send(AwaitUpgrade(*(getattr(spec, n) for n in AwaitUpgrade.__struct_fields__)))

    async def _connect_to_coordinator(self) -> Connection:
        security = self._options.security
        for probe in self._probes:
            probe.cancel()
        address, connection = await connect_to_any(
            self._addresses, security, _Message, self, has_authenticated=bool(self._connection)
        )
        self._coordinator_address, self._term = address, Term()
        connection.send(self._term)  # The answer is the coordinator's term.
        self._probes = [
            asyncio.create_task(
                leave_when_superseded(connection, other, security, lambda: self._term)
            )
            for other in self._addresses
            if other != address
        ]
        return connection

    async def _listen_for_peers(self, local_host: str) -> str:
        """Start listening, and return the address that peers should dial."""
        address = self._options.listen_address or format_address(local_host, 0)
        try:
            listener = await listen(
                address, self._options.security, PeerMessage | GetModules, self._acceptor
            )
        except OSError as error:
            raise ConfigurationError(f"cannot listen on {address}: {error}") from None
        host, port = parse_address(listener.address)
        is_wildcard = ipaddress.ip_address(host).is_unspecified
        return format_address(local_host if is_wildcard else host, port)

    def _send_to_coordinator(self, message: control.WorkerMessage) -> None:
        self._is_registered |= isinstance(message, control.Register)
        if isinstance(message, control.ReportFault):
            logger.error("leaving the job: %s", redact_text(message.message))
        # Executors that report the new files would count as differing, which can fail the job.
        is_check_due = isinstance(message, control.ReportObservations | control.ReportIdle)
        if is_check_due and has_other_release_installed():
            if not self._drain_requested.is_set():
                logger.warning("draining, because another Headrace release is installed")
            self._drain_requested.set()
        elif self._is_registered and self._connection is not None:
            self._connection.send(message)

    async def _apply_messages(self, connection: Connection, resources: WorkerResources) -> None:
        """Return when `connection` has closed."""
        has_modules = True
        while (message := await self._inbox.get()) is not connection:
            if isinstance(message, Connection) or not has_modules:
                continue
            if isinstance(message, FetchModules):
                has_modules = await self._modules.fetch_archive(
                    message.job_id, message.address, self._coordinator_address
                )
                if not has_modules:
                    connection.close()  # The next registration starts the run again.
            else:
                await self._apply_message(message, resources)

    async def _apply_message(
        self, message: control.CoordinatorMessage, resources: WorkerResources
    ) -> None:
        host = self._host if self._host and self._host.run.run_id == message.run_id else None
        if isinstance(message, control.StartRun):
            archive = self._modules.resolve_archive(message.job_id, message.module_archive)
            message = replace(message, module_archive=archive)
            if self._host and message.confirms_run(self._host.run):
                self._host.confirm_run(message)
            elif host is None and not self._drain_requested.is_set():
                await self._stop_run()
                await self._start_run(message, resources)
        elif isinstance(message, control.StopRun | control.LeaveRun):
            await self._leave_run(message, host, resources.spec)
        elif isinstance(message, control.SurveyObservations):
            self._surveys = [task for task in self._surveys if not task.done()]
            survey = answer_survey(message, self._send_to_coordinator)
            self._surveys.append(asyncio.create_task(survey))
        elif isinstance(message, StartProfile):
            if host:
                host.start_profile(message)
            else:
                reason = f"worker {resources.spec.worker_id} has left the job"
                self._send_to_coordinator(ReportProfile(message.request_id, reason))
        elif host is not None:
            host.post_event(message)
            if isinstance(message, control.UpdateObservations):
                host.observer.handle_update(message)

    async def _leave_run(
        self, message: control.StopRun | control.LeaveRun, host: RunHost | None, spec: WorkerSpec
    ) -> None:
        """Drain or stop the run. Every `LeaveRun` ends with a new registration."""

        async def stop_when_drained(timeout_s: float) -> None:
            await self._wait_until_drained(timeout_s)
            self._inbox.put_nowait(control.StopRun(message.run_id))

        is_move = isinstance(message, control.LeaveRun)
        if host and isinstance(message, control.LeaveRun):
            host.post_event(message)
            timeout_s = message.grace_s + _MOVE_COMMIT_TIMEOUT_S
            self._move = self._move or asyncio.create_task(stop_when_drained(timeout_s))
        elif host or is_move:
            is_move |= self._move is not None
            await self._stop_run()
            if is_move:
                self._send_to_coordinator(control.Register(spec, None, BitMap()))

    async def _start_run(self, run: control.StartRun, resources: WorkerResources) -> None:
        directory = self._scratch_directory / secrets.token_hex(8)
        try:
            await asyncio.to_thread(restore_scratch_directory, self._scratch_directory)
            if (job_paths := await self._activate_environment(run)) is None:
                return
            await asyncio.to_thread(_extract_modules, run, job_paths, directory / "modules")
        except OSError as error:
            message = f"cannot write to the scratch directory: {error}"
            self._send_to_coordinator(control.ReportFault(run.run_id, message))
        else:
            exempt_paths = await asyncio.to_thread(list_exempt_paths, self._scratch_directory)
            self._host = RunHost(resources, run, directory, exempt_paths, job_paths)
            self._acceptor.links = self._host.links

    async def _activate_environment(self, run: control.StartRun) -> list[str] | None:
        """Return the directories of the job's requirements, or None if `run` cannot start."""
        task = await self._environments.start_activation(run.job_id, run.requirements)
        while not (await asyncio.wait([task], timeout=events.TICK_INTERVAL_S))[0]:
            if self._assigned_run is None or self._assigned_run.job_id != run.job_id:
                await self._environments.reset_activation()
                return None
            if self._connection is None or self._connection.is_closed:
                return None  # The installation continues, for the next coordinator.
        try:
            return task.result()
        except InstallationError as error:
            if not run.is_provisional:
                await self._environments.reset_activation()
                self._send_to_coordinator(control.ReportFault(run.run_id, str(error)))
            return None

    async def _stop_run(self) -> None:
        if self._move:
            self._move.cancel()
        host, self._host, self._acceptor.links, self._move = self._host, None, None, None
        if host is not None:
            await host.stop()
            await asyncio.to_thread(shutil.rmtree, host.directory, ignore_errors=True)

    async def _report_idle_memory(self, fork_server: ForkServer) -> None:
        while True:
            await asyncio.sleep(_IDLE_REPORT_INTERVAL_S)
            if self._host is None:
                used_bytes = fork_server.measure_overhead() + self._environments.commands.heap_bytes
                self._send_to_coordinator(control.ReportIdle(used_bytes))

    async def _drain_when_idle(self, fork_server: ForkServer) -> None:
        await fork_server.wait_until_ready()
        clock = IdleClock(self._options.idle_clock_fd)
        while clock.measure_idle_s() < self._options.idle_timeout_s:
            await asyncio.sleep(events.TICK_INTERVAL_S)
            if self._environments.is_installing or (self._host and self._host.state.has_work):
                clock.record_work()
        logger.info("exiting after --idle-timeout=%g s without work", self._options.idle_timeout_s)
        self._drain_requested.set()
        await asyncio.Future()  # The end of the drain stops the worker.

    async def _drain_on_request(self) -> None:
        await self._drain_requested.wait()
        if host := self._host:
            timeout_s = max(0.0, self._options.drain_timeout_s - _EXIT_S)
            host.post_event(events.DrainRequested(timeout_s))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await self._wait_until_drained(None)
                    await self._wait_for_held_bundles(host)
        self._send_to_coordinator(control.ReportDrained(host.run.run_id if host else ""))

    async def _wait_for_held_bundles(self, host: RunHost) -> None:
        if host.state.must_request_exit:
            self._send_to_coordinator(control.RequestExit(host.run.run_id))
        while self._host is host and self._is_registered and host.state.must_request_exit:
            await asyncio.sleep(events.TICK_INTERVAL_S)

    async def _wait_until_drained(self, timeout_s: float | None) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while self._host is not None and not self._host.state.is_drained:
                    await asyncio.sleep(events.TICK_INTERVAL_S)


def _extract_modules(run: control.StartRun, job_paths: list[str], directory: Path) -> None:
    directory.parent.mkdir(mode=0o700)
    directory.mkdir()
    locations = {}
    if run.requirements:
        source_paths = {path for stage in run.stages for path in stage.source_paths}
        locations = find_required_modules(run.requirements.text, job_paths, source_paths)
        text = b"\0".join(map(os.fsencode, locations.values()))
        (directory / REQUIRED_LOCATIONS_NAME).write_bytes(text)
    if run.module_archive:
        with zipfile.ZipFile(io.BytesIO(run.module_archive)) as zip_file:
            zip_file.extractall(directory, omit_required_modules(zip_file.namelist(), locations))
