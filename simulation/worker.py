"""The counterpart of the worker's server: it follows the coordinator and hosts one run."""

from typing import Any

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.protocol.messages import control
from headrace.protocol.messages.job import WorkerSpec
from headrace.protocol.messages.peer import PeerMessage
from headrace.worker import events
from headrace.worker.runtime.options import DEFAULT_DRAIN_TIMEOUT_S
from simulation.network import Host, Socket
from simulation.run_host import RunHost
from simulation.world import World

_RECONNECT_DELAY_S = 0.2
_LEAVE_MARGIN_S = 4.0


class WorkerHost(Host):
    def __init__(self, world: World, spec: WorkerSpec) -> None:
        worker_id = f"{spec.address}-{world.network.clock.generate_id()}"
        super().__init__(world.network, worker_id, spec.address, PeerMessage)
        self.world = world
        self.spec = replace(spec, worker_id=worker_id)
        self.run: RunHost | None = None
        self._control_socket: Socket | None = None
        self._is_draining = self._has_requested_exit = False
        self._leaving_run: RunHost | None = None
        self._leave_deadline_s = 0.0
        self._connect_to_coordinator()
        self.call_periodically(world.scenario.tick_interval_s, self._handle_tick)

    @property
    def has_attempts(self) -> bool:
        return self.run is not None and self.run.state.has_attempts

    def send_to_coordinator(self, message: control.WorkerMessage) -> None:
        assert not isinstance(message, control.ReportFault), f"healthy worker excluded: {message}"
        if self._control_socket:
            self._control_socket.send(message)

    def request_drain(self, timeout_s: float = DEFAULT_DRAIN_TIMEOUT_S) -> None:
        self._is_draining = True
        self.call_later(timeout_s, self.kill)
        if self.run:
            self.run.post_event(events.DrainRequested(timeout_s))

    def kill(self) -> None:
        super().kill()
        self._stop_run()

    def handle_message(self, socket: Socket, message: Any, payload: Any) -> None:
        if socket is self._control_socket:
            self._handle_control_message(message)
        elif self.run:
            self.run.handle_peer_message(socket, message, payload)
        else:
            socket.close()

    def handle_close(self, socket: Socket) -> None:
        if socket is self._control_socket:
            self._control_socket, self._has_requested_exit = None, False
            if self.run:
                self.run.post_event(events.CoordinatorLost())
            self._connect_to_coordinator()
        elif self.run:
            self.run.handle_link_close(socket)

    def _handle_tick(self) -> None:
        if self.run and self.run.is_tick_due:
            self.run.post_tick()
        if (
            self.run
            and self._leaving_run is self.run
            and (self.run.state.is_drained or self.clock.now_s > self._leave_deadline_s)
        ):
            self._leave_run()
        if self._is_draining and (self.run is None or self.run.state.is_drained):
            self._exit_if_allowed()

    def _exit_if_allowed(self) -> None:
        if not (self.run and self.run.state.must_request_exit and self._control_socket):
            self.kill()
        elif not self._has_requested_exit:
            self._has_requested_exit = True
            self.send_to_coordinator(control.RequestExit(self.run.start.run_id))

    def _connect_to_coordinator(self) -> None:
        address = self.world.coordinator_address
        self.network.connect(self, address, control.CoordinatorMessage, self._register_worker)

    def _register_worker(self, socket: Socket | None) -> None:
        self._control_socket = socket
        if socket is None:
            self.call_later(_RECONNECT_DELAY_S, self._connect_to_coordinator)
        elif self.run:
            self.run.post_event(events.CoordinatorReconnected())
        else:
            socket.send(control.Register(self.spec, None, BitMap()))

    def _handle_control_message(self, message: control.CoordinatorMessage) -> None:
        assert not isinstance(message, control.SurveyObservations), "no simulated stage has files"
        run = self.run if self.run and self.run.start.run_id == message.run_id else None
        if isinstance(message, control.StartRun):
            if self.run and message.confirms_run(self.run.start):
                self.run.start = message
                self.run.post_event(message)
            elif run is None and not self._is_draining:
                self._stop_run()
                self.run = RunHost(self, message)
        elif run and isinstance(message, control.StopRun):
            self._leave_run()
        elif run is None and isinstance(message, control.LeaveRun):
            self._stop_run()
            self.send_to_coordinator(control.Register(self.spec, None, BitMap()))
        elif run and not isinstance(message, control.StopRun):
            if isinstance(message, control.LeaveRun):
                self._leaving_run = run
                self._leave_deadline_s = self.clock.now_s + message.grace_s + _LEAVE_MARGIN_S
            run.post_event(message)

    def _leave_run(self) -> None:
        """Stop the run. Every `LeaveRun` ends with a new registration."""
        is_move = self._leaving_run is self.run
        self._stop_run()
        if is_move:
            self.send_to_coordinator(control.Register(self.spec, None, BitMap()))

    def _stop_run(self) -> None:
        run, self.run = self.run, None
        if run:
            run.stop()
