"""The counterpart of `headrace.worker.runtime.run_host`: simulated I/O around `WorkerState`."""

import signal
from functools import partial
from typing import assert_never

from headrace.protocol.codec import decode_message, encode_message
from headrace.protocol.messages import peer
from headrace.protocol.messages.control import StartRun
from headrace.protocol.messages.executor import SupervisorMessage
from headrace.protocol.messages.segment import measure_segments
from headrace.units import MIB
from headrace.worker import commands, events
from headrace.worker.state import WorkerState
from simulation.arena import ArenaContents
from simulation.efficiency.cores import SUPERVISOR_WEIGHT, Cores, Thread
from simulation.executor import Executor
from simulation.network import Socket
from simulation.scenario import Row
from simulation.stage_executors import BatchExecutor, FetchExecutor, RowExecutor
from simulation.world import WorkerProcess
from simulation.write_executor import WriteExecutor

_OVERHEAD_BYTES = 60 * MIB
_TRANSFER_S = 0.002
# The supervisor's CPU time per step, and per byte that it sends or receives.
_STEP_S = 0.0003
_TRANSFER_S_PER_BYTE = 0.25e-9
_EXECUTOR_CLASSES: dict[str, type[Executor]] = {
    "fetch": FetchExecutor,
    "map_batches": BatchExecutor,
    "write": WriteExecutor,
}


class RunHost:
    """Checks memory and credits after every step, from its own record of both."""

    def __init__(self, worker: WorkerProcess, start: StartRun) -> None:
        clock = worker.clock
        self.worker = worker
        self.start = start
        self.state = WorkerState(
            worker.spec, start, first_id=clock.generate_id() * 1_000_000, now_s=clock.now_s
        )
        self.arena = ArenaContents()
        self.executors: dict[int, Executor] = {}
        self._links: dict[int, Socket] = {}
        # The size of each unspent credit that this worker granted, by link id and credit id.
        self._credits: dict[int, dict[int, int]] = {}
        self._is_stopped = False
        self.cores = Cores(worker, worker.spec.cpu_count)
        self._has_costs = hasattr(worker.world.scenario, "clips")
        self._supervisor, self._supervisor_s = Thread(SUPERVISOR_WEIGHT), 0.0
        self.post_tick()

    def post_event(self, *batch: events.Event) -> None:
        if self._is_stopped:
            return
        clock = self.worker.clock
        issued = self.state.handle_events(list(batch), clock.now_s)
        clock.record_step(self.worker.name, batch, issued)
        for command in issued:
            self._execute_command(command)
        self._supervisor_s += _STEP_S
        if self.worker.world.scenario.checks_invariants:
            self._check_invariants()
        if self._has_costs and self._supervisor_s > 10 * _STEP_S:
            self.cores.add_work(self._supervisor, self._supervisor_s)
            self._supervisor_s = 0.0

    @property
    def is_tick_due(self) -> bool:
        elapsed_s = self.worker.clock.now_s - self._last_tick_s
        return elapsed_s > self.state.tick_interval_s - events.TICK_INTERVAL_S / 2

    def post_tick(self) -> None:
        self._last_tick_s = self.worker.clock.now_s
        samples = {key: executor.take_sample() for key, executor in self.executors.items()}
        silent_ids = tuple(key for key, socket in self._links.items() if socket.is_silent)
        self.post_event(events.Tick(_OVERHEAD_BYTES, samples, silent_ids))

    def poll_heaps(self) -> None:
        if self.state.is_waiting_for_memory:
            heaps = {key: executor.heap_bytes for key, executor in self.executors.items()}
            self.post_event(events.MemoryMeasured(_OVERHEAD_BYTES, 0, heaps))

    def stop(self) -> None:
        self._is_stopped = True
        for socket in self._links.values():
            socket.close()
        for executor in self.executors.values():
            executor.kill()

    def handle_peer_message(
        self, socket: Socket, message: peer.PeerMessage, payload: list[list[Row]]
    ) -> None:
        link_id = socket.socket_id
        if link_id not in self._links:
            self._add_link(socket, None)
        if isinstance(message, peer.Transfer | peer.ReturnCredit):
            credit_bytes = self._credits[link_id].pop(message.credit_id, None)
            assert credit_bytes is not None, f"credits: {message} has no unspent credit"
        if isinstance(message, peer.Transfer):
            size_bytes = sum(segment.size_bytes for segment in message.segments)
            self._supervisor_s += _TRANSFER_S_PER_BYTE * size_bytes
            offset = self.state.get_credit_offset(link_id, message, size_bytes)
            for segment, rows in zip(message.segments, payload, strict=True):
                self.arena.write_rows(offset, segment.size_bytes, rows)
                offset += segment.size_bytes
        self.post_event(events.PeerMessageReceived(link_id, message))

    def handle_link_close(self, socket: Socket) -> None:
        if socket.socket_id in self._links:
            del self._credits[socket.socket_id]
            self.post_event(events.LinkClosed(socket.socket_id))
            del self._links[socket.socket_id]

    def _check_invariants(self) -> None:
        self.state.check_invariants()
        arena, budget_bytes = self.state.ledger.arena, self.worker.spec.memory_bytes
        heap_bytes = sum([executor.heap_bytes for executor in self.executors.values()])
        used_bytes = _OVERHEAD_BYTES + heap_bytes + arena.resident_bytes
        charged_bytes = self.state.ledger.used_bytes
        assert used_bytes <= charged_bytes <= budget_bytes, (
            f"budget: {used_bytes=}, {charged_bytes=}, {budget_bytes=}"
        )
        credit_bytes = sum([sum(sizes.values()) for sizes in self._credits.values()])
        assert credit_bytes <= arena.used_bytes, f"credits: {credit_bytes=}, {arena.used_bytes=}"

    def _execute_command(self, command: commands.Command) -> None:
        match command:
            case commands.SendToExecutor(executor_id, message):
                copy = decode_message(encode_message(message), SupervisorMessage)
                self.executors[executor_id].deliver_message(copy)
            case commands.SendToCoordinator():
                self.worker.send_to_coordinator(command.message)
            case commands.SendToPeer(link_id, reply):
                if isinstance(reply, peer.GrantCredit):
                    self._credits[link_id][reply.credit_id] = reply.request.size_bytes
                self._links[link_id].send(reply)
            case commands.SendTransfer():
                self._send_transfer(command)
            case commands.GrantAllocation(executor_id):
                self.executors[executor_id].grant_allocation()
            case commands.WriteArena(offset, data):
                self.arena.write_input_records(offset, data)
            case commands.ReleasePages():
                pass
            case commands.LowerPriority(executor_id):
                self.executors[executor_id].lower_priority()
            case commands.StartExecutor(executor_id, stages):
                classes = _EXECUTOR_CLASSES | self.worker.world.scenario.executor_classes
                executor_class = classes.get(stages[0].kind, RowExecutor)
                self.executors[executor_id] = executor_class(self, command)
            case commands.KillExecutor(executor_id):
                self.executors[executor_id].exit_process(-signal.SIGKILL)
            case commands.DialPeer(target):
                on_done = partial(self._finish_dial, target.worker_id)
                self.worker.network.connect(self.worker, target.address, peer.PeerMessage, on_done)
            case commands.CloseLink(link_id):
                self._links[link_id].close()
            case _:
                assert_never(command)

    def _send_transfer(self, command: commands.SendTransfer) -> None:
        payload = [self.arena.read_rows(segment) for segment in command.message.segments]
        self._links[command.link_id].send(command.message, payload)
        self._supervisor_s += _TRANSFER_S_PER_BYTE * measure_segments(command.message.segments)[1]
        finish = partial(self.post_event, events.TransferFinished(command.transfer_id))
        self.worker.call_later(self.worker.clock.draw_latency(_TRANSFER_S), finish)

    def _finish_dial(self, worker_id: str, socket: Socket | None) -> None:
        if socket is None:
            self.post_event(events.DialFailed(worker_id))
        elif self._is_stopped:
            socket.close()
        else:
            self._add_link(socket, worker_id)

    def _add_link(self, socket: Socket, dialed_worker_id: str | None) -> None:
        self._links[socket.socket_id], self._credits[socket.socket_id] = socket, {}
        socket.tolerate_network_partitions()
        self.post_event(events.LinkOpened(socket.socket_id, dialed_worker_id))
