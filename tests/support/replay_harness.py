"""Scripted workers that compute one input at a time, and answer replays with rows of their own."""

import itertools
from collections import Counter, defaultdict

from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.protocol.messages import control
from headrace.protocol.messages.outcome import Bundle, DataFile, OutputFiles, pack_input_ids
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES, CoordinatorHarness

STEP_S = 0.5
STORED_ROW = {"value": "right"}


class ReplayCluster(CoordinatorHarness):
    """Each input has one row, which `compute_row` returns, and takes `input_s` on its holder."""

    def __init__(self, input_count, input_s):
        super().__init__(input_count)
        self.input_s, self.passes_canaries, self.verdicts = input_s, False, []
        # By worker id: the replayed inputs so far, by `max_row_count`.
        self.replay_counts = defaultdict(Counter)
        self._rows, self._paths = {}, map(str, itertools.count())
        # By worker id: the results of its first request so far, and the time for its next input.
        self._results, self._elapsed_s = defaultdict(dict), Counter()
        self._busy_s = Counter()
        self.hanging_ids = set()

    @property
    def worker_ids(self):
        return [key for key in self.connection_ids if key != "client"]

    def compute_row(self, request, position):
        return STORED_ROW

    def start_later_job(self, worker_ids, sample_count=16):
        sample = list(range(sample_count))
        self.table.outputs.update(sample)
        self.needs_replay = True
        for worker_id in worker_ids:
            self.connect_worker(worker_id)
        self.submit_job()
        self.send_event(events.SampleSelected, RUN_ID, sample, dict.fromkeys(sample, 1))
        return self

    def start_first_job(self, worker_ids, **options):
        for worker_id in worker_ids:
            self.connect_worker(worker_id)
        self.submit_job(**options)
        self.advance_time(STEP_S, STEP_S)
        return self

    def reconnect_worker(self, worker_id):
        """Register with a new coordinator, as a worker that has kept its run."""
        connection_id = self.connection_ids[worker_id] = next(self._sequence_numbers)
        self._names[connection_id] = worker_id
        spec, positions = self.specs[worker_id], self.held[worker_id].copy()
        registration = control.Register(spec, RUN_ID, positions, self.get_admission(worker_id))
        self.send_message(worker_id, registration)

    def list_producers(self, worker_ids):
        return frozenset().union(*(self.get_admission(key).producer_ids for key in worker_ids))

    def finish_input(self, worker_id, peer_ids=(), row=STORED_ROW):
        """Lease an input to the worker, and report `row` as computed by it and by `peer_ids`."""
        position = self.held[worker_id].min() if self.held[worker_id] else None
        position = self.request_lease(worker_id, 1)[0] if position is None else position
        paths = self._write_row(row).paths
        bundle = Bundle(
            bundle_id=f"bundle-{next(self._paths)}",
            positions=BitMap([position]),
            packed_input_ids=pack_input_ids([f"input-{position}"]),
            files=[DataFile(path, 1, 1) for path in paths],
            schema=None,
            row_counts=[[1] for _ in paths],
        )
        self.held[worker_id].remove(position)
        report = control.ReportBundle(RUN_ID, bundle, self.list_producers([worker_id, *peer_ids]))
        self.send_message(worker_id, report)
        return report

    def replace_workers(self, worker_ids):
        for worker_id in self.worker_ids:
            self.disconnect_worker(worker_id)
        for worker_id in worker_ids:
            self.connect_worker(worker_id)

    def run_workers(self, duration_s):
        for _ in range(round(duration_s / STEP_S)):
            self.advance_time(STEP_S, STEP_S)
            for worker_id in self.worker_ids:
                if self.canaries[worker_id] and worker_id not in self.hanging_ids:
                    self._run_replays(worker_id)

    def is_admitted(self, worker_id):
        return any(isinstance(item, control.AdmitWorker) for item in self.inboxes[worker_id])

    def _run_replays(self, worker_id):
        self._elapsed_s[worker_id] += STEP_S
        self._busy_s[worker_id] += min(STEP_S, self.input_s)
        reports = [StageReport(StageCounters()) for _ in STAGES]
        reports[2].counters.busy_s = self._busy_s[worker_id]
        self.send_heartbeat(worker_id, stages=reports)
        while self.canaries[worker_id] and self._elapsed_s[worker_id] >= self.input_s:
            self._elapsed_s[worker_id] = 0.0
            request, results = self.canaries[worker_id][0], self._results[worker_id]
            position = (request.positions - BitMap(results)).min()
            results[position] = self._write_row(self.compute_row(request, position))
            self.replay_counts[worker_id][request.options.max_row_count] += 1
            if len(results) == len(request.positions):
                del self.canaries[worker_id][0], self._results[worker_id]
                report = control.ReportCanaries(RUN_ID, request.group_id, results)
                self.send_message(worker_id, report)

    def _write_row(self, row):
        """None stands for no row, and any other value that is no dict for itself."""
        if not isinstance(row, dict):
            return row or OutputFiles(None, ())
        path = next(self._paths)
        self._rows[path] = row
        return OutputFiles("", (path,))

    def _read_row(self, files):
        if files is None:
            return STORED_ROW
        return self._rows[files.paths[0]] if files.paths else {}

    def _execute_command(self, command):
        if isinstance(command, commands.CompareOutputs):
            self.differences = {}
            for position, files in command.new.items():
                old, new = self._read_row(command.old[position]), self._read_row(files)
                for name in old | new:
                    is_ignored = name == "date" and command.ignores_calendar
                    if old.get(name) != new.get(name) and not is_ignored:
                        self.differences[name,] = f"column {name!r} differs"
        elif isinstance(command, commands.ApplyVerdict):
            self.verdicts.append(command.differences)
        return super()._execute_command(command)
