"""Tells a worker that cannot deliver its output from an outage of the store."""

from collections import defaultdict
from functools import partial

from headrace.coordinator.scheduling.membership import Membership
from headrace.protocol.messages.control import Heartbeat
from headrace.protocol.stage_tree import iterate_tables

# An upload shows for this long that the store works. It is less than a writer takes to stall.
_UPLOAD_EVIDENCE_S = 20.0
# After an outage, the last request of a writer can take 30 s to time out.
_DELAY_EVIDENCE_S = 60.0


class DeliveryMonitor:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        # By table index and worker id: the time of the latest upload.
        self._upload_times_s: defaultdict[int, dict[str, float]] = defaultdict(dict)
        # By worker id: the time of its latest report of a late one.
        self._delay_times_s: dict[str, float] = {}

    def record_upload(self, worker_id: str, table_index: int, time_s: float) -> None:
        self._upload_times_s[table_index][worker_id] = time_s

    def remove_worker(self, worker_id: str) -> None:
        for times_s in (self._delay_times_s, *self._upload_times_s.values()):
            times_s.pop(worker_id, None)

    def find_fault(self, worker_id: str, heartbeat: Heartbeat, time_s: float) -> str | None:
        """Record `heartbeat`, and return why its worker must be excluded, if it must.

        At least as many writers must be delivering to each table as are late, and the workers that
        are not late must be able to run all stages.
        """
        if heartbeat.is_writer_stalled or heartbeat.overdue_upload_s:
            self._delay_times_s[worker_id] = time_s
        if not (heartbeat.undelivered_s and worker_id in self._membership.workers):
            return None
        is_faulty = partial(self._is_faulty, worker_id, time_s)
        # In an outage all workers are late, so one negative result stands for the others of a tick.
        if not (self._membership.scan_workers("delivery", is_faulty) and is_faulty()):
            return None
        resource = "its disk" if heartbeat.awaits_disk else "its connection to the output store"
        return (
            f"its writer has waited {heartbeat.undelivered_s:.0f} s for {resource}, while other "
            "workers deliver their output"
        )

    def _is_faulty(self, worker_id: str, time_s: float) -> bool:
        late_ids = _select_recent(self._delay_times_s, time_s - _DELAY_EVIDENCE_S) | {worker_id}
        membership, start_s = self._membership, time_s - _UPLOAD_EVIDENCE_S
        return all(
            len(_select_recent(self._upload_times_s[index], start_s) - late_ids) >= len(late_ids)
            for index in iterate_tables(membership.table_mask or membership.tree.table_mask)
        ) and not any(
            membership.workers_by_stage[i].keys() <= late_ids for i in membership.needed_indexes
        )


def _select_recent(times_s: dict[str, float], start_s: float) -> set[str]:
    return {worker_id for worker_id, time_s in times_s.items() if time_s >= start_s}
