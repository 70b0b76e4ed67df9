"""Following attempts from the local writer to their commit."""

import math
from collections import Counter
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
from headrace.protocol.status_cell import IDLE
from headrace.units import MIB
from headrace.worker.commands import SendToExecutor
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.dataflow import Attempt, Dataflow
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
# A stalled writer cannot deliver once it is also slower than this.
_MIN_UPLOAD_BYTES_PER_S = MIB
# Held bundles are remembered up to this share of the memory budget.
_HELD_MEMORY_SHARE = 1 / 64
_BUNDLE_OVERHEAD_BYTES = 2048


class _Links(Protocol):
    def detach_attempts(self, attempts: list[Attempt], result: AttemptResult) -> None: ...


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
        self._schema: str | None = None
        # Attempts that would be lost with the writer process.
        self.volatile_ids: set[int] = set()
        self._written_bytes: Counter[int] = Counter()
        # Whole attempts in the writer's open bundle, and when the first of them became whole.
        self._open_ids: set[int] = set()
        self._open_since_s = 0.0
        # Attempts for which a `CloseBundle` is unanswered. The writer ignores one that finds none.
        self._closing_ids: set[int] = set()
        self._close_requested_s = math.inf
        # The writer's CPU time at `_close_requested_s`, and at the start of its current step.
        self._close_cpu_s = self._step_cpu_s = 0.0
        self._longest_upload_s: float | None = None
        self._flush_deadline_s = -math.inf
        # By bundle id: the attempts of bundles that await the coordinator, or the writer.
        self._reported: dict[str, tuple[Bundle, list[int]]] = {}
        self._rewriting: dict[str, list[int]] = {}
        # The bundles that the coordinator has accepted but not committed. They have no attempts.
        self._held: dict[str, Bundle] = {}
        self._held_bytes = 0
        flow.settle_listeners.append(self._discard_attempts)
        self.parts = PartRelay(context, flow)
        if pool is not None:
            pool.prepare_writer = self._update_part_scope
            pool.dispatch_listener, pool.volatile_ids = self._record_segments, self.volatile_ids

    @property
    def is_uploading(self) -> bool:
        return self._close_requested_s < math.inf or len(self.volatile_ids) > (
            len(self._open_ids) + self._flow.unwritten_count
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
        return any(self._flow.attempts[key].is_whole for key in self.volatile_ids)

    @property
    def held_positions(self) -> BitMap:
        return BitMap.union(BitMap(), *(bundle.positions for bundle in self._held.values()))

    @property
    def is_writer_stalled(self) -> bool:
        return bool(self.volatile_ids) and self._context.now_s > self._close_requested_s + _STALL_S

    @property
    def awaits_disk(self) -> bool:
        """Whether a writer that waits does so in its own thread, which uses only local files."""
        statuses = [item.status for item in self._pool.executors] if self._pool else []
        return any(item.activity != IDLE and not item.awaits_store for item in statuses)

    def measure_overdue_upload(self) -> float:
        """Return `Heartbeat.overdue_upload_s`."""
        longest_s = self._longest_upload_s
        min_wait_s = _STALL_S if longest_s is None else max(_OVERDUE_S, _OVERDUE_FACTOR * longest_s)
        wait_s, start_cpu_s = self._context.now_s - self._close_requested_s, self._close_cpu_s
        if self._step_s > wait_s:  # No attempt becomes whole while the writer takes no rows.
            wait_s, start_cpu_s = self._step_s, self._step_cpu_s
        is_waiting = self._get_writer_cpu() - start_cpu_s < _MAX_OVERDUE_CPU_SHARE * wait_s
        return wait_s if wait_s >= min_wait_s and is_waiting and not self._lacks_memory else 0.0

    def measure_undelivered_time(self) -> float:
        """Return `Heartbeat.undelivered_s`."""
        if (wait_s := self.measure_overdue_upload()) < _STALL_S:
            return 0.0
        whole_ids = (key for key in self.volatile_ids if self._flow.attempts[key].is_whole)
        size_bytes = sum([self._written_bytes[key] for key in whole_ids])
        return wait_s if wait_s > size_bytes / _MIN_UPLOAD_BYTES_PER_S else 0.0

    def handle_tick(self, elapsed_s: float) -> None:
        """Exclude the writer's waits for memory from the duration of its upload."""
        if not self._step_s:
            self._step_cpu_s = self._get_writer_cpu()
        if self._lacks_memory and self._close_requested_s < math.inf:
            self._close_requested_s = min(self._context.now_s, self._close_requested_s + elapsed_s)

    def set_schema(self, schema: str | None) -> None:
        if schema and schema != self._schema:
            self._schema = schema
            self.send_schema()

    def send_schema(self) -> None:
        """Tell the writer the table's schema. Call it also when a new writer is ready."""
        if self._schema:
            self._send_to_writer(AdoptSchema(self._schema))

    def close_bundle_if_due(self, *, is_ending: bool, expects_rows: bool) -> None:
        if not self._open_ids:
            return
        context = self._context
        age_limit_s = 0.0 if is_ending else _AGE_SHARE * (context.now_s - context.job_start_s)
        age_limit_s = min(_MAX_AGE_S, max(self.min_age_s, min(self.max_age_s, age_limit_s)))
        if (
            not expects_rows
            or (self._pool is not None and self._pool.awaits_upload)
            or context.now_s - self._open_since_s > age_limit_s
            or len(self._open_ids) > context.max_attempt_count // 4
        ):
            self._await_upload(self._open_ids)
            self._open_ids.clear()
            self._send_to_writer(CloseBundle())

    def handle_writer_message(self, message: BundleWritten | BundleReplaced) -> None:
        if isinstance(message, BundleWritten):
            attempt_ids = message.attempt_ids
            self._flush_deadline_s = self._context.now_s + _FLUSH_TIMEOUT_S
            upload_s = self._context.now_s - self._close_requested_s
            # It decays, so that one outage does not hide the next.
            self._longest_upload_s = max((self._longest_upload_s or 0.0) / 2, upload_s)
            self._close_requested_s = math.inf
        else:
            attempt_ids = self._rewriting.pop(message.previous_bundle_id)
        self._remove_attempts(attempt_ids)
        if message.bundle is None:
            self._flow.settle_attempts(attempt_ids, "retry")
        elif isinstance(message, BundleWritten) and message.is_replay:
            for attempt in filter(None, map(self._flow.attempts.get, attempt_ids)):
                files = message.bundle.locate_output(attempt.position)
                files = replace(files, is_prefix=attempt.is_truncated)
                self._flow.settle_attempts([attempt.attempt_id], files)
        else:
            self._reported[message.bundle.bundle_id] = (message.bundle, attempt_ids)
            self._context.send_to_coordinator(ReportBundle(self._context.run_id, message.bundle))

    def handle_resolution(self, message: ResolveBundle) -> None:
        if not message.is_held and (held_bundle := self._held.pop(message.bundle_id, None)):
            self._held_bytes -= _estimate_size(held_bundle)
            if message.conflicts and (positions := held_bundle.positions - message.conflicts):
                self._context.send_to_coordinator(ReturnInputs(self._context.run_id, positions))
        if message.bundle_id not in self._reported:
            return
        bundle, attempt_ids = self._reported.pop(message.bundle_id)
        limit_bytes = _HELD_MEMORY_SHARE * self._context.spec.memory_bytes
        if message.is_held and self._held_bytes < limit_bytes:
            self._held[bundle.bundle_id] = bundle
            self._held_bytes += _estimate_size(bundle)
        remaining_ids: list[int] = []
        if message.conflicts:
            attempts = filter(None, map(self._flow.attempts.get, attempt_ids))
            remaining_ids = [a.attempt_id for a in attempts if a.position not in message.conflicts]
            attempt_ids = sorted(set(attempt_ids).difference(remaining_ids))
        self._flow.settle_attempts(attempt_ids, "done")
        if not remaining_ids:
            return
        if self._send_to_writer(RewriteBundle(bundle, message.conflicts)):
            self._rewriting[bundle.bundle_id] = remaining_ids
            self.volatile_ids.update(remaining_ids)
        else:
            self._flow.settle_attempts(remaining_ids, "retry")

    def handle_writer_exit(self) -> None:
        lost_ids = sorted(self.volatile_ids)
        self._remove_attempts(lost_ids)
        self._rewriting.clear()
        self._flow.settle_attempts(lost_ids, "retry")

    def repeat_reports(self) -> None:
        self.parts.repeat_reports()
        for bundle in (*self._held.values(), *(bundle for bundle, _ in self._reported.values())):
            self._context.send_to_coordinator(ReportBundle(self._context.run_id, bundle))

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

    def _await_upload(self, attempt_ids: set[int]) -> None:
        self._closing_ids |= attempt_ids
        if self._close_requested_s == math.inf:
            self._close_requested_s, self._close_cpu_s = self._context.now_s, self._get_writer_cpu()

    def _update_part_scope(self, executor_id: int) -> None:
        expects_losses = self.max_age_s < math.inf or self._context.is_draining
        self.parts.update_writer(executor_id, expects_losses=expects_losses)

    def _record_segments(self, segments: list[Segment]) -> None:
        self.volatile_ids.update([segment.attempt_id for segment in segments])
        for segment in segments:
            self._written_bytes[segment.attempt_id] += segment.size_bytes
        whole_attempts = list(filter(None, map(self._flow.mark_written, segments)))
        if self._flow.expedited_ids and (
            replay_ids := {a.attempt_id for a in whole_attempts if a.role in REPLAY_ROLES}
        ):
            self._await_upload(replay_ids)  # The writer closes the bundle of a replay at once.
            whole_attempts = [a for a in whole_attempts if a.attempt_id not in replay_ids]
        if not self._open_ids:
            self._open_since_s = self._context.now_s
        self._open_ids.update([attempt.attempt_id for attempt in whole_attempts])
        # An owner that has all rows of an attempt no longer depends on the peers that helped.
        self._links.detach_attempts([a for a in whole_attempts if a.link_ids and a.record], "done")

    def _discard_attempts(self, attempts: list[Attempt], result: AttemptResult) -> None:
        if attempt_ids := [a.attempt_id for a in attempts if a.attempt_id in self.volatile_ids]:
            self._remove_attempts(attempt_ids)
            self._send_to_writer(DiscardAttempts(attempt_ids))

    def _remove_attempts(self, attempt_ids: list[int]) -> None:
        """Record that the writer no longer holds `attempt_ids`."""
        for tracked_ids in (self.volatile_ids, self._open_ids, self._closing_ids):
            tracked_ids.difference_update(attempt_ids)
        for attempt_id in attempt_ids:
            self._written_bytes.pop(attempt_id, None)
        if not self._closing_ids:
            self._close_requested_s = math.inf

    def _send_to_writer(self, message: SupervisorMessage) -> bool:
        """Return whether there is a writer to send `message` to."""
        for executor in self._pool.executors if self._pool else ():
            if executor.is_ready:
                self._context.emit(SendToExecutor(executor.executor_id, message))
                return True
        return False


def _estimate_size(bundle: Bundle) -> int:
    """Return the bytes of memory that `bundle` occupies."""
    packed_bytes = len(bundle.packed_input_ids) + len(bundle.packed_ranks)
    return _BUNDLE_OVERHEAD_BYTES + packed_bytes + 8 * sum(map(len, bundle.row_counts))
