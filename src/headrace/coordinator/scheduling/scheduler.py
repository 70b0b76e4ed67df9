"""Decides which worker gets which inputs: leases, retries, revocation and speculation."""

import math
from dataclasses import dataclass

from pyroaring import BitMap

from headrace.coordinator.commands import LEASE_MESSAGE_BYTES, Outbox
from headrace.coordinator.scheduling.demand import DemandIndex, SuspensionReason
from headrace.coordinator.scheduling.intervals import compute_min_bundle_age
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.scheduling.speculation import Speculator
from headrace.protocol.control import (
    CancelInputs,
    Heartbeat,
    RequestLease,
    RevokeInputs,
    StartTrial,
)
from headrace.protocol.job import WorkerSpec

MAX_LEASE_COUNT = 8192
# This many of the oldest inputs that a worker has lost are leased again at once.
MAX_PUSHED_COUNT = 256
REVOCATION_TIMEOUT_S = 1.0
# Counted from when the bundles that were open at the start of the ending have closed.
SPECULATION_DELAY_S = 0.5
# Every change of `is_ending` is sent to all workers, so it outlasts its condition by this long.
ENDING_HYSTERESIS_S = 1.0


@dataclass(slots=True)
class _Revocation:
    recipient_id: str
    count: int
    remaining_count: int
    deadline_s: float


class Scheduler:
    """The lease policy of one run. Call `dispatch_leases` after each event."""

    def __init__(
        self,
        run_id: str,
        leases: LeaseTable,
        membership: Membership,
        outbox: Outbox,
    ) -> None:
        self._run_id = run_id
        self._leases = leases
        self._membership = membership
        self._outbox = outbox
        self._demand = DemandIndex()
        self._speculator = Speculator(leases, membership)
        self._revocations: dict[str, _Revocation] = {}
        # The workers that the next dispatch considers for copies.
        self._changed_workers: dict[str, None] = {}
        self._oversized_positions = BitMap()
        self._requeued = BitMap()
        self.isolating_ids: set[str] = set()
        self.max_lease_count = MAX_LEASE_COUNT
        self._ending_start_s = math.inf
        self._ending_expiry_s = -math.inf

    @property
    def is_ending(self) -> bool:
        """Whether nothing is available and some worker has no unstarted inputs."""
        return self._ending_start_s < math.inf

    def add_worker(self, spec: WorkerSpec, reported_positions: BitMap) -> None:
        """Adopt the worker's inputs, and cancel those with an outcome or another holder."""
        adopted = BitMap()
        if self._membership.can_hold_leases(spec.worker_id):
            adopted = self._leases.select_unleased(reported_positions)
            adopted -= self._leases.exclusive
            self._leases.add_lease(spec.worker_id, adopted)
            self._demand.add_worker(spec.worker_id, len(adopted))
            self._speculator.add_worker(spec.worker_id, spec.cpu_count)
        if cancelled := reported_positions - adopted:
            self._outbox.send_message(spec.worker_id, CancelInputs(self._run_id, cancelled))

    def remove_worker(self, worker_id: str) -> None:
        """Give the worker no more inputs. It keeps those that it holds."""
        self._end_revocation(worker_id)
        self.isolating_ids.discard(worker_id)
        self._demand.remove_worker(worker_id)
        self._speculator.remove_worker(worker_id)

    def can_lease(self, worker_id: str) -> bool:
        return worker_id in self._demand and not self._demand.is_suspended(worker_id, "concurrency")

    def vacate_worker(self, worker_id: str, reason: SuspensionReason) -> None:
        """Take the worker's unstarted inputs, and ignore its requests until `resume_worker`."""
        self._demand.set_suspended(worker_id, reason, True)
        if reason == "isolation":
            self.isolating_ids.add(worker_id)
        if held := self._leases.get_positions(worker_id):
            self._outbox.send_message(worker_id, RevokeInputs(self._run_id, len(held)))

    def resume_worker(self, worker_id: str, reason: SuspensionReason) -> None:
        self._demand.set_suspended(worker_id, reason, False)
        if reason == "isolation":
            self.isolating_ids.discard(worker_id)

    def list_retry_candidates(self) -> list[str]:
        """Return a few workers that may get inputs, those with recent successes first."""
        return list(filter(self._accepts_inputs, self._demand.list_retry_candidates()))

    def set_share(self, worker_id: str, has_share: bool) -> None:
        self._demand.set_suspended(worker_id, "concurrency", not has_share)

    def set_record_size(self, record_bytes: int) -> None:
        """Keep leases within one message, because a worker asks again after each `GrantLease`."""
        fitting_count = int(0.9 * LEASE_MESSAGE_BYTES / max(record_bytes, 1))
        self.max_lease_count = max(1, min(fitting_count, MAX_LEASE_COUNT))

    def record_request(self, worker_id: str, request: RequestLease) -> None:
        self._demand.update_worker(worker_id, request.unstarted_count, request.count)
        self._changed_workers[worker_id] = None

    def record_heartbeat(self, worker_id: str, heartbeat: Heartbeat) -> None:
        if worker_id in self._demand:
            self._speculator.record_heartbeat(worker_id, heartbeat.stages)
            self._demand.update_worker(worker_id, heartbeat.unstarted_count)
            is_idle = heartbeat.is_idle and not heartbeat.is_writer_stalled
            self._speculator.record_activity(worker_id, is_idle=is_idle)
            self._speculator.set_flushing(worker_id, heartbeat.is_flushing)
            self._changed_workers[worker_id] = None

    def copy_stalled_input(self, worker_id: str, position: int, time_s: float) -> None:
        """Near the end, overlap the two attempts that an input needs if it hangs on `worker_id`."""
        leases = self._leases
        if leases.available or position not in leases.leased or position in leases.exclusive:
            return
        for key in self.list_retry_candidates():
            if key != worker_id and position not in leases.get_positions(key):
                if self._speculator.take_first_copy(position, time_s):
                    self._demand.record_retry(key)
                    self.grant_lease(key, BitMap([position]))
                return

    def release_inputs(self, worker_id: str, positions: BitMap) -> BitMap:
        """Take `positions` from the worker; withhold and return those without another holder."""
        released = self._leases.release_lease(worker_id, positions)
        self._record_release(worker_id)
        return released

    def return_inputs(self, worker_id: str, positions: BitMap, *, is_lost: bool) -> None:
        """Requeue inputs. Lost ones are leased at once, and revoked ones go to their recipient."""
        returned_count = len(positions)
        released = self.release_inputs(worker_id, positions)
        self._leases.requeue_positions(released)
        if is_lost:
            self._requeued |= released[:MAX_PUSHED_COUNT]
        elif revocation := self._end_revocation(worker_id):
            has_more = returned_count >= revocation.count
            self._demand.update_worker(worker_id, revocation.remaining_count if has_more else 0)
            ordinary = released & self._leases.available
            if ordinary and self._accepts_inputs(revocation.recipient_id):
                self.grant_lease(revocation.recipient_id, ordinary[: revocation.count])

    def lease_oversized_input(self, position: int, worker_ids: list[str]) -> None:
        """Lease a released input to the first of `worker_ids` that can take it, or requeue it."""
        positions = BitMap([position])
        for worker_id in filter(self._accepts_inputs, worker_ids):
            if position not in self._leases.get_positions(worker_id):
                self._oversized_positions.add(position)
                self.grant_lease(worker_id, positions)
                return
        self._leases.requeue_positions(self._leases.select_unleased(positions))

    def grant_lease(self, worker_id: str, positions: BitMap) -> None:
        self._leases.add_lease(worker_id, positions)
        unstarted_count = self._demand.get_unstarted_count(worker_id) + len(positions)
        self._demand.update_worker(worker_id, unstarted_count, requested_count=0)
        self._update_suspensions(worker_id)
        self._speculator.record_activity(worker_id, is_idle=False)
        self._outbox.send_lease(worker_id, self._run_id, positions)

    def grant_trial(self, worker_id: str, trial: StartTrial) -> None:
        """Lease the suspects, which cannot be revoked, and send the controls with them."""
        self._leases.add_lease(worker_id, trial.suspects)
        self._demand.record_retry(worker_id)
        self._speculator.record_activity(worker_id, is_idle=False)
        self._outbox.send_message(worker_id, trial)
        self._outbox.send_lease(worker_id, self._run_id, trial.suspects | trial.controls)

    def complete_inputs(self, positions: BitMap, writer_id: str | None = None) -> None:
        """Record outcomes, and cancel them on every holder but `writer_id`."""
        for worker_id, held in self._leases.complete_positions(positions).items():
            self._record_release(worker_id)
            if worker_id != writer_id:
                self._outbox.send_message(worker_id, CancelInputs(self._run_id, held))
            if writer_id is not None:
                self._demand.record_success(worker_id)

    def dispatch_leases(self, time_s: float) -> None:
        """Make every grant and revocation that is due."""
        changed_workers, self._changed_workers = self._changed_workers, {}
        for worker_id in filter(self._accepts_inputs, changed_workers):
            if positions := self._take_copies(worker_id, time_s):
                self.grant_lease(worker_id, positions)
        self._serve_requests()
        self._push_requeued_inputs()
        if not self._leases.available:
            self._revoke_for_starved_workers(time_s)
        if not self._leases.available and self._demand.has_empty_backlog:
            self._ending_start_s = min(self._ending_start_s, time_s)
            self._ending_expiry_s = time_s + ENDING_HYSTERESIS_S
        elif time_s >= self._ending_expiry_s:
            self._ending_start_s = math.inf

    def expire_timeouts(self, time_s: float) -> None:
        self._speculator.handle_tick(time_s)
        for worker_id, positions in self._speculator.take_stuck_suspects().items():
            self._outbox.send_message(worker_id, CancelInputs(self._run_id, positions))
            self.release_inputs(worker_id, positions)
        for worker_id, revocation in list(self._revocations.items()):
            if time_s >= revocation.deadline_s:
                self._end_revocation(worker_id)
                # The worker may be paused. It is not asked again until it reports a backlog.
                self._demand.update_worker(worker_id, unstarted_count=0)

    def _accepts_inputs(self, worker_id: str) -> bool:
        return self.can_lease(worker_id) and worker_id not in self.isolating_ids

    def _get_lease_limit(self, worker_id: str) -> int:
        return min(self._demand.get_requested_count(worker_id), self.max_lease_count)

    def _serve_requests(self) -> None:
        while self._leases.available and (worker_id := self._demand.find_requester()):
            fair_share = math.ceil(self._leases.available_count / len(self._demand))
            count = min(fair_share, self._get_lease_limit(worker_id))
            self.grant_lease(worker_id, self._leases.select_available(count))

    def _push_requeued_inputs(self) -> None:
        """Lease lost inputs without a request, which a worker with a backlog sends only late."""
        if not self._requeued:
            return
        positions, self._requeued = self._requeued & self._leases.available, BitMap()
        candidates = self._demand.list_backlogged_workers(self.max_lease_count)
        # A reported backlog is out of date once everything that the worker held has an outcome.
        worker_ids = list(filter(self._leases.get_positions, candidates))
        for index, worker_id in enumerate(worker_ids[: len(positions)]):
            self._demand.record_retry(worker_id)
            self.grant_lease(worker_id, positions[index :: len(worker_ids)][: self.max_lease_count])

    def _take_copies(self, worker_id: str, time_s: float) -> BitMap | None:
        if self._leases.available:
            return None
        bundle_age_s = compute_min_bundle_age(len(self._membership.workers), is_ending=True)
        if time_s < self._ending_start_s + bundle_age_s + SPECULATION_DELAY_S:
            return None
        max_count = self._get_lease_limit(worker_id)
        is_starved = max_count > 0 and not self._demand.get_unstarted_count(worker_id)
        if is_starved and (
            copies := self._speculator.take_silent_copies(worker_id, time_s, max_count)
        ):
            return copies
        return self._speculator.take_copies(worker_id, time_s, self.max_lease_count)

    def _revoke_for_starved_workers(self, time_s: float) -> None:
        while (recipient_id := self._demand.find_starved_worker()) and (
            source_id := self._demand.find_largest_backlog()
        ):
            unstarted_count = self._demand.get_unstarted_count(source_id)
            # Rounding up for a busy recipient would pass the last input back and forth.
            half_count = (unstarted_count + self._speculator.is_idle(recipient_id)) // 2
            count = min(half_count, self._get_lease_limit(recipient_id))
            if count == 0:
                return
            self._end_revocation(source_id)
            self._revocations[source_id] = _Revocation(
                recipient_id, count, unstarted_count - count, time_s + REVOCATION_TIMEOUT_S
            )
            for worker_id in (source_id, recipient_id):
                self._demand.set_suspended(worker_id, "revocation", True)
            self._outbox.send_message(source_id, RevokeInputs(self._run_id, count))

    def _end_revocation(self, source_id: str) -> _Revocation | None:
        if revocation := self._revocations.pop(source_id, None):
            for worker_id in (source_id, revocation.recipient_id):
                self._demand.set_suspended(worker_id, "revocation", False)
        return revocation

    def _update_suspensions(self, worker_id: str) -> None:
        has_oversized = self._oversized_positions.intersect(self._leases.get_positions(worker_id))
        self._demand.set_suspended(worker_id, "oversized", has_oversized)

    def _record_release(self, worker_id: str) -> None:
        self._update_suspensions(worker_id)
        self._changed_workers[worker_id] = None
