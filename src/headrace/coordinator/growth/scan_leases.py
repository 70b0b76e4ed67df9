"""Leases scan tasks to the workers that are about to run out of inputs."""

import itertools
import math
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from pyroaring import BitMap

from headrace.coordinator.commands import Outbox
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.protocol.messages.control import GrantScan, ReportScan
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S
from headrace.protocol.messages.job import WorkerSpec
from headrace.protocol.messages.scan import (
    ScanFailure,
    ScanResult,
    ScanTask,
    compute_range_size,
    compute_scan_window,
    count_scan_slots,
)
from headrace.storage.uri import redact_text

# An object's outcomes await its last task. After this long, its tasks no longer wait for a worker
# that needs inputs, and the bytes of those inputs are read twice.
MAX_OPEN_S = 60.0
# A task is also leased to another worker if its holder sends no heartbeat for this long.
SILENCE_TIMEOUT_S = 5.0
# The holder may instead be cut off from the store. This timeout grows with each lease of a task.
TASK_TIMEOUT_S = 30.0
# An object is unreadable once this many workers, or all, have failed to read it. That fails the
# job, unless it may be an outage, which is probed at intervals of up to `_MAX_RETRY_DELAY_S`.
MAX_FAILED_WORKER_COUNT = 8
_MIN_RETRY_DELAY_S, _MAX_RETRY_DELAY_S = 1.0, 10.0
# The job also fails once this many processes have exited while running one task.
MAX_INTERRUPTION_COUNT = 10
_MAX_COMPARED_WORKER_COUNT = 32
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


@dataclass(slots=True, eq=False)
class Scan:
    """The current task of one object, which was opened at `start_s`."""

    task: ScanTask
    task_id: str
    start_s: float
    # The positions of its inputs so far.
    positions: BitMap
    lease_count: int = 0
    interruption_count: int = 0
    failed_ids: set[str] = field(default_factory=set)


@dataclass(slots=True)
class _Outage:
    """No worker has been able to run the task of `scan` since `start_s`."""

    scan: Scan
    start_s: float
    message: str = ""
    # Infinite while the task is queued or leased.
    retry_s: float = math.inf


@dataclass(slots=True)
class ScanReport:
    scan: Scan
    result: ScanResult
    # The worker that has the bytes of the inputs, if one has.
    holder_id: str | None


@dataclass(slots=True)
class _Lease:
    start_s: float
    keeps_data: bool
    # The task was queued again. The worker gets no more until it has reported this one.
    is_expired: bool = False


@dataclass(slots=True)
class _Scanner:
    memory_bytes: int
    heartbeat_s: float
    leases: dict[str, _Lease] = field(default_factory=dict)
    # Its results whose inputs are not in the manifest yet.
    report_count: int = 0
    # Another worker has read an object that it could not.
    is_avoided: bool = False


class ScanLeases:
    """The first result of a task counts. Open objects go before new ones.

    Attributes:
        fault: Set if an object cannot be read. The job must fail with this message.
        has_read_source: The job has read an object, so a store that refuses it is expected back.
    """

    def __init__(
        self, run_id: str, tasks: Iterable[ScanTask], scheduler: Scheduler, outbox: Outbox
    ) -> None:
        self.fault = ""
        self.has_read_source = False
        self.unstarted_tasks = deque(tasks)
        self.object_count = len(self.unstarted_tasks)
        self._run_id = run_id
        self._scheduler = scheduler
        self._outbox = outbox
        self._task_ids = itertools.count()
        # Both are by the id of the current task. The second has those that await a worker.
        self._open_scans: dict[str, Scan] = {}
        self._queued_scans: dict[str, Scan] = {}
        # By task id.
        self._outages: dict[str, _Outage] = {}
        self._scanners: dict[str, _Scanner] = {}
        # The workers whose state has changed since they were last found to have no capacity.
        self._candidate_ids: dict[str, None] = {}
        self._scanned_bytes = self._scanned_count = 0

    @property
    def pending_count(self) -> int:
        """The objects whose last task has no result."""
        return len(self.unstarted_tasks) + len(self._open_scans)

    def describe_outage(self) -> str:
        outage = next(iter(self._outages.values()), None)
        return f"waiting for the store: {outage.message}" if outage else ""

    def add_worker(self, spec: WorkerSpec, time_s: float) -> None:
        self._scanners[spec.worker_id] = _Scanner(spec.memory_bytes, time_s)
        self._candidate_ids[spec.worker_id] = None

    def remove_worker(self, worker_id: str) -> None:
        self._candidate_ids.pop(worker_id, None)
        if scanner := self._scanners.pop(worker_id, None):
            for task_id, lease in scanner.leases.items():
                self._expire_lease(task_id, lease)

    def can_scan(self, worker_id: str) -> bool:
        scanner = self._scanners.get(worker_id)
        return scanner is not None and not scanner.is_avoided

    def record_message(self, worker_id: str, time_s: float) -> None:
        """Note that the worker is responsive, and that its backlog may have changed."""
        if scanner := self._scanners.get(worker_id):
            scanner.heartbeat_s = time_s
            self._candidate_ids[worker_id] = None

    def handle_report(self, worker_id: str, report: ReportScan) -> ScanReport | None:
        """Return the first result of a task. The caller passes it to `finish_report` later."""
        scanner = self._scanners.get(worker_id)
        if not (scanner and (lease := scanner.leases.pop(report.task_id, None))):
            return None
        if (scan := self._open_scans.get(report.task_id)) is None:
            return None
        if not isinstance(result := report.outcome, ScanResult):
            self._expire_lease(report.task_id, lease)
            self._record_failure(worker_id, scan, result, scanner.heartbeat_s)
            return None
        for failed_scanner in filter(None, map(self._scanners.get, scan.failed_ids)):
            failed_scanner.is_avoided = True
        scanner.is_avoided, self.has_read_source = False, True
        scanner.report_count += lease.keeps_data
        self._scanned_bytes += result.size_bytes
        self._scanned_count += result.input_count
        del self._open_scans[scan.task_id]
        self._queued_scans.pop(scan.task_id, None)
        self._outages.pop(scan.task_id, None)
        if result.next_task:
            self._queue_task(result.next_task, scan.start_s, scan.positions)
        return ScanReport(scan, result, worker_id if lease.keeps_data else None)

    def finish_report(self, report: ScanReport) -> None:
        """Note that the inputs of `report` count in the backlog of their holder now."""
        if report.holder_id and (scanner := self._scanners.get(report.holder_id)):
            scanner.report_count = max(scanner.report_count - 1, 0)
            self._candidate_ids[report.holder_id] = None

    def handle_tick(self, time_s: float) -> None:
        for task_id, outage in self._outages.items():
            if time_s >= outage.retry_s:
                self._queued_scans[task_id], outage.retry_s = outage.scan, math.inf
        for scanner in self._scanners.values() if self._open_scans else ():
            is_silent = time_s > scanner.heartbeat_s + SILENCE_TIMEOUT_S
            for task_id, lease in scanner.leases.items():
                if (scan := self._open_scans.get(task_id)) and (
                    is_silent or time_s > lease.start_s + TASK_TIMEOUT_S * scan.lease_count
                ):
                    self._expire_lease(task_id, lease)

    def grant_leases(self, time_s: float, *, needs_inputs: bool, max_open_count: float) -> None:
        """Lease tasks to the workers with room for their inputs, if the run `needs_inputs`."""
        while needs_inputs and self._candidate_ids and self._has_task(max_open_count):
            if worker_id := self._select_consumer(time_s, is_new_object=not self._find_queued()):
                self._lease_task(worker_id, self._take_task(time_s), time_s, keeps_data=True)

    def grant_other_leases(
        self, time_s: float, *, needs_inputs: bool, max_open_count: float
    ) -> None:
        """Lease the tasks that cannot wait for `grant_leases`. It visits all workers."""
        for scan in list(self._queued_scans.values()):
            has_failed = scan.failed_ids or scan.task_id in self._outages
            is_urgent = has_failed or time_s >= scan.start_s + MAX_OPEN_S
            if is_urgent and (worker_id := self._find_free_scanner(time_s, scan.failed_ids)):
                self._lease_task(worker_id, scan, time_s, keeps_data=False)
        if not needs_inputs or any(map(self._is_consumer, self._scanners)):
            return
        # The workers that can scan get no inputs, because of `--stages` or for the time being.
        leased_count = len(self._open_scans) - len(self._queued_scans)
        for _ in range(max(1, self._scheduler.holder_count) - leased_count):
            worker_id = self._find_free_scanner(time_s, set())
            if not (worker_id and self._has_task(max_open_count)):
                break
            keeps_data = self._scheduler.holds_leases(worker_id)
            self._lease_task(worker_id, self._take_task(time_s), time_s, keeps_data=keeps_data)

    def grant_sample_leases(self, time_s: float, count: int, max_open_count: float) -> list[Scan]:
        """Lease up to `count` tasks without their data, those of new objects first."""
        scans: list[Scan] = []
        while len(scans) < count and self._has_task(max_open_count):
            if not (worker_id := self._find_free_scanner(time_s, set())):
                break
            is_new = self._may_open_object(max_open_count)
            scans.append(scan := self._open_object(time_s) if is_new else self._take_task(time_s))
            self._lease_task(worker_id, scan, time_s, keeps_data=False)
        return scans

    def spread_tasks(self) -> None:
        """Order the unstarted tasks so that any number of the first are about evenly spaced."""
        tasks = enumerate(self.unstarted_tasks, 1)
        spread_tasks = sorted(tasks, key=lambda item: item[0] * _GOLDEN_RATIO % 1)
        self.unstarted_tasks = deque(task for _, task in spread_tasks)

    def expedite_objects(self, positions: BitMap) -> None:
        """Finish the objects of `positions` without waiting for a worker that needs inputs."""
        for scan in self._open_scans.values():
            if scan.positions.intersect(positions):
                scan.start_s = -math.inf

    def _find_queued(self) -> Scan | None:
        return next((scan for scan in self._queued_scans.values() if not scan.failed_ids), None)

    def _has_task(self, max_open_count: float) -> bool:
        return bool(self._find_queued()) or self._may_open_object(max_open_count)

    def _may_open_object(self, max_open_count: float) -> bool:
        """A failed task goes first, because after an error of the store a new one fails too."""
        return (
            bool(self.unstarted_tasks)
            and len(self._open_scans) < max_open_count
            and not (self._outages or any(scan.failed_ids for scan in self._queued_scans.values()))
        )

    def _take_task(self, time_s: float) -> Scan:
        return self._find_queued() or self._open_object(time_s)

    def _open_object(self, time_s: float) -> Scan:
        return self._queue_task(self.unstarted_tasks.popleft(), time_s, BitMap())

    def _is_consumer(self, worker_id: str) -> bool:
        return self.can_scan(worker_id) and self._scheduler.is_supplied(worker_id)

    def _has_free_slot(self, scanner: _Scanner, time_s: float) -> bool:
        return (
            len(scanner.leases) < count_scan_slots(scanner.memory_bytes)
            and time_s <= scanner.heartbeat_s + SILENCE_TIMEOUT_S
            and not any(lease.is_expired for lease in scanner.leases.values())
        )

    def _select_consumer(self, time_s: float, *, is_new_object: bool) -> str | None:
        """Return the emptiest of the first candidates, and drop those without capacity."""
        shares = {}
        for worker_id in list(itertools.islice(self._candidate_ids, _MAX_COMPARED_WORKER_COUNT)):
            del self._candidate_ids[worker_id]
            if (share := self._measure_window_share(worker_id, time_s, is_new_object)) < 1:
                shares[worker_id] = share
        self._candidate_ids.update(dict.fromkeys(shares))
        return min(shares, key=shares.__getitem__, default=None)

    def _measure_window_share(self, worker_id: str, time_s: float, is_new_object: bool) -> float:
        scanner = self._scanners[worker_id]
        if not (self._is_consumer(worker_id) and self._has_free_slot(scanner, time_s)):
            return math.inf
        unstarted_count, requested_count = self._scheduler.get_demand(worker_id)
        if is_new_object and not requested_count:
            return math.inf
        range_count = len(scanner.leases) + scanner.report_count
        size_bytes = range_count * compute_range_size(scanner.memory_bytes)
        size_bytes += unstarted_count * self._scanned_bytes // max(self._scanned_count, 1)
        return size_bytes / compute_scan_window(scanner.memory_bytes)

    def _find_free_scanner(self, time_s: float, failed_ids: set[str]) -> str | None:
        """A worker that has failed a task gets it again only if all others have failed it too."""
        scanners = self._scanners
        worker_ids = [key for key in scanners if key not in failed_ids] or list(scanners)
        worker_ids = [key for key in worker_ids if not scanners[key].is_avoided] or worker_ids
        free_ids = (key for key in worker_ids if self._has_free_slot(scanners[key], time_s))
        return min(free_ids, key=lambda key: len(scanners[key].leases), default=None)

    def _queue_task(self, task: ScanTask, start_s: float, positions: BitMap) -> Scan:
        scan = Scan(task, f"scan-{next(self._task_ids)}", start_s, positions)
        self._open_scans[scan.task_id] = self._queued_scans[scan.task_id] = scan
        return scan

    def _lease_task(self, worker_id: str, scan: Scan, time_s: float, *, keeps_data: bool) -> None:
        del self._queued_scans[scan.task_id]
        scan.lease_count += 1
        self._scanners[worker_id].leases[scan.task_id] = _Lease(time_s, keeps_data)
        grant = GrantScan(self._run_id, scan.task_id, scan.task, keeps_data)
        self._outbox.send_message(worker_id, grant)

    def _expire_lease(self, task_id: str, lease: _Lease) -> None:
        if not lease.is_expired and (scan := self._open_scans.get(task_id)):
            self._queued_scans[task_id] = scan
        lease.is_expired = True

    def _record_failure(
        self, worker_id: str, scan: Scan, failure: ScanFailure | None, time_s: float
    ) -> None:
        if failure is None:
            scan.interruption_count += 1
            if scan.interruption_count >= MAX_INTERRUPTION_COUNT:
                self.fault = (
                    f"{scan.interruption_count} writers exited while reading "
                    f"{redact_text(scan.task.uri)}. Give the workers more memory."
                )
            return
        scan.failed_ids.add(worker_id)
        is_unreadable = (
            len(scan.failed_ids) >= MAX_FAILED_WORKER_COUNT
            or scan.failed_ids >= self._scanners.keys()
        )
        if is_unreadable or failure.is_permanent:
            self._record_outage(scan, failure, time_s)

    def _record_outage(self, scan: Scan, failure: ScanFailure, time_s: float) -> None:
        outage = self._outages.setdefault(scan.task_id, _Outage(scan, time_s))
        duration_s = time_s - outage.start_s
        max_timeout_s = math.inf if self.has_read_source else MIN_OUTAGE_TIMEOUT_S
        if duration_s >= min(failure.outage_timeout_s, max_timeout_s):
            self.fault = self.fault or failure.message
        delay_s = max(_MIN_RETRY_DELAY_S, min(duration_s / 2, _MAX_RETRY_DELAY_S))
        outage.message, outage.retry_s = failure.message, time_s + delay_s
        scan.failed_ids.clear()  # None of these workers is worse than the others.
        self._queued_scans.pop(scan.task_id, None)
