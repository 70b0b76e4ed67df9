"""Keeps work away from the workers that are partitioned from their peers or from the store.

`Pairing` avoids single unreachable peers. That does not suffice if a worker cannot reach an
attempt's writer or ordered host, or any worker of a next stage.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Set

from headrace.coordinator.scheduling.concurrency import CallLimits
from headrace.coordinator.scheduling.jobs import Job
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.scheduling.pairing import Pairing
from headrace.coordinator.scheduling.scheduler import Scheduler

# Rows must be blocked for this long, during which `Pairing` may find another route.
MIN_BLOCKED_S = 8.0
# Two workers that have reported no partition for this long may reach each other again.
_REPORT_TIMEOUT_S = 60.0
# A worker without work cannot tell whether a partition has ended, so it gets some after this long.
AVOIDANCE_S = 120.0
# Jobs other than the first exchange each worker this rarely, or all would pass on an isolated one.
_EXCHANGE_INTERVAL_S = 900.0
# It exceeds that interval, and the longest exclusion.
_DEPARTURE_TIMEOUT_S = 2 * _EXCHANGE_INTERVAL_S
_MAX_SEARCH_STEP_COUNT = 10_000
# Stands for the workers of other jobs, which are assumed to be reachable.
_SPARE_ID = ""

# By worker id: the workers that it cannot reach.
Partitions = Mapping[str, Set[str]]
# By the index of each needed stage, in ascending order: the workers that may run it.
Hosts = dict[int, Set[str]]


class NetworkPartitionMonitor:
    def __init__(
        self,
        membership: Membership,
        scheduler: Scheduler,
        limits: CallLimits,
        pairing: Pairing,
        job: Job,
    ) -> None:
        self._job = job
        # By worker id: until when it may be the isolated worker that caused an exchange.
        self._exchange_expiries_s: dict[str, float] = {}
        self._replacement_counts = Counter[str]()
        self._limits = limits
        self._pairing = pairing
        self._scheduler = scheduler
        # By worker id: until when its writer counts as stalled, and until when it gets less work.
        self._stall_expiries_s: dict[str, float] = {}
        self._suspension_expiries_s: dict[str, float] = {}
        # By worker id: the hosts at the start of its suspension, which took over its work.
        self._substitute_ids: dict[str, set[str]] = {}
        self._membership = membership
        # By pair of worker ids: the time of the last failed dial.
        self._failure_times_s: dict[tuple[str, str], float] = {}
        # By pair of worker ids: the times of the first and last report of blocked rows.
        self._blocked_times_s: dict[tuple[str, str], tuple[float, float]] = {}
        self._next_cleanup_s = -math.inf

    def check_stall(self, worker_id: str, is_reported: bool, time_s: float) -> bool:
        """Return whether the worker's writer is stalled. It reports that only while it has rows."""
        if is_reported:
            self._stall_expiries_s[worker_id] = time_s + AVOIDANCE_S
        elif not self._is_stalled(worker_id, time_s):
            return False
        hosts, scan_workers = self._membership.workers_by_stage, self._membership.scan_workers
        lacks_writer, lacks_holder = scan_workers("stalls", lambda: self._find_stalls(time_s))
        lacks_holder &= worker_id in hosts[0]
        if is_reported and lacks_holder and not lacks_writer:
            scan_workers("redirection", lambda: self._redirect_stalled_holders(time_s))
        return is_reported or not (lacks_holder or (lacks_writer and worker_id in hosts[-1]))

    def record_upload(self, worker_id: str) -> None:
        self._stall_expiries_s.pop(worker_id, None)
        # The job has a route, so none of its workers is one that it would have to pass on.
        for member_id in self._exchange_expiries_s.keys() & self._membership.workers.keys():
            del self._exchange_expiries_s[member_id]

    def handle_tick(self, time_s: float) -> None:
        if time_s >= self._next_cleanup_s:
            self._next_cleanup_s = time_s + _REPORT_TIMEOUT_S
            self._forget_departed_workers(time_s)
        for worker_id, expiry_s in list(self._suspension_expiries_s.items()):
            if time_s >= expiry_s or self._substitute_ids[worker_id] - self._list_host_ids():
                del self._suspension_expiries_s[worker_id], self._substitute_ids[worker_id]
                self._limits.set_disabled_stages(worker_id, set())
                if self._scheduler.is_suspended(worker_id, "partition"):
                    self._scheduler.resume_worker(worker_id, "partition")

    def record_failed_dials(
        self, worker_id: str, unreachable_ids: list[str], blocking_ids: list[str], time_s: float
    ) -> tuple[str, str] | None:
        """Return the id of a worker to exclude, if any, and that of the peer it cannot reach."""
        if not self._membership.table_mask:
            return None
        for peer_id in unreachable_ids:
            self._failure_times_s[worker_id, peer_id] = time_s
        for peer_id in blocking_ids:
            pair = (worker_id, peer_id)
            first_s, last_s = self._blocked_times_s.get(pair, (time_s, time_s))
            if time_s > last_s + _REPORT_TIMEOUT_S:
                first_s = time_s
            self._blocked_times_s[pair] = (first_s, time_s)
            are_members = all(key in self._membership.workers for key in pair)
            is_due = are_members and time_s >= first_s + MIN_BLOCKED_S
            if is_due and (excluded_id := self._select_excluded_id(pair, time_s)):
                return pair if excluded_id == worker_id else (peer_id, worker_id)
            if is_due:
                self._suspend_holder(worker_id, time_s)
                self._disable_blocked_stages(worker_id, time_s)
                if worker_id not in self._suspension_expiries_s:
                    self._pairing.unreachable_writer_ids.add(peer_id)
                self._end_futile_suspensions(time_s)
        return None

    def _is_stalled(self, worker_id: str, time_s: float) -> bool:
        return time_s < self._stall_expiries_s.get(worker_id, -math.inf)

    def _find_stalls(self, time_s: float) -> tuple[bool, bool]:
        """Return whether all writers are stalled, and whether no lease holder is usable."""
        hosts, scheduler = self._membership.workers_by_stage, self._scheduler
        return all(self._is_stalled(key, time_s) for key in hosts[-1]), all(
            self._is_stalled(key, time_s) or scheduler.is_suspended(key, "partition")
            for key in hosts[0]
        )

    def _redirect_stalled_holders(self, time_s: float) -> None:
        holders = self._membership.workers_by_stage[0]
        self._pairing.redirect_stalled_holders({k for k in holders if self._is_stalled(k, time_s)})

    def _forget_departed_workers(self, time_s: float) -> None:
        """Remove the reports about workers that were neither dialed nor members for a long time."""
        workers, start_s = self._membership.workers, time_s - _DEPARTURE_TIMEOUT_S
        for pair, failure_s in list(self._failure_times_s.items()):
            if failure_s < start_s and not all(key in workers for key in pair):
                del self._failure_times_s[pair]
                self._blocked_times_s.pop(pair, None)

    def _end_futile_suspensions(self, time_s: float) -> None:
        """If no route remains, the partitions of the suspended workers may have ended."""
        if not self._has_chain(
            self._list_hosts(), self._list_partitions(time_s - _REPORT_TIMEOUT_S)
        ):
            self._suspension_expiries_s = dict.fromkeys(self._suspension_expiries_s, time_s)

    def _list_host_ids(self) -> set[str]:
        return set().union(*self._list_hosts().values())

    def _list_hosts(self) -> Hosts:
        membership = self._membership
        return {i: membership.workers_by_stage[i].keys() for i in membership.needed_indexes}

    def _has_chain(self, hosts: Hosts, partitions: Partitions) -> bool:
        """Return whether one of each stage's `hosts` can be chosen that reaches its consumers."""
        return bool(self._find_routed_hosts(hosts, partitions)[0])

    def _find_routed_hosts(
        self, hosts: Hosts, partitions: Partitions, *, may_split: bool = True
    ) -> Hosts:
        """Return those of `hosts` whose rows can reach a writer through every branch.

        `may_split` divides fused stages.
        """
        stages, tree, routed = self._membership.stages, self._membership.tree, Hosts()
        for index in reversed(hosts):
            worker_ids, children = hosts[index], tree.list_children(index)
            for child in filter(hosts.__contains__, children):
                worker_ids = {key for key in worker_ids if not routed[child] <= partitions[key]}
                is_fused = len(children) == 1 and stages[index].is_fusible
                if is_fused and stages[child].is_fusible and not may_split:
                    worker_ids -= hosts[child] - routed[child]
            routed[index] = worker_ids
        return routed

    def _record_suspension(self, worker_id: str, time_s: float) -> None:
        self._suspension_expiries_s[worker_id] = time_s + AVOIDANCE_S
        self._substitute_ids[worker_id] = self._list_host_ids() - {worker_id}

    def _suspend_holder(self, worker_id: str, time_s: float) -> None:
        """Take the inputs of a worker that a later stage needs, if only others have a route."""
        hosts, tree = self._list_hosts(), self._membership.tree
        partitions = self._list_partitions(time_s - _REPORT_TIMEOUT_S)
        other_ids = set(filter(self._scheduler.accepts_inputs, hosts[0])) - {worker_id}
        # Its rows stay on it for as long as it can run their stages.
        local_hosts: Hosts = {
            index: {worker_id}
            for index in hosts
            if all(worker_id in hosts[i] for i in (*tree.get_ancestors(index), index) if i in hosts)
        }
        if (
            local_hosts
            and not self._has_chain(hosts | local_hosts, partitions)
            and self._has_chain(hosts | {0: other_ids}, partitions)
        ):
            self._record_suspension(worker_id, time_s)
            self._scheduler.suspend_worker(worker_id, "partition")
            self._scheduler.cancel_inputs(worker_id)

    def _disable_blocked_stages(self, worker_id: str, time_s: float) -> None:
        """Have the worker pass on its rows before the stages after which they reach no writer."""
        partitions = self._list_partitions(time_s - _REPORT_TIMEOUT_S)
        for may_split in (False, True):
            if indexes := self._find_blocked_stages(worker_id, partitions, may_split=may_split):
                self._record_suspension(worker_id, time_s)
                self._limits.set_disabled_stages(worker_id, indexes)
                return

    def _find_blocked_stages(
        self, worker_id: str, partitions: Partitions, *, may_split: bool
    ) -> set[int]:
        """Return their indexes, or none without another route. `may_split` divides fused stages."""
        hosts = self._list_hosts()
        routed = self._find_routed_hosts(hosts, partitions, may_split=may_split)
        return {i for i in hosts if i and routed[0] and worker_id in hosts[i] - routed[i]}

    def _select_excluded_id(self, pair: tuple[str, str], time_s: float) -> str | None:
        """Return a worker of `pair` without which the others can run all stages."""
        workers = self._membership.workers
        # Old reports count first, because nobody dials a worker while it is excluded.
        for start_s in (-math.inf, time_s - _REPORT_TIMEOUT_S):
            partitions = self._list_partitions(start_s)
            ranks = {key: (-len(partitions[key]), workers[key].memory_bytes) for key in pair}
            for has_route in (has_mesh, self._has_chain):
                for key in sorted(pair, key=ranks.__getitem__):
                    hosts: Hosts = {index: ids - {key} for index, ids in self._list_hosts().items()}
                    if has_route(hosts, partitions):
                        return key
        expiry_s = max(self._exchange_expiries_s.get(key, -math.inf) for key in pair)
        if not self._job.is_first and time_s < expiry_s:
            return None
        if replaced_id := self._select_replaceable_id(pair, partitions):
            self._exchange_expiries_s |= dict.fromkeys(pair, time_s + _EXCHANGE_INTERVAL_S)
        return replaced_id

    def _select_replaceable_id(self, pair: tuple[str, str], partitions: Partitions) -> str | None:
        """If the job has no route, return a worker of `pair` that another job's could replace."""
        stages, hosts = self._membership.stages, self._list_hosts()
        if self._has_chain(hosts, partitions):
            return None
        spare_ids = {
            i: {_SPARE_ID} if self._job.has_spare_worker(stages[i]) else set() for i in hosts
        }
        # The two alternate, because either may be the one that reaches nobody.
        for key in sorted(
            pair, key=lambda key: (self._replacement_counts[key], -len(partitions[key]))
        ):
            others: Hosts = {index: ids - {key} | spare_ids[index] for index, ids in hosts.items()}
            if self._has_chain(others, partitions):
                self._replacement_counts[key] += 1
                return key
        return None

    def _list_partitions(self, start_s: float) -> Partitions:
        partitions: defaultdict[str, set[str]] = defaultdict(set)
        for (worker_id, peer_id), time_s in self._failure_times_s.items():
            if time_s >= start_s:
                partitions[worker_id].add(peer_id)
                partitions[peer_id].add(worker_id)
        return partitions


def has_mesh(hosts: Hosts, partitions: Partitions) -> bool:
    """Like `_has_chain`, but all must reach each other. A search that is too long returns False."""
    candidates = [sorted(ids) for ids in hosts.values() if all(partitions[key] for key in ids)]
    candidates.sort(key=len)
    stack: list[tuple[str, ...]] = [()]
    step_count = 0
    while stack and step_count < _MAX_SEARCH_STEP_COUNT:
        if len(chosen := stack.pop()) == len(candidates):
            return True
        worker_ids = candidates[len(chosen)]
        step_count += len(worker_ids)
        stack += [(*chosen, key) for key in worker_ids if partitions[key].isdisjoint(chosen)]
    return False
