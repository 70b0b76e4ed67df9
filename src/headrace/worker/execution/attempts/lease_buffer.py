"""The inputs that this worker has leased: asking for them, starting attempts and retrying."""

import math
from collections import OrderedDict, defaultdict
from collections.abc import Iterator
from itertools import islice, pairwise

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.batch.framing import frame_values
from headrace.protocol.messages.control import (
    CANARY_ROLES,
    REPLAY_ROLES,
    AttemptOptions,
    AttemptRole,
    ExpediteInputs,
    Peer,
    Register,
    ReportFailures,
    ReportRestarts,
    RequestLease,
    ReturnInputs,
)
from headrace.protocol.messages.failure import FailedInput, Failure
from headrace.protocol.messages.job import InputRecord
from headrace.protocol.messages.peer import LINK_LOST, AttemptResult
from headrace.protocol.messages.segment import Segment
from headrace.units import KIB, MIB
from headrace.worker.commands import WriteArena
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.attempt import Attempt
from headrace.worker.execution.attempts.canaries import CanaryQueue
from headrace.worker.execution.attempts.dataflow import Dataflow
from headrace.worker.execution.attempts.large_rows import (
    ROW_COPY_COUNT,
    LargeRowLoader,
    is_row_omitted,
    is_row_too_large,
)
from headrace.worker.execution.pools.pool import Pool
from headrace.worker.planning.averages import RateMeter

# A worker holds up to this much unstarted work, to stay busy while the coordinator is away.
_LEASE_S = 32.0
# It asks for more below this share. The coordinator's cost is mostly per lease, not per input.
_REFILL_SHARE = 0.6
_MIN_LEASE_COUNT = 16
# The coordinator forgets a standing request when the worker moves between its runs.
_REQUEST_REPEAT_S = 5.0
# The share of the budget that the rows of unstarted inputs may take in the supervisor's heap.
_LEASE_MEMORY_SHARE = 1 / 48
_RECORD_OVERHEAD_BYTES = 350
_MAX_BLOCK_BYTES = MIB
# A heartbeat lists up to this many inputs that are not expected to start within `_LOOKAHEAD_S`.
_MAX_LISTED_COUNT = 8192
_LOOKAHEAD_S = 3.0
# An input of this many times the mean size starts first, so that it does not prolong the job.
_LARGE_SIZE_FACTOR = 3
# An input below this share of its lease is too short to matter for the end of the job.
_LONG_INPUT_SHARE = 1 / 512
# The runs of a lease take turns this often. In between, reads stay sequential.
_TURN_COUNT = 64
# An attempt keeps a row up to this size for a retry. Otherwise it is leased again.
_MAX_RETAINED_ROW_BYTES = KIB


class LeaseBuffer:
    """`pool` runs the first stage. A worker without one holds no leases."""

    def __init__(self, context: RunContext, flow: Dataflow, pool: Pool | None) -> None:
        self._context = context
        self._flow = flow
        self._pool = pool
        self._writer: Peer | None = None
        self._is_paused = False
        # In the order in which they start. The urgent ones come first.
        self.unstarted: OrderedDict[int, InputRecord] = OrderedDict()
        self._unstarted_bytes = 0
        self._max_unstarted_bytes = context.spec.memory_bytes * _LEASE_MEMORY_SHARE
        # The id of the attempt that this worker owns at each position.
        self._attempt_ids: dict[int, int] = {}
        # The attempts whose outcome may be accepted by another coordinator than the current one:
        # those that began before this connection, and those that a peer writes.
        self._unconfirmed_ids: set[int] = set()
        self._starts = RateMeter(5.0)
        self._record_bytes = 2 * _RECORD_OVERHEAD_BYTES
        self._request: RequestLease | None = None
        self._request_s = context.now_s
        # The roles of the inputs that start before all others, by position.
        self._urgent_roles: dict[int, AttemptRole] = {}
        # The options of those that have any.
        self._options: dict[int, AttemptOptions] = {}
        self.canaries = CanaryQueue(context)
        self.large_rows = LargeRowLoader(context, flow)
        self._waiting_positions = BitMap()
        # Set when the last heartbeat is outdated, so that the coordinator needs another at once.
        self.has_started_waiting_input = False
        flow.settle_listeners.append(self._handle_settled)

    @property
    def holds_leases(self) -> bool:
        return self._pool is not None

    @property
    def backlog_count(self) -> int:
        """The inputs that `return_inputs` can hand back."""
        return len(self.unstarted) + sum(1 for _ in find_queued_inputs(self._context, self._flow))

    def report_waiting_positions(self) -> BitMap:
        """Return the inputs that a heartbeat lists as waiting."""
        count = len(self.unstarted) - math.ceil(self._starts.rate * _LOOKAHEAD_S) - 1
        count = min(max(count, 0), _MAX_LISTED_COUNT)
        self._waiting_positions = BitMap(islice(reversed(self.unstarted), count))
        self.has_started_waiting_input = False
        return self._waiting_positions

    def register_inputs(self, held_positions: BitMap) -> None:
        """Claim all inputs on a new connection, which has no standing request and no canaries."""
        context = self._context
        self.canaries.forget_requests()
        self.large_rows.cancel_request()
        self._request, self._unconfirmed_ids = None, set(self._attempt_ids.values())
        positions = BitMap([*self.unstarted, *self._attempt_ids]) | held_positions
        registration = Register(context.spec, context.run_id, positions, context.admission)
        context.send_to_coordinator(registration)

    def add_inputs(self, records: list[InputRecord]) -> None:
        """Keep `records`, and return those beyond the memory that unstarted inputs may take."""
        if self._flow.loading_position is not None and (
            loaded := self.large_rows.claim_row(records)
        ):
            self._start_large_row(loaded)
            return
        if not (records := self.canaries.claim_records(records)):
            return
        is_ending = self._request is not None and len(records) < self._request.count
        self._request, excess_positions = None, []
        large_bytes = _LARGE_SIZE_FACTOR * sum([item.size_bytes for item in records]) / len(records)
        for record in _order_inputs(records):
            if self._pool and is_row_too_large(record, self._context.spec.memory_bytes):
                self._report_large_row(self._pool, record, record.size_bytes)
            elif self._unstarted_bytes > self._max_unstarted_bytes:
                self._options.pop(record.position, None)
                excess_positions.append(record.position)
            elif record.position not in self._attempt_ids:
                self._push_input(record, is_first=record.size_bytes > large_bytes)
        if is_ending and len(self.unstarted) < 1 / _LONG_INPUT_SHARE:
            for record in sorted(self.unstarted.values(), key=lambda item: -item.size_bytes):
                self.unstarted.move_to_end(record.position)
        for position in filter(self.unstarted.__contains__, reversed(self._urgent_roles)):
            self.unstarted.move_to_end(position, last=False)
        row_bytes = sum([len(record.row) for record in records]) // len(records)
        self._record_bytes = _RECORD_OVERHEAD_BYTES + row_bytes
        if excess_positions:
            self._return_positions(excess_positions)

    def expedite_inputs(self, message: ExpediteInputs) -> None:
        self._urgent_roles.update(dict.fromkeys(message.positions, message.role))
        if message.options:
            self._options.update(dict.fromkeys(message.positions, message.options))

    def set_paused(self, is_paused: bool) -> None:
        """See `AssignPeers.is_paused`."""
        self._is_paused = is_paused
        attempts = self._flow.attempts.values() if is_paused else ()
        attempt_ids = [
            attempt.attempt_id
            for attempt in attempts
            if attempt.record and not (attempt.is_whole or attempt.role in REPLAY_ROLES)
        ]
        self._flow.settle_attempts(attempt_ids, "retry")

    def set_writer(self, writer: Peer | None, draining_id: str | None = None) -> None:
        previous, self._writer = self._writer, writer
        if previous is not None and writer != previous and previous.worker_id != draining_id:
            attempts = [attempt for attempt in self._flow.attempts.values() if attempt.record]
            stale = [attempt for attempt in attempts if attempt.writer == previous]
            # Rows that were sent may have killed the writer, whose link is not yet seen as closed.
            failure = replace(LINK_LOST, worker_id=previous.worker_id)
            if previous != self._context.peer:
                self._flow.settle_attempts([a.attempt_id for a in stale if a.link_ids], failure)
            self._flow.settle_attempts([a.attempt_id for a in stale], "retry")

    def return_inputs(self, count: int) -> None:
        """Hand the `count` inputs that the user's stages would get last back to the coordinator."""
        if (missing_count := count - len(self.unstarted)) > 0:
            queued_ids = [a.attempt_id for a in find_queued_inputs(self._context, self._flow)]
            self._flow.settle_attempts(queued_ids[-missing_count:], "retry")
        positions = list(islice(reversed(self.unstarted), count))
        if not self._context.is_draining:
            positions = [key for key in positions if not self._is_pinned(key)]
        for position in positions:
            self._forget_input(position)
        self._return_positions(positions)

    def cancel_inputs(self, positions: BitMap) -> None:
        for position in positions:
            self._forget_input(position)
        attempt_ids = [self._attempt_ids[key] for key in positions if key in self._attempt_ids]
        self._unconfirmed_ids.difference_update(attempt_ids)
        self._flow.settle_attempts(attempt_ids, "done")

    def request_lease(self) -> None:
        if self._pool is None or self._context.is_draining:
            return
        unstarted_count = len(self.unstarted)
        # A standing request is replaced only to say that the last input has been started.
        if self._request and (
            unstarted_count
            or not self._request.unstarted_count
            or any(find_queued_inputs(self._context, self._flow))
        ):
            return
        max_count = self._max_unstarted_bytes / self._record_bytes
        target_count = min(max_count, max(_MIN_LEASE_COUNT, self._starts.rate * _LEASE_S))
        if (
            unstarted_count < _REFILL_SHARE * target_count
            and self._unstarted_bytes < self._max_unstarted_bytes
        ):
            count = max(1, int(target_count) - unstarted_count)
            self._request = RequestLease(self._context.run_id, count, self.backlog_count)
            self._request_s = self._context.now_s
            self._context.send_to_coordinator(self._request)

    def start_attempts(self) -> bool:
        """Queue urgent inputs, or a task for the first stage if it has none. Return if it did."""
        context, pool, canaries = self._context, self._pool, self.canaries
        if context.is_draining:
            canaries.drop_unstarted()
            if not canaries.unstarted:
                return False
        if not (canaries.unstarted or self.unstarted) or pool is None or self._writer is None:
            return False
        is_urgent = bool(canaries.unstarted) or next(iter(self.unstarted)) in self._urgent_roles
        is_full = not canaries.unstarted and len(self._attempt_ids) > context.max_attempt_count
        if (pool.queue and not is_urgent) or pool.is_throttled or is_full or self._lacks_host:
            return False
        is_canary = bool(canaries.unstarted)
        first = canaries.unstarted[0].record if is_canary else next(iter(self.unstarted.values()))
        if is_row_omitted(first) and (is_canary or first.position not in self._attempt_ids):
            if not self.large_rows.request_row(first) and pool.is_worker_idle():
                self._flow.denied_bytes = ROW_COPY_COUNT * first.size_bytes
            return False
        if is_canary:
            return self._start_records(pool, self._writer, [first], is_canary=True)
        records = self._take_inputs(pool.batch_rows, is_urgent=is_urgent)
        return not records or self._start_records(pool, self._writer, records, is_canary=False)

    def _start_large_row(self, record: InputRecord) -> None:
        """Move the row to the arena at once, or else drop it. It can be requested again."""
        pool, writer, canaries = self._pool, self._writer, self.canaries.unstarted
        if pool is None or writer is None or self._lacks_host:
            return
        if canaries and canaries[0].record.position == record.position:
            record.table_mask = canaries[0].record.table_mask
            self._start_records(pool, writer, [record], is_canary=True)
        elif not (self._context.is_draining or record.position in self._attempt_ids) and (
            leased := self._remove_input(record.position)
        ):
            record.table_mask = leased.table_mask
            self._start_records(pool, writer, [record], is_canary=False)

    def _start_records(
        self, pool: Pool, writer: Peer, records: list[InputRecord], *, is_canary: bool
    ) -> bool:
        """Queue an attempt for each of `records`. Return False if the arena has no room."""
        context, canaries = self._context, self.canaries
        frames = [frame_values(record.row) for record in records]
        data = b"".join(frames)
        if (block := context.ledger.allocate_block(len(data))) is None:
            self._defer_inputs(pool, [] if is_canary else records, len(data))
            return False
        context.emit(WriteArena(block, data))
        segments = []
        offset, all_tables = block, context.tree.table_mask
        for record, frame in zip(records, frames, strict=True):
            attempt_id, position = context.generate_id(), record.position
            table_mask = record.table_mask & all_tables
            attempt = Attempt(attempt_id, position, writer, record, table_mask)
            if is_canary:
                request = canaries.start_canary(attempt_id)
                attempt.role, attempt.options = request.role, request.options
            else:
                attempt.role = self._urgent_roles.get(position, "ordinary")
                if options := self._options.get(position):
                    attempt.options = options
                    attempt.writer = attempt.get_required_host(context.write_index) or writer
                self._attempt_ids[position] = attempt_id
                if attempt.writer != context.peer:
                    self._unconfirmed_ids.add(attempt_id)
                self.has_started_waiting_input |= position in self._waiting_positions
            if len(record.row) > (
                _MAX_BLOCK_BYTES if self._is_pinned(position) else _MAX_RETAINED_ROW_BYTES
            ):
                attempt.record = _omit_row(record)
            self._flow.add_attempt(attempt)
            segment = Segment(
                attempt_id, position, record.input_id, (), 1, offset, len(frame), block
            )
            segment.table_mask = table_mask
            segments.append(segment)
            offset += len(frame)
        self._starts.add(len(records))
        self._flow.fill_block(block, 0, segments)
        return True

    def handle_tick(self, elapsed_s: float) -> None:
        self._starts.decay(elapsed_s)
        if self._context.now_s > self._request_s + _REQUEST_REPEAT_S:
            self._request = None

    @property
    def _lacks_host(self) -> bool:
        """Whether the next attempt has no worker for some stage. A replay names its own."""
        if self.canaries.unstarted and self.canaries.unstarted[0].is_replay:
            return False
        return self._is_paused or self._flow.host_selector.lacks_host

    def _is_pinned(self, position: int) -> bool:
        """Return whether the input must start here, as another lease would be an ordinary one."""
        return self._urgent_roles.get(position) == "probe" or position in self._options

    def _forget_input(self, position: int) -> None:
        self._remove_input(position)
        self._urgent_roles.pop(position, None)
        self._options.pop(position, None)

    def _push_input(self, record: InputRecord, *, is_first: bool = True) -> None:
        self._remove_input(record.position)
        self.unstarted[record.position] = record
        self._unstarted_bytes += len(record.row)
        if is_first:
            self.unstarted.move_to_end(record.position, last=False)

    def _remove_input(self, position: int) -> InputRecord | None:
        if record := self.unstarted.pop(position, None):
            self._unstarted_bytes -= len(record.row)
        return record

    def _take_inputs(self, max_count: int, *, is_urgent: bool) -> list[InputRecord]:
        """Remove the next inputs that fit in one block: all urgent ones, or up to `max_count`."""
        records: list[InputRecord] = []
        size_bytes = 0
        while self.unstarted and (
            next(iter(self.unstarted)) in self._urgent_roles
            if is_urgent
            else len(records) < max_count
        ):
            position, record = self.unstarted.popitem(last=False)
            self._unstarted_bytes -= len(record.row)
            if position in self._attempt_ids:
                continue
            size_bytes += len(record.row)
            if is_row_omitted(record) or (records and size_bytes > _MAX_BLOCK_BYTES):
                self._push_input(record)
                break
            records.append(record)
        return records

    def _defer_inputs(self, pool: Pool, records: list[InputRecord], size_bytes: int) -> None:
        """Put back inputs for which the arena has no room, except one that can never fit.

        `records` is empty if the block was for a canary.
        """
        if pool.is_worker_idle():
            # A block exceeds `_MAX_BLOCK_BYTES` only if it has a single input.
            if size_bytes <= max(_MAX_BLOCK_BYTES, pool.get_max_row_bytes()):
                self._flow.denied_bytes = size_bytes
            elif records:
                self._report_large_row(pool, records.pop(), size_bytes)
            else:
                self.canaries.drop_unstarted()
        for record in reversed(records):
            self._push_input(_omit_row(record) if len(record.row) > _MAX_BLOCK_BYTES else record)

    def _handle_settled(self, attempts: list[Attempt], shared_result: AttemptResult) -> None:
        failures, restarted_ids = [], dict[int, str]()
        # By the id of the worker that was lost with them, if any.
        returned: defaultdict[str | None, list[int]] = defaultdict(list)
        for attempt in reversed(attempts):  # Each retry goes before the previous one.
            if (record := attempt.record) is None:
                continue
            result = attempt.failure or shared_result
            if attempt.role in CANARY_ROLES:
                self.canaries.record_result(attempt.attempt_id, result)
                continue
            del self._attempt_ids[record.position]
            role = self._urgent_roles.pop(record.position, "urgent")
            options = self._options.pop(record.position, None)
            is_unconfirmed = attempt.attempt_id in self._unconfirmed_ids
            self._unconfirmed_ids.discard(attempt.attempt_id)
            if result == "done":
                # The result may rest on an outcome that an earlier coordinator accepted and never
                # committed. The current one would then wait for this worker indefinitely. So
                # would one whose input needs a table that the attempt did not have.
                if is_unconfirmed or attempt.table_mask != self._context.tree.table_mask:
                    returned[None].append(record.position)
            elif not isinstance(result, Failure):
                if attempt.is_started or attempt.link_ids:
                    restarted_ids[record.position] = record.input_id
                if record.row or role == "probe" or options:
                    self._urgent_roles[record.position] = role
                    if options:
                        self._options[record.position] = options
                    self._push_input(record)
                else:
                    returned[None].append(record.position)
            elif result.kind == "killed" and result.error_type == LINK_LOST.error_type:
                returned[result.worker_id].append(record.position)
            else:
                has_hosts = bool(options and options.hosts)
                failures.append(self._describe_failure(record, result, has_hosts=has_hosts))
        if restarted_ids:
            report = ReportRestarts(self._context.run_id, len(restarted_ids), restarted_ids)
            self._context.send_to_coordinator(report)
        for lost_worker_id, positions in returned.items():
            self._return_positions(positions, lost_worker_id)
        if failures:
            self._context.send_to_coordinator(ReportFailures(self._context.run_id, failures))

    def _describe_failure(
        self, record: InputRecord, failure: Failure, *, has_hosts: bool = False
    ) -> FailedInput:
        stages, tree = self._context.stages, self._context.tree
        index = next((i for i, stage in enumerate(stages) if stage.name == failure.stage), 0)
        table_mask = tree.get_table_mask(index) & failure.table_mask
        # A stage can crash after its last row, whose tables are then no longer in the record.
        table_mask = table_mask & record.table_mask or table_mask
        return FailedInput(
            record.position, record.input_id, record.uri, failure, has_hosts, table_mask
        )

    def _report_large_row(self, pool: Pool, record: InputRecord, size_bytes: int) -> None:
        self._forget_input(record.position)
        failure = pool.build_row_failure(size_bytes)
        report = self._describe_failure(record, failure)
        self._context.send_to_coordinator(ReportFailures(self._context.run_id, [report]))

    def _return_positions(self, positions: list[int], lost_worker_id: str | None = None) -> None:
        context = self._context
        context.send_to_coordinator(ReturnInputs(context.run_id, BitMap(positions), lost_worker_id))


def find_queued_inputs(context: RunContext, flow: Dataflow) -> Iterator[Attempt]:
    """Yield this worker's attempts that no stage of the user has seen, the next one first.

    Only a fetch is lost if they start again. A segment with a path is a part of a started input.
    """
    queued_masks: dict[int, int] = {}
    for index in reversed(flow.entry_indexes):
        for segment in flow.queues[index] if index < context.write_index else ():
            attempt = flow.attempts[segment.attempt_id]
            table_mask = queued_masks.get(attempt.attempt_id, 0) | segment.table_mask
            if segment.path:
                continue
            if table_mask != attempt.table_mask:  # Another branch may have begun.
                queued_masks[attempt.attempt_id] = table_mask
                continue
            if attempt.record and attempt.record.row and attempt.role not in CANARY_ROLES:
                yield attempt


def _omit_row(record: InputRecord) -> InputRecord:
    return replace(record, row=b"", size_bytes=len(record.row))


def _order_inputs(records: list[InputRecord]) -> list[InputRecord]:
    """Put long inputs first, the largest first, so that the job ends with short ones."""
    min_bytes = _LONG_INPUT_SHARE * sum([record.size_bytes for record in records])
    return sorted(_interleave_runs(records), key=lambda record: -max(min_bytes, record.size_bytes))


def _interleave_runs(records: list[InputRecord]) -> list[InputRecord]:
    """Return `records`, which ascend, with their runs of consecutive positions taking turns."""
    breaks = [
        i for i in range(1, len(records)) if records[i].position != records[i - 1].position + 1
    ]
    runs = [records[start:stop] for start, stop in pairwise([0, *breaks, len(records)])]
    if not 1 < len(runs) < _TURN_COUNT:
        return records
    step = math.ceil(max(map(len, runs)) / _TURN_COUNT)
    starts = range(0, step * _TURN_COUNT, step)
    return [record for start in starts for run in runs for record in run[start : start + step]]
