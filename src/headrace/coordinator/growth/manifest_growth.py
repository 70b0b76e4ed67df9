"""Appends the results of scans to a run, and decides when their outcomes may be committed."""

import math
from collections.abc import Iterable

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.commands import ExtendManifest, Outbox
from headrace.coordinator.events import ManifestExtension, RunSnapshot
from headrace.coordinator.growth.scan_leases import MAX_OPEN_S, ScanLeases, ScanReport
from headrace.coordinator.growth.source_sample import SourceSample
from headrace.coordinator.logs import redact_and_truncate
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.pending_tables import unite_positions
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.coordinator.table_run import TableRun
from headrace.protocol.messages.control import ReportScan
from headrace.protocol.messages.status import JobStatus


class ManifestGrowth:
    """Call `advance_scans` and `release_replacements` after each event.

    `leases.is_open` holds until the source is exhausted.
    """

    def __init__(
        self,
        job_id: str,
        snapshot: RunSnapshot,
        outbox: Outbox,
        *,
        leases: LeaseTable,
        scheduler: Scheduler,
        tables: Iterable[TableRun],
    ) -> None:
        self.scans = ScanLeases(snapshot.run_id, snapshot.scan_tasks, scheduler, outbox)
        self._job_id = job_id
        self._outbox = outbox
        self._leases = leases
        self._scheduler = scheduler
        self._tables = list(tables)
        # One `ExtendManifest` is in flight, and the results that arrive meanwhile form the next.
        self._queued_reports: list[ScanReport] = []
        self._reports_in_flight: list[ScanReport] = []
        # The inputs of the objects whose last task has no result.
        self._unconfirmed = BitMap()
        # By table: appended inputs that have outdated rows. Each commit of some rewrites files.
        self._replaced = [BitMap() for _ in self._tables]
        self._next_replacement_s = math.inf
        self._is_tick_due = False
        self._sample: SourceSample | None = None
        self.scans.has_read_source = any(table.progress.outcome_count for table in self._tables)
        leases.is_open = bool(snapshot.scan_tasks)
        scheduler.has_own_supply = lambda key: leases.is_open and self.scans.can_scan(key)

    def may_check_types(self, table: TableRun) -> bool:
        """Return whether the inputs so far may decide the types. This can start the sample."""
        if table.is_complete or not self.scans.object_count:
            return True
        # The source has changed inputs, of which the manifest may still lack some.
        if (self._leases.is_open and self._replaced[table.index]) or not table.build_type_check():
            return False
        sample = self._start_sample()
        return sample.is_leased and table.has_mostly_type_conflicts(sample.positions)

    def defer_stage_fault(self) -> bool:
        """Return whether other inputs may yet show that the stages work, and go on to them."""
        if not self.scans.object_count:
            return False
        # Only a committed output can be a canary.
        withheld = self._unconfirmed - self._leases.outstanding
        self.scans.expedite_objects(withheld)
        return bool(withheld) or not self._start_sample().is_leased

    def handle_report(self, worker_id: str, report: ReportScan) -> None:
        if scan_report := self.scans.handle_report(worker_id, report):
            self._queued_reports.append(scan_report)
        self._is_tick_due = True

    def handle_tick(self, time_s: float) -> None:
        self.scans.handle_tick(time_s)
        self._is_tick_due = True

    def add_extensions(self, extensions: list[ManifestExtension], time_s: float) -> None:
        """Lease the new inputs of each result to the worker that has their bytes."""
        groups = list(map(TableRun.add_extension, self._tables, extensions))
        positions = unite_positions(groups)
        self._leases.add_positions(positions)
        reports, self._reports_in_flight = self._reports_in_flight, []
        start = extensions[0].start
        for report in reports:
            stop = start + report.result.input_count
            added, start = positions & BitMap(range(start, stop)), stop
            report.scan.positions |= added
            self._unconfirmed |= added
            if self._sample:
                self._sample.add_inputs(report.scan, added)
            if report.result.next_task is None:
                self._unconfirmed -= report.scan.positions
            if added and report.holder_id and self._scheduler.is_supplied(report.holder_id):
                self._scheduler.grant_lease(report.holder_id, added)
            self.scans.finish_report(report)
        for replaced, extension, group in zip(self._replaced, extensions, groups, strict=True):
            if added := extension.stale_outputs & group:
                replaced |= added
                self._next_replacement_s = min(self._next_replacement_s, time_s + MAX_OPEN_S)
        self._withhold_outcomes(includes_replaced=True)

    def advance_scans(self, time_s: float) -> None:
        if self._sample:
            self._sample.lease_inputs()
        if not self._leases.is_open:
            return
        scans = self.scans
        if self._allowed_count == 0 and not self._awaits_sample():
            scans.unstarted_tasks.clear()
        if self._queued_reports and not self._reports_in_flight:
            self._reports_in_flight, self._queued_reports = self._queued_reports, []
            results = [report.result for report in self._reports_in_flight]
            self._outbox.add_command(ExtendManifest(self._job_id, results, not scans.pending_count))
        if not (scans.pending_count or self._reports_in_flight):
            self._leases.is_open = False
            return
        max_open_count = int(not self._reports_in_flight) if self._is_ordered else math.inf
        if self._sample:
            self._sample.grant_scans(time_s, max_open_count)
        needs_inputs = not self._leases.available or self._awaits_sample()
        scans.grant_leases(time_s, needs_inputs=needs_inputs, max_open_count=max_open_count)
        if self._is_tick_due:
            self._is_tick_due = False
            needs_inputs &= not self._queued_reports
            scans.grant_other_leases(
                time_s, needs_inputs=needs_inputs, max_open_count=max_open_count
            )

    def release_replacements(self, time_s: float, *, is_stopping: bool) -> None:
        is_due = is_stopping or self._leases.is_complete or time_s >= self._next_replacement_s
        if is_due and any(self._replaced):
            self._next_replacement_s = time_s + MAX_OPEN_S
            self._withhold_outcomes(includes_replaced=False)
            if not (is_stopping or self._leases.is_complete):
                self._withhold_outcomes(includes_replaced=True)

    def fill_status(self, status: JobStatus) -> JobStatus:
        if not self._leases.is_open:
            return status
        count = self.scans.pending_count
        scanned_count = self.scans.object_count - count
        if not status.has_ended and (message := self.scans.describe_outage()):
            status = replace(status, message=redact_and_truncate(message), is_waiting=True)
        return replace(status, unscanned_count=count, scanned_count=scanned_count, eta_s=None)

    @property
    def _allowed_count(self) -> float:
        return max(table.progress.allowed_count for table in self._tables)

    @property
    def _is_ordered(self) -> bool:
        """`limit` selects the first inputs, and a replay prefers the first objects."""
        return self._allowed_count < math.inf or self._awaits_sample()

    def _start_sample(self) -> SourceSample:
        if self._sample is None:
            self._sample = SourceSample(self.scans, self._leases, self._scheduler)
            if not self._is_ordered:
                self.scans.spread_tasks()
        return self._sample

    def _withhold_outcomes(self, *, includes_replaced: bool) -> None:
        for table, replaced in zip(self._tables, self._replaced, strict=True):
            withheld = self._unconfirmed | (replaced if includes_replaced else BitMap())
            table.commits.withhold_positions(withheld)

    def _awaits_sample(self) -> bool:
        return any(table.awaits_sample for table in self._tables)
