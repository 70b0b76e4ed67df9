"""The attempts that have rows on this worker, and the queues in which those rows wait."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from headrace.batch.sequence import SegmentPath, SegmentTracker
from headrace.protocol.messages.control import (
    CANARY_ROLES,
    REPLAY_ROLES,
    Peer,
)
from headrace.protocol.messages.parts import Sidecars, SplitOptions
from headrace.protocol.messages.peer import AttemptResult
from headrace.protocol.messages.segment import NO_BLOCK, Segment
from headrace.protocol.stage_tree import ALL_TABLES
from headrace.units import MIB
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.attempt import Attempt, InputLimits
from headrace.worker.execution.attempts.hosts import HostSelector
from headrace.worker.execution.attempts.prefix import OutputPrefix
from headrace.worker.execution.attempts.queue import INPUT_WINDOW_S, MAX_SEGMENT_COUNT, SegmentQueue
from headrace.worker.execution.attempts.reordering import ReorderQueue
from headrace.worker.execution.attempts.routes import Route, build_routes
from headrace.worker.execution.attempts.sidecars import SidecarLog
from headrace.worker.execution.pools.executor_state import ExecutorState

# Smaller windows would free almost nothing, and shrink a model's batches to one row.
MIN_ARENA_LIMIT_BYTES = 8 * MIB
# Two restarts take the windows of a worker of 16 GB below the size of a usual queue.
_WINDOW_REDUCTION_FACTOR = 8
_MAX_WRITE_QUEUE_BYTES = 128 * MIB


class SuspectQueue(SegmentQueue):
    """The segments with `is_suspect` that wait for a pool of the fused `stage_indexes`."""

    def __init__(self, stage_indexes: range) -> None:
        super().__init__()
        self.stage_indexes = stage_indexes

    def take_first(self) -> Segment:
        return self.take_batch(0, 0, set())[0]


class Destination(NamedTuple):
    """A stage on another worker, to which all rows of an attempt must go."""

    worker_id: str
    address: str
    stage_index: int


class Dataflow:
    def __init__(self, context: RunContext) -> None:
        self._context = context
        self._ledger = context.ledger
        self.attempts: dict[int, Attempt] = {}
        # Attempts that this worker writes, and whose rows it has not all seen.
        self.unwritten_count = 0
        # The input queue of each stage. That of the write stage has rows for the local writer.
        tree = self._tree = context.tree
        self.reorder_queues = {
            index: ReorderQueue(self._is_replay) for index in tree.list_reordered_stages()
        }
        self.queues = [
            self.reorder_queues.get(
                index, SegmentQueue() if tree.is_expanded(index) else SegmentQueue(INPUT_WINDOW_S)
            )
            for index in range(len(context.stages))
        ]
        # The stages whose rows no stage of the user has seen.
        self.entry_indexes = [
            index
            for index in range(len(context.stages))
            if all(
                context.stages[i].kind == "fetch" or context.stages[i].is_implicit
                for i in tree.get_ancestors(index)
            )
        ]
        self._routes = build_routes(tree)
        # The stages at which all segments of an attempt converge on one worker.
        self.converging_indexes = [*self.reorder_queues, context.write_index]
        self.outboxes: dict[Destination, SegmentQueue] = defaultdict(SegmentQueue)
        self.host_selector = HostSelector(context.peer, self.reorder_queues)
        # By reordering stage and attempt id: the path after which segments must not move for now.
        self.paused_paths: dict[int, dict[int, SegmentPath]] = {i: {} for i in self.reorder_queues}
        # Those segments, by stage index. They count in no window, so they block no other attempt.
        self._parked: dict[int, SegmentQueue] = defaultdict(SegmentQueue)
        # Finished segments of replays that wait for an earlier one: see `OutputPrefix`.
        self._prefix_segments = SegmentQueue()
        # The segments that are being written to a socket, by transfer id.
        self.outgoing_transfers: dict[int, list[Segment]] = {}
        # Inputs that were in a batch that crashed, and now run alone to show the cause.
        self.isolated_positions: set[int] = set()
        # By position: the index of a stage in which all rows of the input are suspects.
        self.suspect_indexes: dict[int, int] = {}
        # By the stage index of each pool that holds suspects back.
        self.suspect_queues: dict[int, SuspectQueue] = {}
        # The inputs that this worker owns, and whose parts have failed a check.
        self.unsplit_positions: set[int] = set()
        # Those whose stored parts it ignores, because two attempts have failed to read some.
        self.uncached_positions: set[int] = set()
        # Whether any attempt has had `sidecars`.
        self.has_sidecars = False
        # The attempts whose role is not "ordinary", and for "recovered" only until they have rows.
        self.expedited_ids: set[int] = set()
        # Each `AttemptOptions.renewal_id` that has named this worker, and whether one is new.
        self.renewal_ids: set[int] = set()
        self.must_renew_executors = False
        # The input whose large manifest row is on its way, and has memory reserved.
        self.loading_position: int | None = None
        # Bytes that waiting requests need, and that queues must therefore give up.
        self.awaited_bytes = 0
        # Whether a request has waited so long that the worker must finish its rows to resolve it.
        self.has_overdue_request = False
        # Whether any pool is throttled.
        self.is_throttled = False
        # The heaps that the plan needs. Queues leave room for them, even before they exist.
        self.planned_heap_bytes = 0
        # The size of a block for incoming rows that the idle worker had no room for in this tick.
        self.denied_bytes = 0
        # By position, and by the id of each running attempt that has any.
        self._input_limits: defaultdict[int, InputLimits] = defaultdict(InputLimits)
        self.running_limits: dict[int, InputLimits] = {}
        self.settle_listeners: list[Callable[[list[Attempt], AttemptResult], None]] = []
        # Set to `LinkTable.find_relay`.
        self.find_relay: Callable[[Peer, Sequence[int]], Destination | None] = lambda *_: None

    def add_attempt(self, attempt: Attempt) -> None:
        self.attempts[attempt.attempt_id] = attempt
        own_peer = self._context.peer
        self.unwritten_count += attempt.writer == own_peer
        if attempt.role not in CANARY_ROLES:
            self._context.table_mask |= attempt.table_mask
        if record := attempt.record:
            replay_role = _describe_replay(attempt)
            has_parts = replay_role or attempt.role not in REPLAY_ROLES
            is_cached = has_parts and attempt.position not in self.uncached_positions
            parts = record.stored_parts if is_cached else ()
            is_unsplit = attempt.position in self.unsplit_positions
            shares = attempt.options.unit_shares.get(attempt.position) if attempt.options else ()
            if is_unsplit or parts or replay_role or record.version or shares:
                attempt.split_options = SplitOptions(
                    parts, is_unsplit, replay_role, record.version, shares or ()
                )
        limits = self._input_limits.get(attempt.position)
        may_be_remote = attempt.options or self._context.call_shares.limits
        if may_be_remote and (remote_indexes := self._find_remote_indexes(attempt)):
            limits = limits or InputLimits()
            limits = replace(limits, split_indexes=limits.split_indexes | remote_indexes)
        if limits:
            limits.finished_counts.clear()
            self.running_limits[attempt.attempt_id] = limits
        if attempt.role != "ordinary":
            self.expedited_ids.add(attempt.attempt_id)
            if options := attempt.options:
                if own_peer.worker_id in options.renewed_worker_ids:
                    self.must_renew_executors |= options.renewal_id not in self.renewal_ids
                    self.renewal_ids.add(options.renewal_id)
                if options.max_row_count and attempt.writer == own_peer:
                    attempt.prefix = OutputPrefix(options.max_row_count)
            if attempt.role in ("isolated", "probe"):
                self.isolated_positions.add(attempt.position)

    def settle_attempts(self, attempt_ids: Iterable[int], result: AttemptResult) -> None:
        """End the attempts that still exist, drop their queued rows and notify the listeners."""
        settled = [attempt for key in attempt_ids if (attempt := self.attempts.pop(key, None))]
        if not settled:
            return
        if self.expedited_ids:
            self.expedited_ids.difference_update([attempt.attempt_id for attempt in settled])
        for attempt in settled if self._input_limits and result == "done" else ():
            self._input_limits.pop(attempt.position, None)
        if unfinished := [attempt for attempt in settled if attempt.may_have_unwritten_rows]:
            own_peer = self._context.peer
            self.unwritten_count -= sum(a.writer == own_peer and not a.is_whole for a in unfinished)
            unfinished_ids = {attempt.attempt_id for attempt in unfinished}
            for attempt_id in unfinished_ids & self.running_limits.keys():
                del self.running_limits[attempt_id]
            for queue in self.get_all_queues():
                self.release_segments(queue.remove_attempts(unfinished_ids))
        for listener in self.settle_listeners:
            listener(settled, result)

    def add_sidecars(self, attempt_ids: Iterable[int], sidecars: Sidecars) -> None:
        self.has_sidecars = True
        for attempt in filter(None, map(self.attempts.get, attempt_ids)):
            attempt.sidecars = attempt.sidecars or SidecarLog()
            attempt.sidecars.add_entries(sidecars)

    def take_sidecars(
        self, segments: list[Segment], receiver_id: int, *, is_writer: bool = False
    ) -> dict[int, Sidecars]:
        """Return what a link, or a table of a writer, lacks for `segments`, by attempt id."""
        sidecars: dict[int, Sidecars] = {}
        for segment in segments if self.has_sidecars else ():
            if log := self.attempts[key := segment.attempt_id].sidecars:
                entries = log.take_entries((receiver_id, segment.table_mask * is_writer))
                if len(entries) > len(sidecars.get(key, b"")):  # All end with the latest entry.
                    sidecars[key] = entries
        return sidecars

    def retry_with_smaller_windows(self, attempt_id: int) -> InputLimits:
        """Windows are rarely all full, so their shares of the arena add up to more than it has."""
        # Each worker with rows of an ordered input would otherwise restart that input twice.
        factor = _WINDOW_REDUCTION_FACTOR ** (2 if self.reorder_queues else 1)
        limits = self.retry_with_limits(attempt_id)
        limits.window_divisor *= factor
        return limits

    def retry_with_limits(self, attempt_id: int) -> InputLimits:
        """Restart an attempt. Return the limits of the next one, for the caller to tighten."""
        position = self.attempts[attempt_id].position
        self.isolated_positions.add(position)
        self.settle_attempts([attempt_id], "retry")
        return self._input_limits[position]

    def get_limits(self, attempt_id: int) -> InputLimits:
        return self.running_limits.get(attempt_id) or InputLimits()

    def get_window_divisor(self, attempt_id: int) -> int:
        """Return the divisor of an attempt, also of a whole one that the writer may yet fail."""
        limits = self._input_limits.get(self.attempts[attempt_id].position)
        return limits.window_divisor if limits else 1

    def is_written_alone(self, segment: Segment) -> bool:
        limits = self._input_limits.get(segment.position)
        return limits is not None and limits.is_written_alone

    def mark_written(self, segment: Segment) -> bool:
        """Record that the writer has `segment`. Return whether its table is now whole."""
        attempt, table_mask = self.attempts[segment.attempt_id], segment.table_mask
        if segment.path:
            trackers = attempt.trackers = attempt.trackers or {}
            if table_mask not in trackers:
                trackers[table_mask] = SegmentTracker()
            if not trackers[table_mask].add(segment.path):
                return False
        attempt.whole_mask |= table_mask
        if attempt.whole_mask == attempt.table_mask:
            attempt.trackers, attempt.is_whole = None, True
            self.unwritten_count -= 1
            self.running_limits.pop(attempt.attempt_id, None)
        return True

    def resolve_table(self, attempt_ids: Iterable[int], table_index: int) -> None:
        """Record that a table needs nothing more of the attempts. End those that have no other."""
        finished_ids, table_mask = [], 1 << table_index
        for attempt in filter(None, map(self.attempts.get, attempt_ids)):
            attempt.resolved_mask |= table_mask
            if attempt.resolved_mask == attempt.table_mask:
                finished_ids.append(attempt.attempt_id)
            elif attempt.record:  # For a retry.
                attempt.record.table_mask = attempt.table_mask & ~attempt.resolved_mask
        self.settle_attempts(finished_ids, "done")

    def emit_segments(self, stage_index: int, segments: list[Segment]) -> None:
        """Route the output of a stage to its consumers. At a fork, they share the rows' blocks."""
        edges = self._tree.get_edges(stage_index)
        if len(edges) == 1:
            self.enqueue_segments(edges[0].stage_index, segments)
            return
        branches = [(index, self.copy_segments(segments, mask)) for index, mask in edges]
        self.release_segments(segments)
        for consumer_index, copies in branches:
            self.enqueue_segments(consumer_index, copies)

    def enqueue_segments(self, stage_index: int, segments: list[Segment]) -> None:
        """Route new segments to a stage. Those without rows skip to where segments converge."""
        own_peer, routes = self._context.peer, self._routes[stage_index]
        for route in routes if self.paused_paths else ():
            if paused_paths := self.paused_paths.get(route.target_index):
                segments = self._park_segments(
                    stage_index, route.target_index, segments, paused_paths
                )
        movable: list[Segment] = []
        converging: list[Segment] = []
        suspects = self.suspect_queues.get(stage_index)
        is_converging = stage_index in self.converging_indexes
        is_started = stage_index not in self.entry_indexes
        has_suspects = bool(self.suspect_indexes)
        usual = converging if is_converging else movable
        for segment in segments:
            if (attempt := self.attempts.get(segment.attempt_id)) is None:
                self.release_segments([segment])
                continue
            if is_started:
                attempt.is_started = True
                if attempt.role == "recovered":  # More credit would delay the older inputs.
                    self.expedited_ids.discard(attempt.attempt_id)
            # The later rules would cost a tenth of the supervisor's time.
            is_special = (
                attempt.options or segment.is_suspect or segment.is_forwarded or has_suspects
            )
            if attempt.role == "ordinary" and segment.row_count and not is_special:
                usual.append(segment)
                continue
            if self._is_surplus(attempt):
                self.release_segments([segment])
                continue
            if (
                attempt.options
                and segment.row_count
                and attempt.skips_stage(stage_index, self._tree)
            ):
                self.release_segments([segment])
                segment.row_count, segment.size_bytes, segment.block = 0, 0, NO_BLOCK
            required_host = attempt.get_required_host(stage_index) if attempt.options else None
            segment.is_forwarded |= required_host == own_peer  # It is offered to no peer.
            if is_converging or not segment.row_count:
                segment.is_forwarded = False
                converging.append(segment)
            elif required_host and required_host != own_peer:
                segment.is_forwarded = False
                destination = Destination(
                    required_host.worker_id, required_host.address, stage_index
                )
                self.outboxes[destination].extend([segment])
            elif suspects is not None and (
                segment.is_suspect or self._is_suspect(attempt, suspects)
            ):
                segment.is_suspect = True
                suspects.extend([segment])
            elif attempt.role in REPLAY_ROLES and not segment.path:  # Older ones must not starve.
                self.queues[stage_index].insert_after([segment], self._is_check)
            elif attempt.role == "canary" or (attempt.role != "ordinary" and not segment.path):
                # Retries can fill a queue far beyond its window, so all of a canary precedes them.
                self.queues[stage_index].insert_after([segment], self.is_canary)
            elif attempt.role in REPLAY_ROLES:  # A worker or a commit waits for its first rows.
                self.queues[stage_index].insert_after([segment], self._is_expedited)
            else:
                movable.append(segment)
        if movable and movable[0].path and self._context.stages[stage_index].is_splittable:
            self.queues[stage_index].insert_after(movable, self._precedes_new_parts)
        else:
            self.queues[stage_index].extend(movable)
        for route in routes if converging else ():
            # Only segments without rows have several routes, so no block is left to release.
            selected = (
                self.copy_segments(converging, route.table_mask) if routes[1:] else converging
            )
            self._converge_segments(route, selected)

    def set_paused_paths(self, target_index: int, paths: dict[int, SegmentPath | None]) -> None:
        """Change `paused_paths`, and route the queued segments of those attempts again."""
        for attempt_id, path in paths.items():
            if path is None:
                self.paused_paths[target_index].pop(attempt_id, None)
            else:
                self.paused_paths[target_index][attempt_id] = path
        earlier_indexes = self._tree.get_ancestors(target_index)
        queues = [
            *self._parked.items(),
            *((i, self.queues[i]) for i in earlier_indexes if i not in self.reorder_queues),
            *((key.stage_index, outbox) for key, outbox in self.outboxes.items()),
        ]
        removed = [(index, queue.remove_attempts(set(paths))) for index, queue in queues]
        for stage_index, segments in removed:
            self.enqueue_segments(stage_index, segments)

    def find_paused_attempts(self, stage_index: int) -> set[int]:
        """Return the attempts of which a stage must emit no more rows for now."""
        return {
            key
            for index, paths in self.paused_paths.items()
            if self._tree.is_ancestor(stage_index, index)
            for key in paths
        }

    def fill_block(self, offset: int, stage_index: int, segments: list[Segment]) -> None:
        """Like `share_block`, and route `segments` to a stage."""
        self.share_block(offset, segments)
        self.enqueue_segments(stage_index, segments)

    def share_block(self, offset: int, segments: list[Segment]) -> None:
        """Turn a reserved block into the `segments` that were written to it."""
        stored = [segment for segment in segments if segment.block != NO_BLOCK]
        end = stored[-1].offset + stored[-1].size_bytes if stored else offset
        self._ledger.arena.share(offset, end - offset, len(stored))

    def is_canary(self, segment: Segment) -> bool:
        attempt = self.attempts.get(segment.attempt_id)
        return attempt is not None and attempt.role == "canary"

    def is_obsolete(self, segment: Segment) -> bool:
        """Return whether its attempt has ended, or the writer already has all of that attempt."""
        attempt = self.attempts.get(segment.attempt_id)
        return attempt is None or attempt.is_whole

    def requeue_segments(self, stage_index: int, segments: list[Segment]) -> None:
        """Return unprocessed segments to the front of their queue, but not before urgent ones."""
        self.release_segments([segment for segment in segments if self.is_obsolete(segment)])
        segments = [segment for segment in segments if not self.is_obsolete(segment)]
        if (suspects := self.suspect_queues.get(stage_index)) is not None:
            suspects.extend([segment for segment in segments if segment.is_suspect])
            segments = [segment for segment in segments if not segment.is_suspect]
        queue = self.queues[stage_index]
        if self.expedited_ids and stage_index not in self.converging_indexes:
            queue.insert_after([s for s in segments if not self._is_urgent(s)], self._is_urgent)
            segments = list(filter(self._is_urgent, segments))
        queue.prepend(segments)

    def copy_segments(self, segments: list[Segment], table_mask: int = ALL_TABLES) -> list[Segment]:
        """Return segments for the rows of `table_mask`, with their own references to the blocks."""
        copies = [
            replace(segment, table_mask=segment.table_mask & table_mask)
            for segment in segments
            if segment.table_mask & table_mask
        ]
        for segment in copies:
            if segment.block != NO_BLOCK:
                self._ledger.arena.add_reference(segment.block)
        return copies

    def release_segments(self, segments: list[Segment]) -> None:
        for block, reference_count in Counter([segment.block for segment in segments]).items():
            if block != NO_BLOCK:
                self._ledger.arena.release(block, reference_count)

    def get_all_queues(self) -> list[SegmentQueue]:
        return [
            *self.queues,
            *self.outboxes.values(),
            *self._parked.values(),
            *self.suspect_queues.values(),
            self._prefix_segments,
        ]

    def iterate_segments(self, executors: Iterable[ExecutorState]) -> Iterator[Segment]:
        """Yield the segments in all queues, in outgoing transfers and in tasks of `executors`."""
        tasks = [task.segments for executor in executors for task in executor.tasks.values()]
        return chain(*self.get_all_queues(), *self.outgoing_transfers.values(), *tasks)

    @property
    def planned_free_bytes(self) -> int:
        return self._ledger.capacity_bytes - self.planned_heap_bytes

    def get_arena_limit(self) -> int:
        """Return the bytes that heaps leave to the arena. Every window is a share of this."""
        heap_bytes = max(self._ledger.heap_bytes + self.awaited_bytes, self.planned_heap_bytes)
        running = self.running_limits.values()
        divisor = max([limits.window_divisor for limits in running]) if running else 1
        return max(MIN_ARENA_LIMIT_BYTES, (self._ledger.capacity_bytes - heap_bytes) // divisor)

    def get_queue_limit(self, stage_index: int) -> float:
        """Return the most bytes that may wait for a stage, apart from one block per producer."""
        planned_bytes = max(self.queues[stage_index].limit_bytes, MIN_ARENA_LIMIT_BYTES / 4)
        limit_bytes = min(planned_bytes, self.get_arena_limit() / 4)
        is_write = stage_index == self._context.write_index
        return min(limit_bytes, _MAX_WRITE_QUEUE_BYTES) if is_write else limit_bytes

    def get_fill_level(self, stage_index: int, *, is_urgent: bool = False) -> float:
        """Return how full a stage's window is. Producers get no credit from 1.0 on.

        With `is_urgent`, only memory counts, and not how long the rows would wait.
        """
        limit_bytes = self.get_queue_limit(stage_index)
        queue = self.queues[stage_index]
        size_bytes, segment_count, row_level = queue.size_bytes, len(queue), 0.0
        # With several hosts, `is_host_full` and pauses bound the queue of this one.
        if queue.is_starved or self.host_selector.count_hosts(stage_index) > 1:
            size_bytes = segment_count = 0
        # Finished rows need no more computation, so only memory limits them.
        elif stage_index < self._context.write_index and not is_urgent:
            row_level = queue.row_level
        if not is_urgent and (suspects := self.suspect_queues.get(stage_index)):
            size_bytes += suspects.size_bytes
            segment_count += len(suspects)
        for destination, outbox in self.outboxes.items():
            if destination.stage_index == stage_index:
                size_bytes += outbox.size_bytes
                segment_count += len(outbox)
        return max(row_level, size_bytes / limit_bytes, segment_count / MAX_SEGMENT_COUNT)

    def is_host_full(self, attempt_id: int | None, stage_index: int) -> bool:
        """Return whether a stage's rows of an attempt would take the window of other slots."""
        attempt = None if attempt_id is None else self.attempts.get(attempt_id)
        for index, host in (attempt.hosts or {}).items() if attempt else ():
            host_count, queue = self.host_selector.count_hosts(index), self.queues[index]
            if not self._tree.is_ancestor(stage_index, index):
                continue
            if host == self._context.peer:
                if host_count > 1 and not queue.is_starved and queue.row_level >= 1:
                    return True
            elif outbox := self.outboxes.get(Destination(host.worker_id, host.address, index)):
                level = outbox.size_bytes / self.get_queue_limit(index)
                if 2 * host_count * max(level, len(outbox) / MAX_SEGMENT_COUNT) >= 1:
                    return True
        return False

    def iterate_present_attempts(self, executors: Iterable[ExecutorState]) -> Iterator[Attempt]:
        """Yield the attempts that have rows in a queue, a transfer or a task."""
        attempt_ids = {segment.attempt_id for segment in self.iterate_segments(executors)}
        yield from filter(None, map(self.attempts.get, attempt_ids))

    def handle_tick(self, elapsed_s: float) -> None:
        for queue in self.get_all_queues():
            queue.handle_tick(elapsed_s)
        for destination in [key for key, outbox in self.outboxes.items() if not outbox]:
            del self.outboxes[destination]

    def _converge_segments(self, route: Route, segments: list[Segment]) -> None:
        """Send `segments` to the worker that has the target of `route` for their attempts."""
        own_peer, target_index, discarded = self._context.peer, route.target_index, []
        segments_by_host: dict[Peer, list[Segment]] = defaultdict(list)
        is_final = target_index == self._context.write_index
        assign_hosts = self.host_selector.assign_hosts
        for segment in segments:
            attempt = self.attempts[segment.attempt_id]
            host = attempt.writer if is_final else assign_hosts(attempt)[target_index]
            if attempt.role == "canary" and is_final and host == own_peer:
                discarded.append(segment)
            elif attempt.prefix and is_final and host == own_peer:
                segments_by_host[host] += self._extend_prefix(attempt.prefix, segment)
            else:
                segments_by_host[host].append(segment)
        for host, converging in segments_by_host.items():
            if host == own_peer:
                self.queues[target_index].extend(converging)
            else:
                relay = self.find_relay(host, route.skipped_indexes)
                destination = relay or Destination(host.worker_id, host.address, target_index)
                self.outboxes[destination].extend(converging)
        if discarded:
            self._discard_canary_rows(discarded)

    def _park_segments(
        self,
        stage_index: int,
        target_index: int,
        segments: list[Segment],
        paths: dict[int, SegmentPath],
    ) -> list[Segment]:
        """Park the paused ones of `segments` that have yet to reach their host. Return the rest."""
        parked: list[Segment] = []
        others: list[Segment] = []
        for segment in segments:
            is_paused = segment.row_count and segment.path > paths.get(
                segment.attempt_id, segment.path
            )
            if is_paused and stage_index == target_index:
                hosts = self.host_selector.assign_hosts(self.attempts[segment.attempt_id])
                is_paused = hosts[target_index] != self._context.peer
            (parked if is_paused else others).append(segment)
        self._parked[stage_index].extend(parked)
        return others

    def _find_remote_indexes(self, attempt: Attempt) -> set[int]:
        """Return the stages that must run on another worker, and so must not be fused."""
        context, hosts = self._context, attempt.options.hosts if attempt.options else {}
        indexes = {index for index, host in hosts.items() if host != context.peer}
        # A fusible stage has a call limit only while a partition has disabled it.
        return indexes | {i for i in context.call_shares.limits if context.stages[i].is_fusible}

    def _is_suspect(self, attempt: Attempt, suspects: SuspectQueue) -> bool:
        if not (attempt.options or self.suspect_indexes):
            return False
        indexes = [self.suspect_indexes.get(attempt.position)]
        if options := attempt.options:
            indexes += [options.suspect_stage_index, options.timeout_stage_index]
        return any(index in suspects.stage_indexes for index in indexes)

    def _precedes_new_parts(self, segment: Segment) -> bool:
        """The parts of started inputs run in order, and before the next ordinary input."""
        return bool(segment.path) or self._is_expedited(segment)

    def _is_replay(self, attempt_id: int) -> bool:
        attempt = self.attempts.get(attempt_id) if attempt_id in self.expedited_ids else None
        return attempt is not None and attempt.role in REPLAY_ROLES

    def _is_check(self, segment: Segment) -> bool:
        attempt = self.attempts.get(segment.attempt_id)
        return attempt is not None and attempt.role in CANARY_ROLES

    def _is_expedited(self, segment: Segment) -> bool:
        return segment.attempt_id in self.expedited_ids

    def _is_urgent(self, segment: Segment) -> bool:
        """Return whether `enqueue_segments` puts it before all ordinary segments."""
        return self._is_expedited(segment) and (
            not segment.path or self.attempts[segment.attempt_id].role in CANARY_ROLES
        )

    def _is_surplus(self, attempt: Attempt) -> bool:
        """Return whether to drop the further rows of a replay that ends once its file is uploaded.

        An ordered stage would wait for them, and hold back other inputs.
        """
        return attempt.is_truncated and not self.reorder_queues

    def _extend_prefix(self, prefix: OutputPrefix, segment: Segment) -> list[Segment]:
        """Return the segments that the writer may get now that `segment` is finished."""
        waiting = self._prefix_segments.remove_attempts({segment.attempt_id})
        ready, waiting, surplus = prefix.select_segments([*waiting, segment])
        self._prefix_segments.extend(waiting)
        self.release_segments(surplus)
        if ready and self._is_surplus(self.attempts[segment.attempt_id]):
            for queue in self.queues[: self._context.write_index]:
                self.release_segments(queue.remove_attempts({segment.attempt_id}))
        return ready

    def _discard_canary_rows(self, segments: list[Segment]) -> None:
        self.release_segments(segments)
        for segment in segments:
            attempt = self.attempts[segment.attempt_id]
            attempt.has_rows |= segment.row_count > 0
            if self.mark_written(segment) and attempt.is_whole:
                self.settle_attempts([attempt.attempt_id], "done" if attempt.has_rows else "empty")


def _describe_replay(attempt: Attempt) -> str:
    """Return `SplitOptions.replay_role`.

    A repetition shows what varies on its own workers, so it resumes from no part of others.
    """
    if not attempt.is_whole_replay:
        return ""
    hosts = attempt.options.hosts if attempt.options and attempt.role != "replay" else {}
    return " ".join([attempt.role, *(hosts[index].worker_id for index in sorted(hosts))])
