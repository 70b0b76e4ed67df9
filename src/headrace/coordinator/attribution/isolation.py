"""The last steps of the escalation: suspects run in groups, and then alone on a drained worker."""

import math
from itertools import islice

from pyroaring import BitMap

from headrace.coordinator.attribution.deaths import SMALL_GROUP_SIZE, DeathLog
from headrace.coordinator.attribution.records import FailureRecord, PolicyContext

_SPLIT_FACTOR = 16
# These bound the work for one message: the suspects that it considers, and the hosts for each.
_MAX_COMPARED_SUSPECT_COUNT, _MAX_COMPARED_HOST_COUNT = 16, 16


class SuspectLeases:
    """Leases the inputs that may kill workers or executors. It marks them `leases.exclusive`."""

    def __init__(self, context: PolicyContext, deaths: DeathLog) -> None:
        # The inputs that must run alone although they have lost only executors.
        self.killed = BitMap()
        self._context = context
        self._deaths = deaths
        # By worker id: the suspects that it runs. A suspended worker runs one, and nothing else.
        self._leased: dict[str, BitMap] = {}
        self._suspended_ids: set[str] = set()
        # The suspended workers that have no suspect yet, and the suspects of the others.
        self._awaited_ids: set[str] = set()
        self._running = BitMap()
        # Where the suspects that are compared start. It moves with each tick.
        self._window_index = 0
        self.update_suspects()

    def get_isolated_positions(self, worker_id: str) -> BitMap:
        is_suspended = worker_id in self._suspended_ids
        return self._leased.get(worker_id, BitMap()) if is_suspended else BitMap()

    def remove_worker(self, worker_id: str) -> None:
        self._end_lease(worker_id)
        self._suspended_ids.discard(worker_id)
        self._awaited_ids.discard(worker_id)

    def handle_tick(self) -> None:
        self._window_index += 1
        self.update_suspects()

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
        if worker_id in self._leased and not self._has_unfinished_lease(worker_id):
            self._end_lease(worker_id)
        if worker_id in self._leased or not scheduler.can_lease(worker_id):
            return
        is_withheld = self._must_spare_last_worker()
        isolated = self.killed | (BitMap() if is_withheld else self._deaths.isolated)
        waiting = leases.select_unleased(isolated) - self._deaths.delayed
        running = self._running & leases.exclusive & leases.leased
        # The other half of the workers keeps the job going, and shows the base rate.
        limit = max(1, len(context.hosts.membership.workers_by_stage[0]) // 2)
        needed_count = min(len(waiting), limit - len(running))
        if leases.get_positions(worker_id):
            needed_count -= len(self._awaited_ids) - (worker_id in self._awaited_ids)
        records = map(context.open_record, self._select_window(waiting) if needed_count > 0 else ())
        for record in sorted(records, key=lambda record: record.isolation_count):
            if (host_ids := self._select_hosts(record, worker_id, running)) is not None:
                if worker_id not in self._suspended_ids:
                    self._suspended_ids.add(worker_id)
                    self._awaited_ids.add(worker_id)
                    scheduler.suspend_worker(worker_id, "isolation")
                if not leases.get_positions(worker_id):
                    self._isolate_input(worker_id, record, host_ids, time_s)
                return
        if worker_id in self._suspended_ids:
            self.remove_worker(worker_id)
            scheduler.resume_worker(worker_id, "isolation")
        if not is_withheld:
            self._lease_group(worker_id, time_s)

    def _select_window(self, positions: BitMap) -> BitMap:
        count = _MAX_COMPARED_SUSPECT_COUNT
        start = self._window_index % math.ceil(len(positions) / count) * count
        return positions[start : start + count]

    def _select_hosts(
        self, record: FailureRecord, holder_id: str, running: BitMap
    ) -> dict[int, str] | None:
        """Return the hosts that the input needs besides the holder, or None if it must wait."""
        # Suspects that were lost with one peer would excuse each other in every further death.
        losses = self._deaths.index.get_history(record.report.position).losses
        if any(loss.is_isolated and loss.death.positions.intersect(running) for loss in losses):
            return None
        failed_bytes = record.failed_bytes or {}
        membership, host_ids = self._context.hosts.membership, {}
        stage_name = record.report.failure.stage
        main_index = membership.find_stage_index(stage_name) if stage_name else 0
        avoided_ids = () if self._may_use_new_worker(record) else self._deaths.new_ids
        for index in {main_index, *failed_bytes}:
            # A machine that crashes whatever it runs must not provide the evidence.
            ranks = {
                key: (record.failed_ids.count(key), key in avoided_ids, key != holder_id)
                for key in self._list_hosts(index, failed_bytes.get(index, -1), holder_id)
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

    def _list_hosts(self, stage_index: int, failed_bytes: int, holder_id: str) -> list[str]:
        """Return those of the holder and of the stage's earliest workers that may run an input."""
        hosts = self._context.hosts
        workers = hosts.membership.workers_by_stage[stage_index]

        def can_host(worker_id: str) -> bool:
            return (
                worker_id in workers
                and workers[worker_id].memory_bytes > failed_bytes
                and hosts.has_share(worker_id, stage_index)
                and worker_id not in hosts.membership.candidate_ids
            )

        first_ids = hosts.membership.scan_workers(
            ("hosts", stage_index, failed_bytes),
            lambda: list(islice(filter(can_host, workers), _MAX_COMPARED_HOST_COUNT)),
        )
        return list(filter(can_host, [*first_ids, holder_id]))

    def _may_use_new_worker(self, record: FailureRecord) -> bool:
        """Return whether the input would otherwise wait for other suspects. It may do so once."""
        if record.has_used_new_worker or record.failed_bytes or record.report.failure.stage:
            return False
        workers = self._context.hosts.membership.workers_by_stage[0]
        earlier_ids = set(islice(workers, _MAX_COMPARED_HOST_COUNT)) - self._deaths.new_ids
        return bool(earlier_ids) and all(
            key in self._suspended_ids and self._has_unfinished_lease(key) for key in earlier_ids
        )

    def _must_spare_last_worker(self) -> bool:
        """Return whether a suspect could kill a stage's last worker before it has done the rest.

        Workers that are all being replaced need no such protection.
        """
        leases, membership = self._context.leases, self._context.hosts.membership
        workers, peak_counts = membership.workers_by_stage, self._deaths.peak_worker_counts
        return any(len(workers[i]) == 1 != peak_counts[i] for i in membership.needed_indexes) and (
            bool(leases.available) or not leases.leased <= leases.exclusive
        )

    def _has_unfinished_lease(self, worker_id: str) -> bool:
        leases, positions = self._context.leases, self._leased.get(worker_id, BitMap())
        return (positions & leases.exclusive).intersect(leases.get_positions(worker_id))

    def _end_lease(self, worker_id: str) -> None:
        if (positions := self._leased.pop(worker_id, None)) and worker_id in self._suspended_ids:
            self._awaited_ids.add(worker_id)
            # Another worker may already run the input again.
            if self._context.leases.find_holders(positions).keys() <= {worker_id}:
                self._running -= positions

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
        record.isolation_count += 1
        self._leased[worker_id] = BitMap([position])
        self._awaited_ids.remove(worker_id)
        self._running.add(position)
        self._deaths.record_lease(BitMap([position]), time_s)
        options = context.hosts.build_options(host_ids)
        context.scheduler.expedite_inputs(worker_id, BitMap([position]), "urgent", options)

    def _lease_group(self, worker_id: str, time_s: float) -> None:
        """Lease a part of the suspects that were last lost together."""
        context, deaths, get_history = self._context, self._deaths, self._deaths.index.get_history
        grouped = deaths.suspects - deaths.isolated - deaths.delayed - self.killed
        if grouped := context.leases.select_unleased(grouped):
            loss = get_history(grouped.min()).losses[-1]
            candidates = grouped & loss.death.positions
            members = (key for key in candidates if get_history(key).losses[-1].death is loss.death)
            size = max(SMALL_GROUP_SIZE, math.ceil(loss.group_size / _SPLIT_FACTOR))
            self._leased[worker_id] = group = BitMap(islice(members, size))
            self._running -= group
            deaths.record_lease(group, time_s)
            context.scheduler.expedite_inputs(worker_id, group)
