"""Appends the results of scans to a run, and decides when their outcomes may be committed."""

import math
from collections.abc import Callable

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.commands import ExtendManifest, Outbox
from headrace.coordinator.commit.progress import JobProgress
from headrace.coordinator.commit.queue import CommitQueue
from headrace.coordinator.events import ManifestExtension, RunSnapshot
from headrace.coordinator.growth.scan_leases import MAX_OPEN_S, ScanLeases, ScanReport
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.protocol.messages.control import ReportScan
from headrace.protocol.messages.status import JobStatus


class ManifestGrowth:
    """Call `advance` after each event. `leases.is_open` holds until the source is exhausted.

    Args:
        has_sample: Returns whether the sample of the table's outputs has been selected.
    """

    def __init__(
        self,
        job_id: str,
        snapshot: RunSnapshot,
        outbox: Outbox,
        *,
        leases: LeaseTable,
        scheduler: Scheduler,
        commits: CommitQueue,
        progress: JobProgress,
        has_sample: Callable[[], bool],
    ) -> None:
        self.scans = ScanLeases(snapshot.run_id, snapshot.scan_tasks, scheduler, outbox)
        self._job_id = job_id
        self._outbox = outbox
        self._leases = leases
        self._scheduler = scheduler
        self._commits = commits
        self._progress = progress
        self._has_sample = has_sample
        self._defers_sample = snapshot.defers_sample
        # One `ExtendManifest` is in flight, and the results that arrive meanwhile form the next.
        self._queued_reports: list[ScanReport] = []
        self._reports_in_flight: list[ScanReport] = []
        # The inputs of the objects whose last task has no result.
        self._unconfirmed = BitMap()
        # Appended inputs that have outdated rows. Each commit of some rewrites their files.
        self._replaced = BitMap()
        self._next_replacement_s = math.inf
        self._is_tick_due = False
        leases.is_open = bool(snapshot.scan_tasks)
        scheduler.has_own_supply = lambda key: leases.is_open and self.scans.can_scan(key)

    @property
    def is_replacing(self) -> bool:
        """Whether the source has changed inputs, of which the manifest may still lack some."""
        return self._leases.is_open and bool(self._replaced)

    def handle_report(self, worker_id: str, report: ReportScan) -> None:
        if scan_report := self.scans.handle_report(worker_id, report):
            self._queued_reports.append(scan_report)
        self._is_tick_due = True

    def handle_tick(self, time_s: float) -> None:
        self.scans.handle_tick(time_s)
        self._is_tick_due = True

    def add_extension(self, extension: ManifestExtension, time_s: float) -> None:
        """Lease the new inputs of each result to the worker that has their bytes."""
        positions = self._progress.add_extension(extension)
        self._leases.add_positions(positions)
        reports, self._reports_in_flight = self._reports_in_flight, []
        start = extension.start
        for report in reports:
            stop = start + report.result.input_count
            added, start = positions & BitMap(range(start, stop)), stop
            report.scan.positions |= added
            self._unconfirmed |= added
            if report.result.next_task is None:
                self._unconfirmed -= report.scan.positions
            if added and report.holder_id and self._scheduler.is_supplied(report.holder_id):
                self._scheduler.grant_lease(report.holder_id, added)
            self.scans.finish_report(report)
        if replaced := extension.stale_outputs & positions:
            self._replaced |= replaced
            self._next_replacement_s = min(self._next_replacement_s, time_s + MAX_OPEN_S)
        self._commits.withhold_positions(self._unconfirmed | self._replaced)

    def advance(self, time_s: float, *, is_stopping: bool) -> None:
        if self._leases.is_open and not is_stopping:
            self._advance_scans(time_s)
        is_due = is_stopping or self._leases.is_complete or time_s >= self._next_replacement_s
        if self._replaced and is_due:
            self._next_replacement_s = time_s + MAX_OPEN_S
            self._commits.withhold_positions(self._unconfirmed.copy())
            if not (is_stopping or self._leases.is_complete):
                self._commits.withhold_positions(self._unconfirmed | self._replaced)

    def fill_status(self, status: JobStatus) -> JobStatus:
        if not self._leases.is_open:
            return status
        return replace(status, unscanned_count=self.scans.pending_count, eta_s=None)

    def _awaits_sample(self) -> bool:
        return self._defers_sample and not self._has_sample()

    def _advance_scans(self, time_s: float) -> None:
        scans = self.scans
        if self._progress.allowed_count == 0 and not self._awaits_sample():
            scans.unstarted_tasks.clear()
        if self._queued_reports and not self._reports_in_flight:
            self._reports_in_flight, self._queued_reports = self._queued_reports, []
            results = [report.result for report in self._reports_in_flight]
            self._outbox.add_command(ExtendManifest(self._job_id, results, not scans.pending_count))
        if not (scans.pending_count or self._reports_in_flight):
            self._leases.is_open = False
            return
        # `limit` selects the first inputs, and a replay prefers the first objects.
        is_ordered = self._progress.allowed_count < math.inf or self._awaits_sample()
        max_open_count = int(not self._reports_in_flight) if is_ordered else math.inf
        needs_inputs = not self._leases.available or self._awaits_sample()
        scans.grant_leases(time_s, needs_inputs=needs_inputs, max_open_count=max_open_count)
        if self._is_tick_due:
            self._is_tick_due = False
            needs_inputs &= not self._queued_reports
            scans.grant_other_leases(
                time_s, needs_inputs=needs_inputs, max_open_count=max_open_count
            )
