"""Many scripted workers on the coordinator's state machine, with a count of its operations."""

import itertools
import random
import sys
from collections import defaultdict

from pyroaring import BitMap

from headrace.coordinator import events
from headrace.protocol.messages import control
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import STAGES, CoordinatorHarness


class FleetHarness(CoordinatorHarness):
    """Each worker runs `slot_count` inputs at once, for `input_s` each. A dead one is replaced.

    Attributes:
        drained_ids: The workers that were asked for their inputs, as happens before an isolation.
        fatal_positions: The inputs that kill their worker 2 s after their start.
        line_counts: By type of message or event, how many lines of Python the coordinator has
            executed for each, while `is_counting`.
    """

    def __init__(self, worker_count, input_count, *, slot_count=2, input_s=1000):
        super().__init__(input_count)
        self.fatal_positions, self.fatal_count = BitMap(), 0
        self.is_counting, self.line_counts = False, defaultdict(list)
        self.drained_ids = set()
        self.heartbeat_fields = {}
        self.random = random.Random(0)
        self._slot_count, self._input_s = slot_count, input_s
        self._new_ids = (f"worker{index}" for index in itertools.count())
        # By worker id: the start time and the positions of each lease.
        self.leases_by_worker = {}
        # One input of each worker is short, because only successful workers get lost inputs.
        self._untried_ids = set()
        self._handle_event, self.machine.handle_event = self.machine.handle_event, self._count_lines
        self.submit_job()
        self.add_workers(worker_count)

    def send_event(self, event_type, *arguments):
        """Omit the check of the invariants, which visits all workers."""
        self._execute_commands(self.machine.handle_event(event_type(self.time_s, *arguments)))

    def count_events(self, kind):
        return self.get_status().event_counts.get(kind, 0)

    def add_workers(self, count):
        for worker_id in itertools.islice(self._new_ids, count):
            self.leases_by_worker[worker_id] = []
            self.connect_worker(worker_id)
            self._untried_ids.add(worker_id)

    def replace_workers(self, worker_ids):
        for worker_id in worker_ids:
            del self.leases_by_worker[worker_id]
            self.disconnect_worker(worker_id)
        self.add_workers(len(worker_ids))

    def replace_third(self, *, selects_oldest=False):
        worker_ids = list(self.leases_by_worker)
        if not selects_oldest:
            self.random.shuffle(worker_ids)
        self.replace_workers(worker_ids[: len(worker_ids) // 3])

    def run_job(self, duration_s):
        for _ in range(duration_s):
            self.replace_workers([k for k in self.leases_by_worker if not self._run_worker(k)])
            self.advance_time(1, step_s=0.5)
            if self.get_status().has_ended:
                break
        self.machine.check_invariants()

    def _run_worker(self, worker_id):
        """Return False if an input kills the worker."""
        held, leases = self.held[worker_id], self.leases_by_worker[worker_id]
        leases[:] = [(start_s, items & held) for start_s, items in leases if items.intersect(held)]
        for start_s, positions in leases:
            if self.time_s >= start_s + 2 and positions.intersect(self.fatal_positions):
                self.fatal_count += 1
                return False
            if self.time_s >= start_s + self._input_s:
                self.report_bundle(worker_id, positions)
        if len(held) < self._slot_count:
            self.request_lease(worker_id, self._slot_count - len(held))
        if worker_id in self._untried_ids and (valid := held - self.fatal_positions):
            self._untried_ids.remove(worker_id)
            self.report_bundle(worker_id, valid[-1:])
        reports = [StageReport(StageCounters(busy_s=self.time_s))] * len(STAGES)
        self.send_heartbeat(worker_id, stages=reports, **self.heartbeat_fields)
        if self.take_messages(worker_id, control.RevokeInputs):
            self.drained_ids.add(worker_id)
            self.return_inputs(worker_id, [])
        self.inboxes[worker_id].clear()
        if added := held.difference(BitMap(), *(positions for _, positions in leases)):
            leases.append((self.time_s, added))
        return True

    def _count_lines(self, event):
        if not self.is_counting:
            return self._handle_event(event)
        line_count = 0

        def trace_line(*_):
            nonlocal line_count
            line_count += 1
            return trace_line

        previous_trace = sys.gettrace()
        sys.settrace(trace_line)
        try:
            return self._handle_event(event)
        finally:
            sys.settrace(previous_trace)
            is_message = isinstance(event, events.MessageReceived)
            name = type(event.message if is_message else event).__name__
            self.line_counts[name].append(line_count)
