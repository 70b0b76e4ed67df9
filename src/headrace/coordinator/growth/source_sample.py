"""A sample of the inputs that a growing manifest still lacks.

The first objects of a source may differ from the rest, so they alone must not decide the job.
"""

from pyroaring import BitMap

from headrace.coordinator.growth.scan_leases import Scan, ScanLeases
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.scheduler import Scheduler

SAMPLE_TASK_COUNT = 32
_INPUT_COUNT_PER_TASK = 3


class SourceSample:
    """A few inputs from each of `SAMPLE_TASK_COUNT` ranges, of as many objects as possible.

    Attributes:
        positions: Those found so far.
    """

    def __init__(self, scans: ScanLeases, leases: LeaseTable, scheduler: Scheduler) -> None:
        self.positions = BitMap()
        self._scans = scans
        self._leases = leases
        self._scheduler = scheduler
        self._unleased_task_count = SAMPLE_TASK_COUNT
        self._pending_scans: set[Scan] = set()
        self._unleased_positions = BitMap()
        if leases.available:
            self._add_positions(leases.select_sample(SAMPLE_TASK_COUNT))

    @property
    def is_leased(self) -> bool:
        """Whether all its inputs have been found, and have been leased."""
        return not (self._is_scanning or self._unleased_positions)

    @property
    def _is_scanning(self) -> bool:
        return self._leases.is_open and bool(self._unleased_task_count or self._pending_scans)

    def grant_scans(self, time_s: float, max_open_count: float) -> None:
        scans = self._scans.grant_sample_leases(time_s, self._unleased_task_count, max_open_count)
        self._unleased_task_count -= len(scans)
        self._pending_scans.update(scans)

    def add_inputs(self, scan: Scan, positions: BitMap) -> None:
        """Take the inputs that the task of `scan` has added to the manifest."""
        if self._is_scanning and positions:
            count = _INPUT_COUNT_PER_TASK
            ranks = ((len(positions) - 1) * (index + 1) // count for index in range(count))
            self._add_positions(BitMap(positions[rank] for rank in ranks))
        self._pending_scans.discard(scan)

    def lease_inputs(self) -> None:
        """Lease the inputs also to a worker that is suspended for its failures."""
        if not self._unleased_positions:
            return
        self._unleased_positions &= self._leases.available
        if self._unleased_positions and (worker_ids := self._scheduler.list_retry_candidates()):
            positions, self._unleased_positions = self._unleased_positions, BitMap()
            self._scheduler.retry_inputs(worker_ids[0], positions, "urgent")

    def _add_positions(self, positions: BitMap) -> None:
        self.positions |= positions
        self._unleased_positions |= positions
