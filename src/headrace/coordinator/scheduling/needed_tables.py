"""Decides when the stages of a finished table no longer need workers."""

from pyroaring import BitMap

from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.scheduling.scheduler import Scheduler


class NeededTables:
    """Maintains `membership.table_mask`, which starts as `table_mask`.

    A copy of an input may still run for a table that has its outcome. Its rows must find a worker,
    or they would block the other tables. So the leases at the time of a table's end are awaited.
    They start again, for the other tables, once a stage of the finished one has no worker.
    """

    def __init__(
        self, membership: Membership, leases: LeaseTable, scheduler: Scheduler, table_mask: int
    ) -> None:
        membership.set_tables(table_mask)
        self._membership = membership
        self._leases = leases
        self._scheduler = scheduler
        self._next_mask = table_mask
        self._awaited = BitMap()

    def release_tables(self, work_mask: int) -> bool:
        """Take the tables that still have work, and return whether fewer are needed now."""
        if self._next_mask == self._membership.table_mask:
            if work_mask == self._next_mask:
                return False
            self._next_mask, self._awaited = work_mask, self._leases.leased.copy()
        self._awaited &= self._leases.leased
        if self._awaited and self._has_unserved_branch():
            self._scheduler.restart_inputs(self._awaited)
            self._awaited = BitMap()
        if not self._awaited:
            self._membership.set_tables(self._next_mask)
        return not self._awaited

    def _has_unserved_branch(self) -> bool:
        """Return whether a stage that only the finished tables need has no worker."""
        membership = self._membership
        indexes = set(membership.needed_indexes) - {*membership.tree.list_stages(self._next_mask)}
        return not all(membership.workers_by_stage[index] for index in indexes)
