"""Decides which worker gets which inputs: leases, retries, revocation and speculation."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from itertools import filterfalse

from pyroaring import BitMap

from headrace.coordinator.commands import LEASE_MESSAGE_BYTES, Outbox
from headrace.coordinator.history import EventHistory
from headrace.coordinator.scheduling.demand import DemandIndex, SuspensionReason
from headrace.coordinator.scheduling.intervals import compute_min_bundle_age
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.scheduling.speculation import Speculator
from headrace.protocol.messages.control import (
    AttemptOptions,
    AttemptRole,
    CanaryRole,
    CancelInputs,
    ExpediteInputs,
    Heartbeat,
    RequestLease,
    RevokeInputs,
    StartCanaries,
)
from headrace.protocol.messages.job import WorkerSpec

MAX_LEASE_COUNT = 8192
# The inputs of one loss are spread over up to this many workers, so that all start within seconds.
RECOVERY_WORKER_COUNT = 64
_RETRY_CANDIDATE_COUNT = 8
REVOCATION_TIMEOUT_S = 1.0
# Counted from when the bundles that were open at the start of the ending have closed.
SPECULATION_DELAY_S = 0.5
# A search for copies visits every worker, so a large cluster makes fewer than one per tick.
SPECULATION_INTERVAL_PER_WORKER_S = 0.001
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
        history: EventHistory,
    ) -> None:
        self._run_id = run_id
        self._leases = leases
        self._membership = membership
        self._outbox = outbox
        self._history = history
        self._demand = DemandIndex()
        self._speculator = Speculator(leases, membership)
        self._revocations: dict[str, _Revocation] = {}
        self._oversized_positions = BitMap()
        # Lost inputs that are due a lease, and those that have had it but have no outcome yet.
        self._lost = BitMap()
        self._recovering = BitMap()
        # How many losses have added to `_lost`.
        self._loss_count = 0
        # The workers that have left since the latest tick.
        self._removed_ids: set[str] = set()
        self._waiting_positions: dict[str, BitMap] = {}
        self.isolating_ids: set[str] = set()
        self.max_lease_count = MAX_LEASE_COUNT
        # Returns whether a worker can find new inputs, and so takes none from another worker.
        self.has_own_supply: Callable[[str], bool] = lambda _: False
        self._ending_start_s = math.inf
        self._ending_expiry_s = self._next_speculation_s = -math.inf

    @property
    def is_ending(self) -> bool:
        """Whether nothing is available and some worker has no unstarted inputs."""
        return self._ending_start_s < math.inf

    @property
    def holder_count(self) -> int:
        """The workers that can hold leases."""
        return len(self._demand)

    def list_isolated_workers(self) -> set[str]:
        """Return those of `isolating_ids` that have finished their ordinary inputs."""
        leases = self._leases
        return {key for key in self.isolating_ids if leases.get_positions(key) <= leases.exclusive}

    def add_worker(self, spec: WorkerSpec, reported_positions: BitMap) -> None:
        """Adopt the worker's inputs, and cancel those with an outcome or another holder."""
        adopted = BitMap()
        self._speculator.add_worker(spec.worker_id)
        if self._membership.can_hold_leases(spec.worker_id):
            adopted = self._leases.select_unleased(reported_positions)
            adopted -= self._leases.exclusive
            self._leases.add_lease(spec.worker_id, adopted)
            self._demand.add_worker(spec.worker_id, len(adopted))
            is_candidate = spec.worker_id in self._membership.candidate_ids
            self._demand.set_suspended(spec.worker_id, "check", is_candidate)
        if cancelled := reported_positions - adopted:
            self._outbox.send_message(spec.worker_id, CancelInputs(self._run_id, cancelled))

    def remove_worker(self, worker_id: str) -> None:
        """Give the worker no more inputs. It keeps those that it holds."""
        self._end_revocation(worker_id)
        self._removed_ids.add(worker_id)
        self.isolating_ids.discard(worker_id)
        self._demand.remove_worker(worker_id)
        self._speculator.remove_worker(worker_id)

    def can_lease(self, worker_id: str) -> bool:
        is_admitted = worker_id in self._demand and not self.is_suspended(worker_id, "check")
        return is_admitted and not self.is_suspended(worker_id, "concurrency")

    def accepts_inputs(self, worker_id: str) -> bool:
        is_avoided = worker_id in self.isolating_ids or self.is_suspended(worker_id, "partition")
        return self.can_lease(worker_id) and not is_avoided

    def holds_leases(self, worker_id: str) -> bool:
        return worker_id in self._demand

    def is_supplied(self, worker_id: str) -> bool:
        """Return whether the worker gets ordinary inputs when it asks for them."""
        reasons: tuple[SuspensionReason, ...] = ("failures", "stall")
        is_avoided = any(self.is_suspended(worker_id, reason) for reason in reasons)
        return self.accepts_inputs(worker_id) and not is_avoided

    def get_demand(self, worker_id: str) -> tuple[int, int]:
        """Return the worker's unstarted inputs, and how many more it has requested."""
        demand = self._demand
        return demand.get_unstarted_count(worker_id), demand.get_requested_count(worker_id)

    def is_suspended(self, worker_id: str, reason: SuspensionReason) -> bool:
        return worker_id in self._demand and self._demand.is_suspended(worker_id, reason)

    def suspend_worker(self, worker_id: str, reason: SuspensionReason) -> None:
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
        return list(
            filter(self.accepts_inputs, self._demand.list_candidates(_RETRY_CANDIDATE_COUNT))
        )

    def set_share(self, worker_id: str, has_share: bool) -> None:
        self._demand.set_suspended(worker_id, "concurrency", not has_share)

    def exclude_from_copies(self, list_positions: Callable[[], BitMap]) -> None:
        """Copy no input that `list_positions` returns: it is finished, but has no outcome yet."""
        self._speculator.list_finished_positions = list_positions

    def set_record_size(self, record_bytes: int) -> None:
        """Keep leases within one message, because a worker asks again after each `GrantLease`."""
        fitting_count = int(0.9 * LEASE_MESSAGE_BYTES / max(record_bytes, 1))
        self.max_lease_count = max(1, min(fitting_count, MAX_LEASE_COUNT))

    def record_request(self, worker_id: str, request: RequestLease) -> None:
        self._demand.update_worker(worker_id, request.unstarted_count, request.count)

    def record_heartbeat(self, worker_id: str, heartbeat: Heartbeat, time_s: float) -> None:
        if len(heartbeat.stages) == len(self._membership.stages):
            self._speculator.record_heartbeat(
                worker_id, heartbeat, time_s, is_ending=self.is_ending
            )
        self._demand.update_worker(worker_id, heartbeat.unstarted_count)
        # Otherwise it would take back, by revocation, the copies of its own inputs.
        self._demand.set_suspended(worker_id, "stall", heartbeat.is_writer_stalled)
        # Its share of the first stage went to another worker while it was disconnected.
        if (
            heartbeat.unstarted_count
            and worker_id in self._demand
            and not self.can_lease(worker_id)
        ):
            self._outbox.send_message(
                worker_id, RevokeInputs(self._run_id, heartbeat.unstarted_count)
            )
        self._waiting_positions[worker_id] = heartbeat.waiting_positions or BitMap()

    def list_started_positions(self, worker_id: str) -> BitMap:
        """Return the inputs that the worker holds and may have started."""
        waiting = self._waiting_positions.get(worker_id, BitMap())
        return self._leases.get_positions(worker_id) - waiting

    def release_inputs(self, worker_id: str, positions: BitMap) -> BitMap:
        """Take `positions` from the worker; withhold and return those without another holder."""
        if waiting := self._waiting_positions.pop(worker_id, BitMap()) - positions:
            self._waiting_positions[worker_id] = waiting
        released = self._leases.release_lease(worker_id, positions)
        self._update_suspensions(worker_id)
        return released

    def return_inputs(self, worker_id: str, positions: BitMap, *, is_lost: bool) -> None:
        """Requeue inputs. Lost work is leased at once, and revoked ones go to their recipient."""
        returned_count = len(positions)
        waiting = self._waiting_positions.get(worker_id, BitMap())
        released = self.release_inputs(worker_id, positions)
        self._leases.requeue_positions(released)
        if not self.accepts_inputs(worker_id):
            self._lost |= released & self._recovering
        if is_lost:
            self._lost |= released - waiting
            self._loss_count += 1
        elif revocation := self._end_revocation(worker_id):
            has_more = returned_count >= revocation.count
            self._demand.update_worker(worker_id, revocation.remaining_count if has_more else 0)
            ordinary = released & self._leases.available
            if ordinary and self.accepts_inputs(revocation.recipient_id):
                self.grant_lease(revocation.recipient_id, ordinary[: revocation.count])

    def cancel_inputs(self, worker_id: str) -> None:
        """Requeue all inputs of a worker that cannot finish them."""
        if positions := self._leases.get_positions(worker_id).copy():
            self._outbox.send_message(worker_id, CancelInputs(self._run_id, positions))
            self.return_inputs(worker_id, positions, is_lost=True)

    def restart_inputs(self, positions: BitMap) -> None:
        """Cancel and requeue the attempts at `positions`, which may still run for other tables."""
        for worker_id, held in self._leases.find_holders(positions).items():
            self._outbox.send_message(worker_id, CancelInputs(self._run_id, held))
            self.return_inputs(worker_id, held, is_lost=False)

    def lease_oversized_input(self, worker_id: str, position: int, options: AttemptOptions) -> None:
        """Lease a released input to a worker, which gets no other inputs while it holds that."""
        self._oversized_positions.add(position)
        self.expedite_inputs(worker_id, BitMap([position]), "urgent", options)

    def grant_lease(self, worker_id: str, positions: BitMap) -> None:
        self._speculator.record_lease(worker_id)
        self._leases.add_lease(worker_id, positions)
        unstarted_count = self._demand.get_unstarted_count(worker_id) + len(positions)
        self._demand.update_worker(worker_id, unstarted_count, requested_count=0)
        self._update_suspensions(worker_id)
        self._outbox.send_lease(self._membership.workers[worker_id], self._run_id, positions)

    def expedite_inputs(
        self,
        worker_id: str,
        positions: BitMap,
        role: AttemptRole = "urgent",
        options: AttemptOptions | None = None,
    ) -> None:
        """Lease `positions`, which the worker then starts before its backlog."""
        message = ExpediteInputs(self._run_id, positions.copy(), role, options)
        self._outbox.send_message(worker_id, message)
        self.grant_lease(worker_id, positions)

    def retry_inputs(
        self,
        worker_id: str,
        positions: BitMap,
        role: AttemptRole,
        options: AttemptOptions | None = None,
    ) -> None:
        """Expedite `positions`, and prefer other workers for the next retries."""
        if options and options.timeout_stage_index is not None:
            self._speculator.hanging |= positions
        self._demand.record_retry(worker_id)
        self.expedite_inputs(worker_id, positions, role, options)

    def grant_canaries(
        self,
        worker_id: str,
        group_id: int,
        positions: BitMap,
        table_mask: int,
        role: CanaryRole,
        options: AttemptOptions | None = None,
    ) -> None:
        """Send inputs that have an outcome in the tables of `table_mask`, and so need no lease."""
        self._demand.record_retry(worker_id)
        message = StartCanaries(self._run_id, group_id, positions, role, options)
        self._outbox.send_message(worker_id, message)
        spec, is_repetition = self._membership.get_spec(worker_id), role not in ("canary", "replay")
        self._outbox.send_lease(
            spec, self._run_id, positions, table_mask=table_mask, is_repetition=is_repetition
        )

    def complete_inputs(self, positions: BitMap, writer_id: str | None = None) -> None:
        """Record outcomes, and cancel them on every holder but `writer_id`."""
        self._recovering -= positions
        self._speculator.hanging -= positions
        for worker_id, held in self._leases.complete_positions(positions).items():
            self._update_suspensions(worker_id)
            if worker_id != writer_id:
                self._outbox.send_message(worker_id, CancelInputs(self._run_id, held))
            if writer_id is not None:
                self._demand.record_success(worker_id)

    def dispatch_leases(self, time_s: float) -> None:
        """Make every grant and revocation that is due."""
        # After several losses, more closed connections may be queued. A tick follows all of them.
        if self._lost and len(self._removed_ids) <= 1:
            self._expedite_lost_inputs()
        self._serve_requests()
        if not self._leases.available:
            self._revoke_for_starved_workers(time_s)
        if not (self._leases.available or self._leases.is_open) and self._demand.has_empty_backlog:
            self._ending_start_s = min(self._ending_start_s, time_s)
            self._ending_expiry_s = time_s + ENDING_HYSTERESIS_S
        elif time_s >= self._ending_expiry_s:
            self._ending_start_s = math.inf

    def handle_tick(self, time_s: float) -> None:
        self._membership.clear_scan_results()
        self._removed_ids.clear()
        self._speculator.advance_clock(time_s)
        bundle_age_s = compute_min_bundle_age(len(self._membership.workers), is_ending=True)
        start_s = self._ending_start_s + bundle_age_s + SPECULATION_DELAY_S
        if time_s >= max(start_s, self._next_speculation_s):
            self._next_speculation_s = (
                time_s + SPECULATION_INTERVAL_PER_WORKER_S * self.holder_count
            )
            self._lease_copies()
        for worker_id, positions in self._speculator.take_stuck_suspects().items():
            self._outbox.send_message(worker_id, CancelInputs(self._run_id, positions))
            self.release_inputs(worker_id, positions)
        for worker_id, revocation in list(self._revocations.items()):
            if time_s >= revocation.deadline_s:
                self._end_revocation(worker_id)
                # The worker may be paused. It is not asked again until it reports a backlog.
                self._demand.update_worker(worker_id, unstarted_count=0)

    def _get_lease_limit(self, worker_id: str) -> int:
        return min(self._demand.get_requested_count(worker_id), self.max_lease_count)

    def _serve_requests(self) -> None:
        while self._leases.available and (worker_id := self._demand.find_requester()):
            fair_share = math.ceil(self._leases.available_count / len(self._demand))
            count = min(fair_share, self._get_lease_limit(worker_id))
            index = self._demand.get_index(worker_id)
            positions = self._leases.select_available(count, index, len(self._demand))
            self.grant_lease(worker_id, positions)

    def _expedite_lost_inputs(self) -> None:
        """Lease lost inputs to healthy workers, which start them before their backlogs."""
        positions, self._lost = self._lost & self._leases.available, BitMap()
        self._recovering |= positions
        max_count, self._loss_count = RECOVERY_WORKER_COUNT * max(self._loss_count, 1), 0
        candidates = self._demand.list_successful_workers(max_count)
        worker_ids = list(filterfalse(self._speculator.is_silent, candidates))
        # Workers often fail together, and a second loss would make these inputs suspects.
        worker_ids = list(filterfalse(self._speculator.is_overdue, worker_ids)) or worker_ids
        # Interleaved shares would each touch all blocks of the manifest and of the lease table.
        share_count, lost_count = min(len(worker_ids), len(positions)), len(positions)
        for index, worker_id in enumerate(worker_ids[:share_count]):
            start, stop = (lost_count * rank // share_count for rank in (index, index + 1))
            share = positions[start : min(stop, start + self.max_lease_count)]
            self.retry_inputs(worker_id, share, "recovered")

    def _lease_copies(self) -> None:
        starved_ids = self._demand.list_starved_workers()
        copies, reasons = self._speculator.plan_copies(starved_ids, self.max_lease_count)
        for worker_id, positions in copies:
            self.grant_lease(worker_id, positions)
        if count := sum(len(positions) for _, positions in copies):
            text = f"copied {count} inputs from workers that are {' or '.join(sorted(reasons))}"
            self._history.record_event("inputs_copied", text, repeated_count=count)

    def _revoke_for_starved_workers(self, time_s: float) -> None:
        def is_ignored(worker_id: str) -> bool:
            # A stuck worker would take back the copies of its own inputs.
            return self.has_own_supply(worker_id) or self._speculator.is_stuck(worker_id)

        while (recipient_id := self._demand.find_starved_worker(is_ignored)) and (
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
