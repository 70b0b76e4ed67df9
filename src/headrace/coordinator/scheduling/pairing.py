"""Chooses each worker's peers and writer. See journal/peer-pairing.md."""

import math
import zlib
from collections import Counter, deque
from collections.abc import Collection
from itertools import chain, filterfalse

from msgspec.structs import replace

from headrace.coordinator.commands import Outbox
from headrace.coordinator.scheduling.concurrency import CallLimits, count_slots
from headrace.coordinator.scheduling.intervals import (
    compute_heartbeat_interval,
    compute_min_bundle_age,
)
from headrace.coordinator.scheduling.loss_rate import LossRate
from headrace.coordinator.scheduling.membership import IMMEDIATE_UPDATE_WORKER_COUNT, Membership
from headrace.coordinator.scheduling.routes import Routes, fill_routes, trim_routes
from headrace.protocol.messages.control import AssignPeers, Heartbeat, Peer
from headrace.protocol.messages.parts import PART_S

RING_NEIGHBOR_COUNT = 3
STAGE_FAN_OUT = 3
MAX_PEER_COUNT = 8
# The parts of a long input are small rows that each occupy a core for many seconds.
MIN_PART_PEER_COUNT, MAX_PART_PEER_COUNT = 4, 64
# The loss of any peer discards the running parts on all. Losses should be this far apart.
_MIN_LOSS_INTERVAL_S = 3 * PART_S
UNREACHABLE_TIMEOUT_S = 30.0
DYNAMIC_PAIR_TIMEOUT_S = 5.0
# An update visits every worker. A larger cluster waits in proportion to its size between updates,
# so they take a constant share of the CPU however many workers join or leave.
UPDATE_DELAY_PER_WORKER_S = 0.0005
# After fewer recent crashes, few spare executors would be used.
_MIN_CRASH_COUNT, _MIN_CRASHES_PER_WORKER = 2, 0.05


class Pairing:
    """Peers are ring neighbors, workers for the stages that a worker lacks, and dynamic pairs."""

    def __init__(
        self, run_id: str, membership: Membership, limits: CallLimits, outbox: Outbox
    ) -> None:
        self.schemas: tuple[str | None, ...] = ()
        self._transient_errors: dict[str, list[str]] = {}
        self.draining_ids: set[str] = set()
        self.loss_rate = LossRate()
        self._limits = limits
        self._run_id = run_id
        self._membership = membership
        self._outbox = outbox
        # Rows reach the first stage by lease and the last through `writer`, never through peers.
        self._routes: dict[int, Routes] = {}
        self._writers: Routes = {}
        # Writers whose own inputs go to another writer, because a later stage cannot reach them.
        self.unreachable_writer_ids: set[str] = set()
        # The same, because they cannot reach the store. Without rows they report no stall.
        self._stalled_holder_ids: set[str] = set()
        # For each stage that needs all rows of an attempt on one worker.
        self._hosts: dict[int, Routes] = {}
        # The slots of that stage per lease holder.
        self._host_slot_counts: dict[int, int] = {}
        self._heartbeats: dict[str, Heartbeat] = {}
        # Both map a worker to other workers and the times at which these entries expire.
        self._unreachable: dict[str, dict[str, float]] = {}
        self._dynamic_pairs: dict[str, dict[str, float]] = {}
        self._sent: dict[str, AssignPeers] = {}
        self._is_ending = self._is_paused = False
        self._isolating_ids: set[str] = set()
        self._are_routes_stale = False
        self._last_update_s = -math.inf

    def reset_worker(self, worker_id: str) -> None:
        """Note that the worker joined or left the membership."""
        self._sent.pop(worker_id, None)
        self._heartbeats.pop(worker_id, None)
        self._are_routes_stale = True

    def invalidate_routes(self) -> None:
        self._are_routes_stale = True

    def redirect_stalled_holders(self, worker_ids: set[str]) -> None:
        """Give these lease holders another writer, for as long as one is usable."""
        self._are_routes_stale |= not worker_ids <= self._stalled_holder_ids
        self._stalled_holder_ids |= worker_ids

    def set_transient_errors(self, transient_errors: dict[str, list[str]]) -> None:
        """Send a change at once, so that it arrives with the round that follows an outage."""
        self._are_routes_stale |= transient_errors != self._transient_errors
        self._transient_errors = transient_errors

    def set_paused(self, is_paused: bool) -> None:
        self._are_routes_stale |= is_paused != self._is_paused
        self._is_paused = is_paused

    def record_heartbeat(self, worker_id: str, heartbeat: Heartbeat, time_s: float) -> None:
        membership = self._membership
        if worker_id not in membership.workers or len(heartbeat.stages) != len(membership.stages):
            return
        previous = self._heartbeats.get(worker_id)
        if heartbeat.is_writer_stalled != (previous is not None and previous.is_writer_stalled):
            self._are_routes_stale = True
        self._heartbeats[worker_id] = heartbeat
        for peer_id in heartbeat.unreachable_worker_ids:
            self._are_routes_stale = True
            self._unreachable.setdefault(worker_id, {})[peer_id] = time_s + UNREACHABLE_TIMEOUT_S
            self._unreachable.setdefault(peer_id, {})[worker_id] = time_s + UNREACHABLE_TIMEOUT_S

    def list_blocking_peers(self, worker_id: str, heartbeat: Heartbeat) -> list[str]:
        """Return the unreachable peers of a recorded `heartbeat` that have no alternative."""
        peer_ids = set(heartbeat.blocking_worker_ids)
        for routes in self._routes.values():
            consumer_ids = set(routes.get(worker_id, ()))
            if consumer_ids.issubset(self._get_unreachable(worker_id)):
                peer_ids |= consumer_ids
        return sorted(peer_ids.intersection(heartbeat.unreachable_worker_ids))

    def send_assignments(self, time_s: float, isolating_ids: set[str], *, is_ending: bool) -> None:
        """Send `AssignPeers` to the workers whose assignment has changed, if an update is due."""
        worker_count = len(self._membership.workers)
        interval_s = compute_heartbeat_interval(worker_count)
        delay_s = 0.0 if self._are_routes_stale else interval_s / 2
        if worker_count > IMMEDIATE_UPDATE_WORKER_COUNT:
            delay_s += worker_count * UPDATE_DELAY_PER_WORKER_S
            self._isolate_workers(isolating_ids)
        has_changed = is_ending != self._is_ending or isolating_ids != self._isolating_ids
        if not has_changed and time_s < self._last_update_s + delay_s:
            return
        self._is_ending, self._last_update_s = is_ending, time_s
        self._isolating_ids = isolating_ids.copy()
        self._expire_pairs(self._dynamic_pairs, time_s)
        if self._expire_pairs(self._unreachable, time_s) or self._are_routes_stale:
            self._are_routes_stale = False
            self._update_routes()
            self._update_hosts()
            self._update_writers()
        peer_ids = self._list_static_peers()
        self._add_dynamic_peers(peer_ids, time_s)
        for worker_id in isolating_ids:
            peer_ids[worker_id] = self._list_required_peers(worker_id)
        peers = {key: Peer(key, spec.address) for key, spec in self._membership.workers.items()}
        writer_count = len(self._membership.workers_by_stage[-1])
        age_s = compute_min_bundle_age(writer_count, is_ending=is_ending)
        crashing_indexes = self._find_crashing_indexes()
        self.loss_rate.record_exposure(worker_count, time_s)
        max_age_s = self.loss_rate.compute_max_bundle_age()
        for worker_id, targets in peer_ids.items():
            writer_ids = self._writers.get(worker_id, [worker_id])
            previous = self._sent.get(worker_id)
            previous_id = previous.writer.worker_id if previous and previous.writer else None
            writer = peers[writer_ids[0]] if writer_ids else None
            worker_peers = [peers[key] for key in sorted(targets)]
            host_ids = {i: ids[worker_id] for i, ids in self._hosts.items() if worker_id in ids}
            assignment = AssignPeers(
                self._run_id,
                worker_peers,
                writer,
                is_ending,
                interval_s,
                age_s,
                max_age_s,
                hosts={
                    index: [(peers[key], self._count_host_slots(key, index)) for key in ids]
                    for index, ids in host_ids.items()
                },
                host_slot_count=max(map(self._host_slot_counts.__getitem__, host_ids), default=0),
                call_limits=self._limits.get_limits(worker_id),
                schemas=self.schemas,
                draining_writer_id=previous_id if previous_id in self.draining_ids else None,
                transient_errors=self._transient_errors,
                disabled_indexes=self._limits.get_disabled_indexes(worker_id),
                is_paused=self._is_paused,
                crashing_indexes=crashing_indexes,
            )
            if assignment != self._sent.get(worker_id):
                self._sent[worker_id] = assignment
                self._outbox.send_message(worker_id, assignment)

    def _isolate_workers(self, isolating_ids: set[str]) -> None:
        """Visit only the added workers. The removed ones get their peers with the next update."""
        for worker_id in sorted(isolating_ids - self._isolating_ids):
            if previous := self._sent.get(worker_id):
                peer_ids = self._list_required_peers(worker_id)
                peers = [peer for peer in previous.peers if peer.worker_id in peer_ids]
                self._sent[worker_id] = replace(previous, peers=peers)
                self._outbox.send_message(worker_id, self._sent[worker_id])
        self._isolating_ids = isolating_ids.copy()

    def _list_required_peers(self, worker_id: str) -> set[str]:
        """An input that kills workers gets as few as it needs."""
        return {key for ids in self._routes.values() for key in ids.get(worker_id, [])[:1]}

    def _find_crashing_indexes(self) -> frozenset[int]:
        counts = Counter[int]()
        for heartbeat in self._heartbeats.values():
            if heartbeat.crash_counts:
                counts.update(heartbeat.crash_counts)
        workers = self._membership.workers_by_stage
        return frozenset(
            index
            for index, count in counts.items()
            if count >= max(_MIN_CRASH_COUNT, _MIN_CRASHES_PER_WORKER * len(workers[index]))
        )

    def _expire_pairs(self, pairs: dict[str, dict[str, float]], time_s: float) -> bool:
        """Remove the pairs that are too old or lack a member; return whether there were any."""
        workers = self._membership.workers
        expired = [
            (worker_id, peer_id)
            for worker_id, expiry_times in pairs.items()
            for peer_id, expiry_time_s in expiry_times.items()
            if time_s >= expiry_time_s or worker_id not in workers or peer_id not in workers
        ]
        for worker_id, peer_id in expired:
            del pairs[worker_id][peer_id]
            if not pairs[worker_id]:
                del pairs[worker_id]
        return bool(expired)

    def _get_unreachable(self, worker_id: str) -> Collection[str]:
        return self._unreachable.get(worker_id, ())

    def _list_consumers(self, stage_index: int) -> dict[str, None]:
        workers = self._membership.workers_by_stage[stage_index]
        admitted_ids = filterfalse(self._membership.candidate_ids.__contains__, workers)
        return {key: None for key in admitted_ids if self._limits.has_share(key, stage_index)}

    def _update_hosts(self) -> None:
        membership, previous_hosts, self._hosts = self._membership, self._hosts, {}
        needed_indexes = membership.needed_indexes
        for stage_index in filter(
            needed_indexes.__contains__, membership.tree.list_reordered_stages()
        ):
            previous = previous_hosts.get(stage_index, {})
            consumers = self._list_consumers(stage_index)
            holders, stage = membership.workers_by_stage[0], membership.stages[stage_index]
            hosts = {key: previous.get(key, []) for key in sorted(holders.keys() - consumers)}
            self._spread_routes(hosts, consumers)
            # The slots of a worker that holds no leases get only the inputs of others.
            unfed_ids = {key: None for key in consumers if key not in holders}
            if stage.resources and unfed_ids:
                sharing = {key: previous.get(key, []) for key in consumers if key in holders}
                self._spread_routes(sharing, unfed_ids)
                for key, host_ids in sharing.items():
                    unreachable_ids = self._get_unreachable(key)
                    hosts[key] = [key, *filterfalse(unreachable_ids.__contains__, host_ids)]
            slot_count = sum(self._count_host_slots(key, stage_index) for key in consumers)
            self._hosts[stage_index] = hosts
            self._host_slot_counts[stage_index] = math.ceil(slot_count / max(1, len(holders)))

    def _count_host_slots(self, worker_id: str, stage_index: int) -> int:
        stage, spec = self._membership.stages[stage_index], self._membership.workers[worker_id]
        return max(1, int(count_slots(stage, spec))) if stage.resources else 1

    def _spread_routes(self, routes: Routes, consumer_ids: Collection[str]) -> None:
        """Give each producer several consumers, and each consumer a producer."""
        if routes:
            covering_fan_out = math.ceil(len(consumer_ids) / len(routes))
            fan_out = min(max(STAGE_FAN_OUT, covering_fan_out), len(consumer_ids))
            trim_routes(routes, consumer_ids, fan_out)
            fill_routes(routes, consumer_ids, fan_out, self._get_unreachable)

    def _update_routes(self) -> None:
        membership, previous_routes, self._routes = self._membership, self._routes, {}
        for stage_index in membership.needed_indexes[1:-1]:
            previous = previous_routes.get(stage_index, {})
            consumers = self._list_consumers(stage_index)
            parent_index = membership.tree.get_parent(stage_index)
            producer_ids = membership.workers_by_stage[parent_index].keys() - consumers
            routes = {key: previous.get(key, []) for key in sorted(producer_ids)}
            self._spread_routes(routes, consumers)
            self._routes[stage_index] = routes

    def _update_writers(self) -> None:
        """Assign remote writers. They are never rebalanced, because a change restarts attempts."""
        writers = self._membership.workers_by_stage[-1]
        stalled_ids = {key for key, report in self._heartbeats.items() if report.is_writer_stalled}
        if stalled_ids | self._stalled_holder_ids >= writers.keys():
            self._stalled_holder_ids.clear()
        stalled_ids |= self._stalled_holder_ids
        if stalled_ids >= writers.keys():
            stalled_ids.clear()

        membership = self._membership
        leaf_indexes = set(membership.tree.leaf_indexes).intersection(membership.needed_indexes)
        leaf_hosts = [membership.workers_by_stage[index] for index in leaf_indexes]

        def get_avoided(worker_id: str) -> set[str]:
            if not self._unreachable:
                return stalled_ids | {worker_id}
            # Every worker downstream of the lease holder may have to send rows to the writer.
            sender_ids = {worker_id}
            for routes in self._routes.values():
                sender_ids.update(*[routes.get(key, ()) for key in sender_ids])
            if writers.keys() <= {worker_id}.union(*map(self._get_unreachable, sender_ids)):
                # The others have only segments without rows, which their peers can forward.
                sender_ids = {key for key in sender_ids if any(key in ids for ids in leaf_hosts)}
            return stalled_ids.union([worker_id], *map(self._get_unreachable, sender_ids))

        redirected_ids = {
            key
            for key in (self.unreachable_writer_ids | self._stalled_holder_ids) & writers.keys()
            if writers.keys() - get_avoided(key)
        }
        # Another redirection needs another report, because each one restarts attempts.
        self.unreachable_writer_ids &= redirected_ids
        self._stalled_holder_ids &= redirected_ids
        # This order spreads the lease holders evenly, and repeats after a coordinator restart.
        worker_ids = sorted(
            self._membership.workers.keys() - writers | redirected_ids,
            key=lambda key: (not self._membership.can_hold_leases(key), key),
        )
        self._writers = {key: self._writers.get(key, []) for key in worker_ids}
        fill_routes(self._writers, writers, 1, get_avoided)

    def _list_static_peers(self) -> dict[str, set[str]]:
        # Hashing separates workers with similar ids, which tend to share a host and fail together.
        ring = sorted(self._membership.workers, key=lambda key: (zlib.crc32(key.encode()), key))
        wrapped_ring = ring + ring[:RING_NEIGHBOR_COUNT]
        peer_ids = {}
        for index, worker_id in enumerate(ring, start=1):
            neighbor_ids = set(wrapped_ring[index : index + RING_NEIGHBOR_COUNT])
            peer_ids[worker_id] = neighbor_ids.difference(
                [worker_id], self._get_unreachable(worker_id)
            )
        for routes in self._routes.values():
            for worker_id, consumer_ids in routes.items():
                peer_ids[worker_id].update(consumer_ids)
        return peer_ids

    def _add_dynamic_peers(self, peer_ids: dict[str, set[str]], time_s: float) -> None:
        for worker_id, consumers in self._dynamic_pairs.items():
            peer_ids[worker_id] |= consumers.keys() - self._get_unreachable(worker_id)
        for index in self._routes:
            reports = [
                (key, heartbeat.stages[index]) for key, heartbeat in self._heartbeats.items()
            ]
            surpluses = {key: item.surplus_rate for key, item in reports if item.surplus_rate}
            deficits = {key: item.deficit_rate for key, item in reports if item.deficit_rate}
            if surpluses and deficits:
                is_splittable = self._membership.stages[index].is_splittable
                max_count = self._compute_part_peer_limit() if is_splittable else MAX_PEER_COUNT
                expiry_time_s = time_s + DYNAMIC_PAIR_TIMEOUT_S
                self._match_rates(surpluses, deficits, peer_ids, max_count, expiry_time_s)

    def _compute_part_peer_limit(self) -> int:
        peer_count = min(self.loss_rate.lifetime_s / _MIN_LOSS_INTERVAL_S, MAX_PART_PEER_COUNT)
        return max(MIN_PART_PEER_COUNT, int(peer_count))

    def _match_rates(
        self,
        surpluses: dict[str, float],
        deficits: dict[str, float],
        peer_ids: dict[str, set[str]],
        max_consumer_count: int,
        expiry_time_s: float,
    ) -> None:
        """Let the existing pairs carry what they can, then pair the largest remainders."""

        def transfer_rows(producer_id: str, consumer_id: str) -> None:
            rate = min(surpluses[producer_id], deficits[consumer_id])
            surpluses[producer_id] -= rate
            deficits[consumer_id] -= rate

        for producer_id in surpluses:
            pairs = self._dynamic_pairs.get(producer_id, {})
            for consumer_id in sorted(peer_ids[producer_id] & deficits.keys()):
                transfer_rows(producer_id, consumer_id)
                if consumer_id in pairs:
                    pairs[consumer_id] = expiry_time_s
        # A producer keeps its link while it has no surplus, so it counts against the limit too.
        link_counts = Counter(chain.from_iterable(peer_ids.values()))
        producers = deque(sorted(surpluses, key=lambda key: (-surpluses[key], key)))
        for consumer_id in sorted(deficits, key=lambda key: (-deficits[key], key)):
            for _ in range(MAX_PEER_COUNT - link_counts[consumer_id]):
                while producers and (
                    not surpluses[producers[0]] or len(peer_ids[producers[0]]) >= max_consumer_count
                ):
                    producers.popleft()
                if not (producers and deficits[consumer_id]):
                    break
                producer_id = producers[0]
                if consumer_id in (producer_id, *self._get_unreachable(producer_id)):
                    producers.rotate(-1)
                else:
                    transfer_rows(producer_id, consumer_id)
                    peer_ids[producer_id].add(consumer_id)
                    self._dynamic_pairs.setdefault(producer_id, {})[consumer_id] = expiry_time_s
