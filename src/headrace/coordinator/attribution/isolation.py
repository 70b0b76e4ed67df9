"""The last steps of the escalation: suspects run in groups, and then alone on a drained worker."""

import math
from itertools import islice

from pyroaring import BitMap

from headrace.coordinator.attribution.deaths import SMALL_GROUP_SIZE, DeathLog
from headrace.coordinator.attribution.records import FailureRecord, PolicyContext

_SPLIT_FACTOR = 16


class SuspectLeases:
    """Leases the inputs that may kill workers or executors. It marks them `leases.exclusive`."""

    def __init__(self, context: PolicyContext, deaths: DeathLog) -> None:
        # The inputs that must run alone although they have lost only executors.
        self.killed = BitMap()
        self._context = context
        self._deaths = deaths
        # By worker id: the suspects that it runs. A suspended worker runs one, and nothing else.
        self._leased: dict[str, BitMap] = {}
        self._suspended_ids: dict[str, None] = {}
        self.update_suspects()

    def get_isolated_positions(self, worker_id: str) -> BitMap:
        is_suspended = worker_id in self._suspended_ids
        return self._leased.get(worker_id, BitMap()) if is_suspended else BitMap()

    def update_suspects(self) -> None:
        """Withhold the current suspects, and requeue the former ones."""
        leases = self._context.leases
        suspects = (self._deaths.suspects | self.killed) & leases.outstanding
        if suspects != leases.exclusive:
            cleared = leases.exclusive - suspects
            leases.set_exclusive(suspects)
            leases.requeue_positions(leases.select_unleased(cleared))

    def lease_suspects(self, worker_id: str, time_s: float) -> None:
        """Give the worker suspects, or suspend it for one, if any are waiting.

        Call it after each message of the worker, which shows that the worker is alive.
        """
        context, leases, scheduler = self._context, self._context.leases, self._context.scheduler
        if not (leases.exclusive or self._suspended_ids):
            return
        self._release_finished()
        if worker_id in self._leased or not scheduler.can_lease(worker_id):
            return
        is_withheld = self._must_spare_last_worker()
        isolated = self.killed | (BitMap() if is_withheld else self._deaths.isolated)
        waiting = leases.select_unleased(isolated) - self._deaths.delayed
        running = BitMap.union(BitMap(), *map(self.get_isolated_positions, self._suspended_ids))
        # The other half of the workers keeps the job going, and shows the base rate.
        limit = max(1, len(context.hosts.membership.workers_by_stage[0]) // 2)
        needed_count = min(len(waiting), limit - len(running))
        if leases.get_positions(worker_id):
            needed_count -= len(self._suspended_ids.keys() - self._leased.keys() - {worker_id})
        records = [context.records[position] for position in waiting if needed_count > 0]
        for record in sorted(records, key=lambda record: record.isolation_count):
            if (host_ids := self._select_hosts(record, worker_id, running)) is not None:
                if worker_id not in self._suspended_ids:
                    self._suspended_ids[worker_id] = None
                    scheduler.suspend_worker(worker_id, "isolation")
                if not leases.get_positions(worker_id):
                    self._isolate_input(worker_id, record, host_ids, time_s)
                return
        if worker_id in self._suspended_ids:
            del self._suspended_ids[worker_id]
            scheduler.resume_worker(worker_id, "isolation")
        if not is_withheld:
            self._lease_group(worker_id, time_s)

    def _select_hosts(
        self, record: FailureRecord, holder_id: str, running: BitMap
    ) -> dict[int, str] | None:
        """Return the hosts that the input needs besides the holder, or None if it must wait."""
        # Suspects that were lost with one peer would excuse each other in every further death.
        if any(i.is_isolated and i.death.positions.intersect(running) for i in record.losses):
            return None
        hosts, failed_bytes = self._context.hosts, record.failed_bytes or {}
        membership, host_ids = hosts.membership, {}
        stage_name = record.report.failure.stage
        main_index = membership.find_stage_index(stage_name) if stage_name else 0
        avoided_ids = () if self._may_use_new_worker(record) else self._deaths.new_ids
        for index in {main_index, *failed_bytes}:
            # A machine that crashes whatever it runs must not provide the evidence.
            ranks = {
                key: (record.failed_ids.count(key), key in avoided_ids, key != holder_id)
                for key in membership.workers_by_stage[index]
                if membership.workers[key].memory_bytes > failed_bytes.get(index, -1)
                and hosts.has_share(key, index)
                and key not in membership.candidate_ids
            }
            if (host_id := min(ranks, key=ranks.__getitem__, default=None)) is None:
                if index == main_index:
                    return None
            elif index == main_index and host_id != holder_id:
                if self._context.scheduler.can_lease(host_id):
                    return None
                host_ids[index] = host_id
            elif index:
                host_ids[index] = host_id
        return host_ids

    def _may_use_new_worker(self, record: FailureRecord) -> bool:
        """Return whether the input would otherwise wait for other suspects. It may do so once."""
        if record.has_used_new_worker or record.failed_bytes or record.report.failure.stage:
            return False
        workers = self._context.hosts.membership.workers_by_stage[0]
        earlier_ids = workers.keys() - self._deaths.new_ids
        return bool(earlier_ids) and all(map(self.get_isolated_positions, earlier_ids))

    def _must_spare_last_worker(self) -> bool:
        """Return whether a suspect could kill a stage's last worker before it has done the rest.

        Workers that are all being replaced need no such protection.
        """
        leases, membership = self._context.leases, self._context.hosts.membership
        workers, peak_counts = membership.workers_by_stage, self._deaths.peak_worker_counts
        return any(len(workers[i]) == 1 != peak_counts[i] for i in membership.needed_indexes) and (
            bool(leases.available) or not leases.leased <= leases.exclusive
        )

    def _release_finished(self) -> None:
        leases = self._context.leases
        for worker_id, positions in list(self._leased.items()):
            if not (positions & leases.exclusive).intersect(leases.get_positions(worker_id)):
                del self._leased[worker_id]
        for worker_id in self._suspended_ids.keys() - self._context.hosts.membership.workers.keys():
            del self._suspended_ids[worker_id]

    def _isolate_input(
        self, worker_id: str, record: FailureRecord, host_ids: dict[int, str], time_s: float
    ) -> None:
        context, position = self._context, record.report.position
        if not record.isolation_count:
            text = f"the input at manifest index {position} was lost repeatedly, and runs alone"
            context.history.record_event("input_suspected", text, worker_id=worker_id)
        if position in self._deaths.isolated:  # Only then does a death show whose stage it was.
            context.pending.separate_tables(position)
        record.has_used_new_worker |= self._may_use_new_worker(record)
        record.isolation_count, record.lease_s = record.isolation_count + 1, time_s
        self._leased[worker_id] = BitMap([position])
        options = context.hosts.build_options(host_ids)
        context.scheduler.expedite_inputs(worker_id, BitMap([position]), "urgent", options)

    def _lease_group(self, worker_id: str, time_s: float) -> None:
        """Lease a part of the suspects that were last lost together."""
        context, deaths, records = self._context, self._deaths, self._context.records
        grouped = deaths.suspects - deaths.isolated - deaths.delayed - self.killed
        if grouped := context.leases.select_unleased(grouped):
            loss = records[grouped.min()].losses[-1]
            members = (key for key in grouped if records[key].losses[-1].death is loss.death)
            size = max(SMALL_GROUP_SIZE, math.ceil(loss.group_size / _SPLIT_FACTOR))
            self._leased[worker_id] = group = BitMap(islice(members, size))
            for position in group:
                records[position].lease_s = time_s
            context.scheduler.expedite_inputs(worker_id, group)
