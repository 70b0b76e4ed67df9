"""Decides from an input's record how and where its next attempt runs.

| The record has                         | The next attempt runs                                  |
|----------------------------------------|--------------------------------------------------------|
| a failure                              | before other inputs, on another worker                 |
| a failure beside other rows            | in no batch with them, and then in a healthy executor  |
| a crash or a timeout                   | row by row, where an executor may be lost              |
| a shortage of memory                   | on a larger worker                                     |
| unexplained losses, or enough kills    | in a group, and then alone: see `isolation.py`         |
"""

from collections import defaultdict
from collections.abc import Callable

from pyroaring import BitMap

from headrace.coordinator.attribution.deaths import DeathLog
from headrace.coordinator.attribution.evidence import StageEvidence
from headrace.coordinator.attribution.isolation import SuspectLeases
from headrace.coordinator.attribution.records import FailureRecord, PolicyContext
from headrace.protocol.messages.control import AttemptOptions, AttemptRole
from headrace.protocol.messages.job import StageSpec, WorkerSpec
from headrace.units import format_size

# One worker starts this many inputs of a round at once. The others are leased like new inputs.
_MAX_EXPEDITED_COUNT = 256
# Up to this many inputs of a round that cost an executor each are spread over the workers.
_MAX_SPREAD_COUNT = 8
# An input becomes a probe after this many failures in a row in executors that may be broken.
_MAX_UNHEALTHY_COUNT = 3
# Rows cannot leave the fused stages of a reordered pool, nor can those that do not pickle. So this
# many attempts that named a larger host, and failed on a smaller worker, give an entry.
_MAX_MISROUTED_COUNT = 5
# Fewer oversized inputs wait for all others before they move a share of `max_concurrency`.
_SHARE_MOVE_COUNT = 32


class Escalation:
    def __init__(self, context: PolicyContext) -> None:
        self._context = context
        # The inputs that have exceeded a budget, and the stages in which any has.
        self._oversized = BitMap()
        self._oversized_indexes: set[int] = set()
        self.deaths = DeathLog(context, self._oversized)
        self.suspects = SuspectLeases(context, self.deaths)
        # Those that no worker can take now, by the stage index and budget of their latest failure.
        self._deferred: dict[tuple[int, int], BitMap] = {}

    def start_round(
        self,
        stage: StageEvidence,
        positions: BitMap,
        worker_id: str,
        select_worker: Callable[[int], str | None],
        time_s: float,
    ) -> None:
        """Run the waiting inputs at `positions` again, on the worker unless they need their own."""
        context, spec = self._context, stage.spec
        roles: dict[AttemptRole, list[int]] = {"probe": [], "isolated": [], "urgent": []}
        is_blocking, spread = not (spec.is_async or _is_expanded(spec)), []
        for position in positions:
            record = context.records[position]
            kind = record.report.failure.kind
            is_ambiguous = kind == "killed" and not record.has_failed_in_isolation
            if is_ambiguous and stage.needs_one_failure(record):
                self.suspects.killed.add(position)
            if record.unhealthy_count >= _MAX_UNHEALTHY_COUNT and not roles["probe"]:
                roles["probe"].append(position)
            else:
                roles["isolated" if _needs_own_batch(stage, record) else "urgent"].append(position)
            if (kind == "timeout" and is_blocking) or (kind == "crash" and spec.resources):
                spread.append(position)
        self.suspects.update_suspects()
        for position in spread if len(spread) <= _MAX_SPREAD_COUNT else ():
            host_id = select_worker(position) or worker_id
            self.retry_inputs(stage, BitMap([position]), host_id, "probe", time_s)
        for role, members in roles.items():
            expedited = (BitMap(members) & stage.waiting)[:_MAX_EXPEDITED_COUNT]
            self.retry_inputs(stage, expedited, worker_id, role, time_s)
        # An executor tracks its row only for expedited inputs, so those without one keep waiting.
        remaining = context.leases.select_unleased(BitMap(roles["urgent"]) & stage.waiting)
        remaining = BitMap(
            [key for key in remaining if context.records[key].report.failure.row_key is not None]
        )
        stage.waiting -= remaining
        context.leases.requeue_positions(remaining)

    def retry_inputs(
        self,
        stage: StageEvidence,
        positions: BitMap,
        worker_id: str,
        role: AttemptRole,
        time_s: float,
    ) -> None:
        """Lease held inputs, each with the options that its record calls for."""
        context, spec, leases = self._context, stage.spec, self._context.leases
        stage.waiting -= positions
        groups: defaultdict[tuple[float, tuple[int, ...], str], BitMap] = defaultdict(BitMap)
        for position in positions - leases.exclusive - leases.get_positions(worker_id):
            record = context.records[position]
            timeout_s = stage.grant_timeout(record, time_s) if spec.is_retried else 0.0
            groups[timeout_s, record.row_barriers, record.report.failure.kind].add(position)
        for (timeout_s, row_barriers, kind), group in groups.items():
            is_hanging = kind == "timeout" and role == "probe" and not _is_expanded(spec)
            options = AttemptOptions(
                timeout_s,
                row_barriers=row_barriers,
                timeout_stage_index=stage.index if is_hanging else None,
                suspect_stage_index=stage.index if kind in ("crash", "timeout") else None,
            )
            # An executor knows the attempt of a batch only if the batch has no other.
            is_alone = bool(timeout_s) and role == "urgent" and spec.kind == "map_batches"
            context.scheduler.retry_inputs(
                worker_id,
                group,
                "isolated" if is_alone else role,
                None if options == AttemptOptions() else options,
            )

    def record_shortage(self, record: FailureRecord) -> None:
        """Take an input that has exceeded a budget. An entry needs the largest that is expected."""
        membership, failure = self._context.hosts.membership, record.report.failure
        index = membership.find_stage_index(failure.stage)
        self._oversized.add(record.report.position)
        self._oversized_indexes.add(index)
        record.failed_bytes = record.failed_bytes or {}
        spec = membership.workers.get(failure.worker_id)
        previous_bytes = record.failed_bytes.get(index, 0)
        record.failed_bytes[index] = max(previous_bytes, spec.memory_bytes if spec else 0)
        is_misrouted = record.report.has_hosts and record.failed_bytes[index] == previous_bytes
        record.misrouted_count += is_misrouted
        record.is_retryable = False

    def retry_oversized_input(self, record: FailureRecord, time_s: float) -> None:
        context, hosts, position = self._context, self._context.hosts, record.report.position
        failed_bytes = record.failed_bytes or {}
        index = hosts.membership.find_stage_index(record.report.failure.stage)
        if record.report.failure.kind != "oversized":
            return
        key = (index, failed_bytes[index])
        if record.misrouted_count >= _MAX_MISROUTED_COUNT or not hosts.expects_larger_budget(
            *key, time_s
        ):
            context.rejected.append(record)
            return
        host_ids = {
            stage_index: candidates[position % len(candidates)]
            for stage_index, size_bytes in failed_bytes.items()
            if (candidates := hosts.list_larger_hosts(stage_index, size_bytes))
        }
        if index in host_ids:
            holder_ids, options = hosts.plan_route(host_ids, host_ids[index])
            for holder_id in holder_ids:
                if position in context.leases.exclusive:
                    self.suspects.lease_suspects(holder_id, time_s)
                    return
                if position not in context.leases.get_positions(holder_id):
                    context.scheduler.lease_oversized_input(holder_id, position, options)
                    return
        record.is_retryable = True  # If it is rejected from here, the larger worker was lost.
        self._deferred.setdefault(key, BitMap()).add(position)

    def handle_tick(self, time_s: float) -> None:
        context, hosts, leases = self._context, self._context.hosts, self._context.leases
        self.deaths.handle_tick(time_s)
        self.suspects.handle_tick()
        # The largest workers may be crashing in a loop, so a few inputs move no share at once.
        needs_shares = len(self._oversized) >= _SHARE_MOVE_COUNT or (
            self._oversized and not leases.available and leases.leased <= self._oversized
        )
        hosts.prefer_large_workers(self._oversized_indexes if needs_shares else set())
        due = leases.select_unleased(self._oversized & leases.exclusive)
        for key, positions in list(self._deferred.items()):
            is_expected = positions and hosts.expects_larger_budget(*key, time_s)
            if not is_expected or hosts.list_larger_hosts(*key):
                due |= self._deferred.pop(key)
        for position in due:
            self.retry_oversized_input(context.records[position], time_s)

    def list_deferred_positions(self) -> BitMap:
        """Return the inputs that wait for a larger worker."""
        return BitMap.union(BitMap(), BitMap(), *self._deferred.values())

    def describe_wait(self) -> str:
        """Return the status message if all remaining inputs wait for a larger worker, or ""."""
        positions = self.list_deferred_positions()
        if not positions or not self._context.leases.outstanding <= positions:
            return ""
        index, failed_bytes = max(self._deferred)
        return (
            f"{len(positions)} inputs are waiting for a worker with more than "
            f"{format_size(failed_bytes)} for stage {self._context.stages[index].name!r}"
        )

    def is_awaited_worker(self, spec: WorkerSpec) -> bool:
        """Return whether a deferred input could be retried on the worker."""
        return any(
            spec.memory_bytes > failed_bytes and spec.can_run(self._context.stages[index])
            for (index, failed_bytes), positions in self._deferred.items()
            if positions
        )

    def forget_positions(self, positions: BitMap) -> None:
        for subset in (self._oversized, self.suspects.killed, *self._deferred.values()):
            subset -= positions
        self.deaths.forget_shared_losses(positions)


def _is_expanded(spec: StageSpec) -> bool:
    """Return whether the stage repeats its calls in place, and gets its rows from a flat_map."""
    return spec.is_retried and not spec.is_splittable


def _needs_own_batch(stage: StageEvidence, record: FailureRecord) -> bool:
    """Return whether the input may fail, or have been failed by, others that run beside it."""
    failure, is_async = record.report.failure, stage.spec.is_async
    if not (is_async or stage.spec.kind == "map_batches"):
        return False
    if failure.kind == "error" and failure.error_type in stage.transient_counts:
        return not (is_async or failure.is_executor_healthy or failure.may_be_outage)
    if failure.is_executor_healthy:
        return not is_async
    # A short outage also fails many inputs at once, and does not repeat.
    return record.attempt_count > 1 or not (failure.may_be_outage or is_async)
