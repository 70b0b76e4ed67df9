"""What a worker knows about one attempt, and about the memory that its input needs."""

import math

from msgspec import Struct

from headrace.batch.sequence import SegmentTracker
from headrace.protocol.messages.control import (
    REPLAY_ROLES,
    AttemptOptions,
    AttemptRole,
    Peer,
)
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.job import InputRecord
from headrace.protocol.messages.parts import SplitOptions
from headrace.protocol.stage_tree import StageTree
from headrace.worker.execution.attempts.prefix import OutputPrefix
from headrace.worker.execution.attempts.sidecars import SidecarLog


class Attempt(Struct, eq=False, gc=False):
    """One try at one input. It ends everywhere as soon as it ends on any worker."""

    attempt_id: int
    position: int
    # The worker on which all its rows converge.
    writer: Peer
    # Set on the owner, which holds the lease and starts the next attempt if this one is lost.
    record: InputRecord | None = None
    table_mask: int = 1
    # The links that have carried its rows to or from this worker.
    link_ids: tuple[int, ...] = ()
    # On the writer, by table mask: which segments of an unfinished table have been written.
    trackers: dict[int, SegmentTracker] | None = None
    # The tables of which the writer has all segments, and whether those are all its tables.
    whole_mask: int = 0
    is_whole: bool = False
    # The tables for which the coordinator has answered.
    resolved_mask: int = 0
    # By the index of each stage that reorders rows: the worker on which they converge for it.
    hosts: dict[int, Peer] | None = None
    role: AttemptRole = "ordinary"
    options: AttemptOptions | None = None
    # Set where it has failed and awaits settling. It then replaces the result.
    failure: Failure | None = None
    # For a canary, on the writer: whether any of its rows have arrived.
    has_rows: bool = False
    # Whether a stage of the user is known to have been called for it, so that a retry repeats work.
    is_started: bool = False
    # For a replay with `max_row_count`, on the writer.
    prefix: OutputPrefix | None = None
    # Set on the workers that have had the input's row, unless they are the default.
    split_options: SplitOptions | None = None
    # The `Transfer.producer_ids` of all its rows that have arrived here.
    producer_ids: frozenset[int] = frozenset()
    # Without `record`: the `InputRecord.row`, if it is small. It tells which files the input names.
    source_row: bytes = b""
    # What the stages have read for it here, or before its rows arrived. Its parts depend on them.
    sidecars: SidecarLog | None = None

    @property
    def is_truncated(self) -> bool:
        return self.prefix is not None and self.prefix.is_truncated

    @property
    def may_have_unwritten_rows(self) -> bool:
        return not self.is_whole or self.is_truncated

    @property
    def is_whole_replay(self) -> bool:
        return self.role in REPLAY_ROLES and not (self.options and self.options.max_row_count)

    def get_required_host(self, stage_index: int) -> Peer | None:
        return self.options.hosts.get(stage_index) if self.options else None

    def skips_stage(self, stage_index: int, tree: StageTree) -> bool:
        last_index = self.options.last_stage_index if self.options else None
        if self.role != "canary" or last_index is None:
            return False
        return stage_index != last_index and not tree.is_ancestor(stage_index, last_index)


class InputLimits(Struct):
    """What shortages of memory have shown an input to need. They hold for as long as it runs."""

    # What all windows are divided by.
    window_divisor: int = 1
    # By the stage index of a pool: the most calls in flight.
    call_counts: dict[int, int] = {}
    # The stages that must not run in the executor of the stage before them.
    split_indexes: set[int] = set()
    # Whether the writer must hold no other input's rows while it has those of this one.
    is_written_alone: bool = False
    # By the stage index of an async pool: the rows that the running attempt has finished.
    finished_counts: dict[int, int] = {}
    # By the same index: row counts, each with a limit that has sufficed for those rows.
    # None once such a limit has not sufficed again.
    prefix_limits: dict[int, list[tuple[int, int]]] | None = {}

    def get_call_count(self, stage_index: int) -> float:
        """Return the most calls in flight for the rows that the attempt has reached."""
        for row_count, call_count in (self.prefix_limits or {}).get(stage_index, ()):
            if self.finished_counts.get(stage_index, 0) < row_count:
                return call_count
        return self.call_counts.get(stage_index, math.inf)

    def reduce_call_count(self, stage_index: int, call_count: int) -> None:
        """Apply `call_count` from the rows in flight on, so that earlier rows do not run slowly."""
        if self.prefix_limits is not None and (previous := self.call_counts.get(stage_index)):
            # An executor has twice as many rows as calls.
            row_count = self.finished_counts.get(stage_index, 0) - 2 * previous
            if row_count > 0:
                self.prefix_limits.setdefault(stage_index, []).append((row_count, previous))
        self.call_counts[stage_index] = call_count
