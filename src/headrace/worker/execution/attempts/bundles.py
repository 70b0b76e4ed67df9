"""Following attempts from the local writer to their commit."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from operator import attrgetter
from typing import Protocol

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.protocol.messages.control import (
    MIN_BUNDLE_AGE_S,
    REPLAY_ROLES,
    ReportBundle,
    ResolveBundle,
    ReturnInputs,
)
from headrace.protocol.messages.executor import (
    AdoptSchema,
    BundleReplaced,
    BundleWritten,
    CloseBundle,
    DiscardAttempts,
    RewriteBundle,
    SupervisorMessage,
)
from headrace.protocol.messages.outcome import Bundle
from headrace.protocol.messages.peer import AttemptResult
from headrace.protocol.messages.segment import Segment
from headrace.protocol.stage_tree import ALL_TABLES, iterate_tables
from headrace.protocol.status_cell import IDLE
from headrace.units import MIB
from headrace.worker.commands import SendToExecutor
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.attempt import Attempt
from headrace.worker.execution.attempts.dataflow import Dataflow
from headrace.worker.execution.attempts.producers import ProducerLog
from headrace.worker.execution.attempts.stored_parts import PartRelay
from headrace.worker.execution.pools.write_pool import WritePool

# A bundle closes at this share of the job's elapsed time: a crash loses little of a short job,
# and a long job makes few files.
_AGE_SHARE = 0.05
_MAX_AGE_S = 45.0
_STALL_S = 30.0
_FLUSH_TIMEOUT_S = 10.0
# An upload is overdue after this long and this many times the longest recent one, if the writer
# has used less than this share of a core meanwhile.
_OVERDUE_S, _OVERDUE_FACTOR, _MAX_OVERDUE_CPU_SHARE = 5.0, 4, 0.05
# A writer takes rows during an outage of the store too, but its steps do not sleep for this long.
_MIN_DISK_WAIT_S = 1.0
# A stalled writer cannot deliver once it is also slower than this.
_MIN_UPLOAD_BYTES_PER_S = MIB
# Held bundles are remembered up to this share of the memory budget.
_HELD_MEMORY_SHARE = 1 / 64
_BUNDLE_OVERHEAD_BYTES = 2048


class _Links(Protocol):
    def detach_attempts(self, attempts: list[Attempt], result: AttemptResult) -> None: ...


@dataclass(slots=True)
class _TableState:
    """What the local writer has of one table."""

    schema: str | None = None
    # Whole attempts in the open bundle.
    open_ids: set[int] = field(default_factory=set)
    # Attempts for which a `CloseBundle` is unanswered. The writer ignores one that finds none.
    closing_ids: set[int] = field(default_factory=set)
    # When that was sent, and the writer's CPU time then.
    close_requested_s: float = math.inf
    close_cpu_s: float = 0.0


class BundleTracker:
    def __init__(
        self, context: RunContext, flow: Dataflow, links: _Links, pool: WritePool | None
    ) -> None:
        self._context = context
        self._flow = flow
        self._links = links
        self._pool = pool
        # Those of `AssignPeers`.
        self.min_age_s, self.max_age_s = MIN_BUNDLE_AGE_S, math.inf
        self._tables = [_TableState() for _ in range(context.tree.table_count)]
        self._tables_by_mask = {1 << index: table for index, table in enumerate(self._tables)}
        # By the id of each attempt that would be lost with the writer process: the tables of which
        # that has its rows.
        self.volatile_ids: dict[int, int] = {}
        self._written_bytes: defaultdict[int, int] = defaultdict(int)
        # When the first attempt in an open bundle became whole.
        self._open_since_s = 0.0
        # The writer's CPU time at the start of its current step.
        self._step_cpu_s = 0.0
        self._longest_upload_s: float | None = None
        self._flush_deadline_s = -math.inf
        # By bundle id: the attempts of bundles that await the coordinator, or with their table's
        # index the writer.
        self._reported: dict[str, tuple[ReportBundle, list[int]]] = {}
        self._rewriting: dict[str, tuple[int, list[int]]] = {}
        # The bundles that the coordinator has accepted but not committed. They have no attempts.
        self._held: dict[str, Bundle] = {}
        self._held_bytes = 0
        flow.settle_listeners.append(self._discard_attempts)
        self._producers = ProducerLog(context, flow)
        self.parts = PartRelay(context, flow, self._producers)
        if pool is not None:
            pool.prepare_writer = self._update_part_scope
            pool.dispatch_listener, pool.volatile_ids = self._record_segments, self.volatile_ids

    @property
    def is_uploading(self) -> bool:
        return self._close_requested_s < math.inf or len(self.volatile_ids) > (
            self._open_count + self._flow.unwritten_count
        )

    @property
    def is_flushing(self) -> bool:
        """Whether all attempts are whole, and the writer has uploaded a bundle recently."""
        return (
            not self._flow.unwritten_count
            and self.is_uploading
            and self._context.now_s < self._flush_deadline_s
        )

    @property
    def is_freeing_writer(self) -> bool:
        """Whether the writer's next task waits for an upload, and the upload for no memory."""
        return self._pool is not None and self._pool.awaits_upload and not self._lacks_memory

    @property
    def has_unreported_outputs(self) -> bool:
        """Whether the writer process has a whole attempt that is in no reported bundle."""
        return bool(self._list_whole_ids())

    @property
    def held_positions(self) -> BitMap:
        """The inputs that are in a held bundle of every table."""
        positions = [BitMap() for _ in self._tables]
        for bundle in self._held.values():
            positions[bundle.table_index] |= bundle.positions
        return BitMap.intersection(positions[0], *positions)

    @property
    def is_writer_stalled(self) -> bool:
        return bool(self.volatile_ids) and self._context.now_s > self._close_requested_s + _STALL_S

    @property
    def awaits_disk(self) -> bool:
        """Whether a writer that waits does so in its own thread, which uses only local files."""
        return any(
            item.status.activity != IDLE
            and not item.status.awaits_store
            and item.step_s - item.step_running_s - item.step_outage_s >= _MIN_DISK_WAIT_S
            for item in (self._pool.executors if self._pool else ())
        )

    def measure_overdue_upload(self) -> float:
        """Return `Heartbeat.overdue_upload_s`."""
        longest_s = self._longest_upload_s
        min_wait_s = _STALL_S if longest_s is None else max(_OVERDUE_S, _OVERDUE_FACTOR * longest_s)
        table = min(self._tables, key=attrgetter("close_requested_s"))
        wait_s, start_cpu_s = self._context.now_s - table.close_requested_s, table.close_cpu_s
        if self._step_s > wait_s:  # No attempt becomes whole while the writer takes no rows.
            wait_s, start_cpu_s = self._step_s, self._step_cpu_s
        is_waiting = self._get_writer_cpu() - start_cpu_s < _MAX_OVERDUE_CPU_SHARE * wait_s
        return wait_s if wait_s >= min_wait_s and is_waiting and not self._lacks_memory else 0.0

    def measure_undelivered_time(self) -> float:
        """Return `Heartbeat.undelivered_s`."""
        if (wait_s := self.measure_overdue_upload()) < _STALL_S:
            return 0.0
        size_bytes = sum([self._written_bytes.get(key, 0) for key in self._list_whole_ids()])
        return wait_s if wait_s > size_bytes / _MIN_UPLOAD_BYTES_PER_S else 0.0

    def handle_tick(self, elapsed_s: float) -> None:
        """Exclude the writer's waits for memory from the duration of its upload."""
        self.parts.first_rows.handle_tick()
        for writer in self._pool.executors if self._pool and self.parts.is_storing_due else ():
            if writer.is_ready:
                self._update_part_scope(writer.executor_id, [])
        if not self._step_s:
            self._step_cpu_s = self._get_writer_cpu()
        for table in self._tables if self._lacks_memory else ():
            if table.close_requested_s < math.inf:
                requested_s = table.close_requested_s + elapsed_s
                table.close_requested_s = min(self._context.now_s, requested_s)

    def set_schemas(self, schemas: tuple[str | None, ...]) -> None:
        for index, (table, schema) in enumerate(zip(self._tables, schemas, strict=False)):
            if schema and schema != table.schema:
                table.schema = schema
                self._send_to_writer(AdoptSchema(schema, index))

    def send_schemas(self) -> None:
        """Tell a new writer the schemas of the tables."""
        for index, table in enumerate(self._tables):
            if table.schema:
                self._send_to_writer(AdoptSchema(table.schema, index))

    def close_bundle_if_due(self, *, is_ending: bool, expects_rows: bool) -> None:
        """Close the open bundles of all tables together."""
        if not (open_count := self._open_count):
            return
        context = self._context
        elapsed_s = 0.0 if is_ending else context.now_s - context.job_start_s
        age_limit_s = compute_age_limit(elapsed_s, self.min_age_s, self.max_age_s)
        if (
            not expects_rows
            or (self._pool is not None and self._pool.awaits_upload)
            or context.now_s - self._open_since_s > age_limit_s
            or open_count > context.max_attempt_count // 4
        ):
            for table in self._tables:
                self._await_upload(table, table.open_ids)
                table.open_ids.clear()
            self._send_to_writer(CloseBundle())

    def handle_writer_message(self, message: BundleWritten | BundleReplaced) -> None:
        if isinstance(message, BundleWritten):
            table_index, attempt_ids = message.bundle.table_index, message.attempt_ids
            self._flush_deadline_s = self._context.now_s + _FLUSH_TIMEOUT_S
            upload_s = self._context.now_s - self._tables[table_index].close_requested_s
            # It decays, so that one outage does not hide the next.
            self._longest_upload_s = max((self._longest_upload_s or 0.0) / 2, upload_s)
            self._tables[table_index].close_requested_s = math.inf
        else:
            table_index, attempt_ids = self._rewriting.pop(message.previous_bundle_id)
        self._remove_attempts(attempt_ids, 1 << table_index)
        if message.bundle is None:
            self._flow.settle_attempts(attempt_ids, "retry")
        elif isinstance(message, BundleWritten) and message.is_replay:
            for attempt in filter(None, map(self._flow.attempts.get, attempt_ids)):
                files = message.bundle.locate_output(attempt.position)
                files = replace(
                    files, is_prefix=attempt.is_truncated, file_digests=message.file_digests
                )
                self._flow.settle_attempts([attempt.attempt_id], files)
        else:
            producer_ids = self._producers.list_bundle_producers(attempt_ids)
            report = ReportBundle(self._context.run_id, message.bundle, producer_ids)
            self._reported[message.bundle.bundle_id] = (report, attempt_ids)
            self._context.send_to_coordinator(report)

    def handle_resolution(self, message: ResolveBundle) -> None:
        if not message.is_held and (held_bundle := self._held.pop(message.bundle_id, None)):
            self._held_bytes -= _estimate_size(held_bundle)
            if message.conflicts and (positions := held_bundle.positions - message.conflicts):
                self._context.send_to_coordinator(ReturnInputs(self._context.run_id, positions))
        if message.bundle_id not in self._reported:
            return
        report, attempt_ids = self._reported.pop(message.bundle_id)
        bundle = report.bundle
        limit_bytes = _HELD_MEMORY_SHARE * self._context.spec.memory_bytes
        if message.is_held and self._held_bytes < limit_bytes:
            self._held[bundle.bundle_id] = bundle
            self._held_bytes += _estimate_size(bundle)
        remaining_ids: list[int] = []
        if message.conflicts:
            attempts = filter(None, map(self._flow.attempts.get, attempt_ids))
            remaining_ids = [a.attempt_id for a in attempts if a.position not in message.conflicts]
            attempt_ids = sorted(set(attempt_ids).difference(remaining_ids))
        self._flow.resolve_table(attempt_ids, bundle.table_index)
        if not remaining_ids:
            return
        if self._send_to_writer(RewriteBundle(bundle, message.conflicts)):
            self._rewriting[bundle.bundle_id] = bundle.table_index, remaining_ids
            for key in remaining_ids:
                self.volatile_ids[key] = self.volatile_ids.get(key, 0) | 1 << bundle.table_index
        else:
            self._flow.settle_attempts(remaining_ids, "retry")

    def handle_writer_exit(self) -> None:
        lost_ids = sorted(self.volatile_ids)
        self._remove_attempts(lost_ids)
        self._rewriting.clear()
        self._flow.settle_attempts(lost_ids, "retry")

    def repeat_reports(self) -> None:
        self.parts.repeat_reports()
        for bundle in self._held.values():
            self._context.send_to_coordinator(ReportBundle(self._context.run_id, bundle))
        for report, _ in self._reported.values():
            self._context.send_to_coordinator(report)

    @property
    def _open_count(self) -> int:
        return max([len(table.open_ids) for table in self._tables])

    @property
    def _close_requested_s(self) -> float:
        return min([table.close_requested_s for table in self._tables])

    @property
    def _lacks_memory(self) -> bool:
        return self._pool is not None and any(item.waiting_count for item in self._pool.executors)

    @property
    def _step_s(self) -> float:
        """How long the writer has been in its current task."""
        writers = self._pool.executors if self._pool else ()
        return sum([item.step_s for item in writers if item.tasks and item.status.activity != IDLE])

    def _get_writer_cpu(self) -> float:
        return sum(item.sample.cpu_s for item in self._pool.executors) if self._pool else 0.0

    def _list_whole_ids(self) -> list[int]:
        """Return the attempts of which the writer process has all rows of some table."""
        attempts = self._flow.attempts
        return [key for key, mask in self.volatile_ids.items() if mask & attempts[key].whole_mask]

    def _await_upload(self, table: _TableState, attempt_ids: set[int]) -> None:
        table.closing_ids |= attempt_ids
        if attempt_ids and table.close_requested_s == math.inf:
            table.close_requested_s, table.close_cpu_s = self._context.now_s, self._get_writer_cpu()

    def _update_part_scope(self, executor_id: int, segments: list[Segment]) -> None:
        self.parts.first_rows.record_segments(segments)
        context = self._context
        expects_losses = (
            self.max_age_s < math.inf or context.is_draining or bool(context.transient_errors)
        )
        self.parts.update_writer(executor_id, expects_losses=expects_losses)

    def _record_segments(self, segments: list[Segment]) -> None:
        if not self._open_count:
            self._open_since_s = self._context.now_s
        flow, volatile_ids, owned_attempts = self._flow, self.volatile_ids, []
        for segment in segments:
            key = segment.attempt_id
            volatile_ids[key] = volatile_ids.get(key, 0) | segment.table_mask
            self._written_bytes[key] += segment.size_bytes
            if not flow.mark_written(segment):
                continue
            attempt, table = flow.attempts[key], self._tables_by_mask[segment.table_mask]
            if attempt.role in REPLAY_ROLES:  # The writer closes the bundle of a replay at once.
                self._await_upload(table, {key})
                continue
            table.open_ids.add(key)
            if attempt.link_ids and attempt.record and attempt.is_whole:
                owned_attempts.append(attempt)
        # An owner that has all rows of an attempt no longer depends on the peers that helped.
        self._links.detach_attempts(owned_attempts, "done")

    def _discard_attempts(self, attempts: list[Attempt], result: AttemptResult) -> None:
        if attempt_ids := [a.attempt_id for a in attempts if a.attempt_id in self.volatile_ids]:
            self._producers.record_discarded(
                a for a in attempts if a.attempt_id in self.volatile_ids
            )
            self._remove_attempts(attempt_ids)
            self._send_to_writer(DiscardAttempts(attempt_ids))

    def _remove_attempts(self, attempt_ids: list[int], table_mask: int = ALL_TABLES) -> None:
        """Record that the writer no longer holds the rows of `attempt_ids` for `table_mask`."""
        for key in attempt_ids:
            if remaining_mask := self.volatile_ids.pop(key, 0) & ~table_mask:
                self.volatile_ids[key] = remaining_mask
            else:
                self._written_bytes.pop(key, None)
        for index in iterate_tables(table_mask & self._context.tree.table_mask):
            table = self._tables[index]
            table.open_ids.difference_update(attempt_ids)
            table.closing_ids.difference_update(attempt_ids)
            if not table.closing_ids:
                table.close_requested_s = math.inf

    def _send_to_writer(self, message: SupervisorMessage) -> bool:
        """Return whether there is a writer to send `message` to."""
        for executor in self._pool.executors if self._pool else ():
            if executor.is_ready:
                self._context.emit(SendToExecutor(executor.executor_id, message))
                return True
        return False


def compute_age_limit(elapsed_s: float, min_age_s: float, max_age_s: float) -> float:
    """Return the age at which a bundle closes. `min_age_s` bounds the cluster's rate of files."""
    return max(min_age_s, min(_AGE_SHARE * elapsed_s, max_age_s, _MAX_AGE_S))


def _estimate_size(bundle: Bundle) -> int:
    """Return the bytes of memory that `bundle` occupies."""
    packed_bytes = len(bundle.packed_input_ids) + len(bundle.packed_ranks)
    return _BUNDLE_OVERHEAD_BYTES + packed_bytes + 8 * sum(map(len, bundle.row_counts))
