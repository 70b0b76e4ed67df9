"""Drives the state machine of one worker, with scripted executors and one scripted peer."""

from headrace.protocol.messages import control, peer
from headrace.protocol.messages.executor import Ready, RunTask, TaskDone
from headrace.protocol.messages.job import TableTarget, WorkerSpec
from headrace.protocol.messages.segment import Segment
from headrace.protocol.status_cell import ExecutorStatus
from headrace.units import MIB
from headrace.worker import events
from headrace.worker.commands import KillExecutor, SendTransfer, StartExecutor
from headrace.worker.state import WorkerState

LINK_ID = 1000
OWN_PEER, OTHER_PEER = control.Peer("own", "own"), control.Peer("other", "other")


class WorkerDriver:
    """A worker of 512 MiB that runs `stage_names`, and is the writer of every attempt.

    Executors become ready at once, with the heap in `ready_heaps` for their stage or else 1 MiB.
    """

    def __init__(self, stages, stage_names, ready_heaps=None):
        spec = WorkerSpec(
            worker_id="own",
            address="own",
            memory_bytes=512 * MIB,
            cpu_count=2,
            resources={"model": 1},
            stage_names=stage_names,
        )
        run = control.StartRun("run", stages, b"", [TableTarget("/out", 1)], 0, "job")
        self.state = WorkerState(spec, run, first_id=2000, now_s=0)
        self.now_s, self.messages, self.overhead_bytes = 0.0, [], 0
        # By stage name, or by "STAGE/ID" for the further executors of a stage.
        self.executor_ids, self.statuses, self.killed_names = {}, {}, []
        self.transfer_ids = []
        self._ready_heaps = ready_heaps or {}
        self.send_event(control.AssignPeers("run", [OTHER_PEER], OWN_PEER, False))
        self.send_event(events.LinkOpened(LINK_ID, "other"))
        self.send_peer_message(peer.Hello("run", OTHER_PEER, frozenset()))

    def send_event(self, event):
        commands = self.state.handle_events([event], self.now_s)
        self.messages += [getattr(command, "message", command) for command in commands]
        for command in commands:
            if isinstance(command, KillExecutor):
                [name] = [k for k, v in self.executor_ids.items() if v == command.executor_id]
                self.killed_names.append(name)
                status = self.statuses.pop(name, ExecutorStatus())
                self.send_event(events.ExecutorExited(self.executor_ids.pop(name), -9, status))
            elif isinstance(command, SendTransfer):
                self.transfer_ids.append(command.transfer_id)
            elif isinstance(command, StartExecutor):
                name = command.stages[0].name
                heap_bytes = self._ready_heaps.get(name, MIB)
                if name in self.executor_ids:
                    name = f"{name}/{command.executor_id}"
                self.executor_ids[name] = command.executor_id
                self.send_executor_message(name, Ready(heap_bytes))

    def send_executor_message(self, name, message):
        self.send_event(events.ExecutorMessageReceived(self.executor_ids[name], message))

    def send_peer_message(self, message):
        self.send_event(events.PeerMessageReceived(LINK_ID, message))

    def advance_time(self, duration_s):
        for _ in range(round(duration_s / events.TICK_INTERVAL_S)):
            self.now_s += events.TICK_INTERVAL_S
            samples = {
                executor_id: events.ExecutorSample(
                    self.statuses.get(name, ExecutorStatus()),
                    self.state.ledger.get_heap(executor_id),
                    "sleeping",
                )
                for name, executor_id in self.executor_ids.items()
            }
            self.send_event(events.Tick(self.overhead_bytes, samples))

    def request_heap(self, name, size_bytes, shortfall_bytes):
        """Grow an executor until its request for `size_bytes` lacks `shortfall_bytes`."""
        ledger, executor_id = self.state.ledger, self.executor_ids[name]
        heap_bytes = ledger.get_heap(executor_id) + ledger.available_bytes
        heap_bytes -= size_bytes - shortfall_bytes
        self.send_event(events.AllocationRequested(executor_id, 1, size_bytes, heap_bytes))

    def offer_rows(self, stage_index, size_bytes):
        """Return the `GrantCredit`, or None if the offer remains unanswered."""
        grant_count = len(self.list_messages(peer.GrantCredit))
        self.send_peer_message(peer.RequestCredit(stage_index, 1, size_bytes, is_required=True))
        return next(iter(self.list_messages(peer.GrantCredit)[grant_count:]), None)

    def transfer_rows(self, grant, attempt_id, position, path=(), row_count=1):
        segment = Segment(attempt_id, position, "id", path, row_count, 0, grant.request.size_bytes)
        self.send_peer_message(peer.Transfer(grant.credit_id, [segment], {attempt_id: OWN_PEER}))

    def finish_task(self, name, heap_bytes=None):
        """Finish the latest task of the worker, which must be that of stage `name`."""
        heap_bytes = heap_bytes or self.state.ledger.get_heap(self.executor_ids[name])
        task_id = self.list_messages(RunTask)[-1].task_id
        self.send_executor_message(name, TaskDone(task_id, 0.01, heap_bytes))

    def list_messages(self, message_type):
        return [message for message in self.messages if isinstance(message, message_type)]

    def get_peer_results(self):
        """Return the results that the peer has been sent, by attempt id."""
        messages = self.list_messages(peer.SettleAttempts)
        return {key: message.result for message in messages for key in message.attempt_ids}
