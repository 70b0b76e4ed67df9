"""The writer's side of stored parts: it uploads whole parts, and downloads those of a retry.

A part that is not stored or cannot be read is computed again, and fails no input.
"""

import io
import logging
import math
import os
import shutil
import threading
import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError, Future
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from headrace.batch.sequence import SegmentPath, extend_path
from headrace.errors import StorageError
from headrace.protocol.messages.executor import PartsRejected, PartStored, SetPartScope
from headrace.protocol.messages.parts import PartId, PartMarker, RejectedParts, Sidecars
from headrace.storage.failures import (
    ObjectNotFoundError,
    build_access_error,
    retry_while_unavailable,
)
from headrace.storage.threads import SmallStackPool
from headrace.table.commit.job_marker import MarkerCheck
from headrace.table.delta.table_store import TableStore
from headrace.table.schema.column_types import ColumnTypeError
from headrace.table.writing.bundler import Attempt
from headrace.table.writing.events import EventQueue
from headrace.table.writing.part_files import (
    DamagedPartError,
    PartFile,
    read_part_file,
    seal_part_file,
    write_part_file,
)
from headrace.table.writing.part_names import build_part_path, compute_input_key
from headrace.table.writing.part_origins import PartOrigin, find_conflicting_parts, merge_ranges
from headrace.table.writing.part_sidecars import AttemptSidecars, find_outdated_parts
from headrace.table.writing.reassembly import Assembly, Reassembler
from headrace.table.writing.uploader import Uploader
from headrace.units import MIB

logger = logging.getLogger(__name__)

# An attempt stores its whole parts at most this often, with adjacent ones in one object. An attempt
# that is whole sooner stores none, and one that fails stores them at once.
STORE_INTERVAL_S = 4.0
# The idle time that the writer may save up for encoding parts.
_MAX_SPARE_S = 1.0
_THREAD_COUNT = 4
_MAX_UPLOAD_COUNT = 4 * _THREAD_COUNT
# How soon parts are examined again that had to wait for a thread or for the writer's time.
_POLL_INTERVAL_S = 0.25


class _ScratchLimitError(OSError):
    pass


@dataclass(slots=True)
class _Download:
    segment_path: SegmentPath
    part: PartId
    file_path: Path
    result: Future[PartFile]


@dataclass(slots=True)
class _SplitAttempt:
    attempt: Attempt
    start_s: float
    next_store_s: float
    attempt_key: str = field(default_factory=lambda: uuid.uuid4().hex)
    # The markers of the parts that are not stored, by their paths.
    markers: dict[SegmentPath, PartMarker] = field(default_factory=dict)
    # The length of the longest of those paths so far.
    marker_depth: int = 0
    # How many markers and whole subtrees the latest search for whole parts has seen.
    examined_counts: tuple[int, int] = (0, 0)
    is_long: bool = False
    downloads: list[_Download] = field(default_factory=list)
    uploads: list[Future[None]] = field(default_factory=list)
    # It has all its segments, and waits for `downloads`.
    is_whole: bool = False


class PartCache:
    """It is driven from the writer's thread. Parts take only time in which that would be idle."""

    def __init__(
        self,
        store: TableStore,
        job_id: str,
        marker: MarkerCheck,
        events: EventQueue,
        reassembler: Reassembler,
        uploader: Uploader,
        scratch_directory: Path,
    ) -> None:
        self.scope = SetPartScope([], may_store=False)
        self._store = store
        self._job_id = job_id
        self._marker = marker
        self._events = events
        self._reassembler = reassembler
        self._uploader = uploader
        self._scratch_directory = scratch_directory
        self._attempts: dict[int, _SplitAttempt] = {}
        # By attempt id. Rows precede the marker that shows an attempt to be split.
        self._sidecars = defaultdict[int, AttemptSidecars](AttemptSidecars)
        self._pool = SmallStackPool(_THREAD_COUNT, "parts")
        self._uploads: set[Future[None]] = set()
        self._spare_s = _MAX_SPARE_S
        self._has_warned = False
        # The size of each local file of a part. The threads change it too.
        self._file_sizes: dict[Path, int] = {}
        self._lock = threading.Lock()

    def add_idle_time(self, idle_s: float) -> None:
        self._spare_s = min(_MAX_SPARE_S, self._spare_s + idle_s)

    def add_marker(self, attempt: Attempt, path: SegmentPath, marker: PartMarker) -> None:
        if (state := self._attempts.get(attempt.attempt_id)) is None:
            state = _SplitAttempt(attempt, now_s := time.monotonic(), now_s + STORE_INTERVAL_S)
            self._attempts[attempt.attempt_id] = state
        if marker.first_child_index is not None:
            state.markers[path] = marker
            state.marker_depth = max(state.marker_depth, len(path))
            return
        part, file_path = _identify_part(attempt, [marker]), self._create_file_path()
        result = self._pool.submit(self._download_part, self._build_path(part), file_path)
        result.add_done_callback(lambda _: self._events.wake_consumer())
        state.downloads.append(_Download(path, part, file_path, result))
        state.is_long = True

    def add_sidecars(self, attempt_id: int, sidecars: Sidecars) -> None:
        """Take the further files that the attempt has read for the segments so far."""
        entries = self._sidecars[attempt_id].entries
        if not entries.endswith(sidecars):  # All segments of a task have the same.
            entries += sidecars

    def get_timeout_s(self) -> float | None:
        """Return how soon `advance` must be called if nothing else happens."""
        times_s = [s.next_store_s for s in self._attempts.values() if self._has_changed(s)]
        return max(_POLL_INTERVAL_S, min(times_s) - time.monotonic()) if times_s else None

    def defer_attempt(self, attempt: Attempt, assembly: Assembly) -> bool:
        """Store the last parts of a whole attempt. Return True if `advance` will yield it."""
        if (state := self._attempts.get(attempt.attempt_id)) is None:
            return False
        if state.is_long or time.monotonic() >= state.next_store_s:
            self._store_parts(state, assembly)
        if uploads := [upload for upload in state.uploads if not upload.done()]:
            # The commit removes only the parts that were reported before the bundle.
            self._uploader.submit_task(partial(_wait_for_uploads, uploads))
        if state.downloads:
            state.is_whole = True
            self._reassembler.retain_assembly(attempt.attempt_id, assembly)
        else:
            del self._attempts[attempt.attempt_id]
        return bool(state.downloads)

    def advance(self) -> Iterator[tuple[Attempt, Assembly]]:
        """Store the parts that are due, and yield the deferred attempts that have all rows."""
        for attempt_id in self._sidecars.keys() - self._attempts.keys():
            if self._reassembler.get_assembly(attempt_id) is None:
                del self._sidecars[attempt_id]
        for attempt_id, state in list(self._attempts.items()):
            is_loaded = all(download.result.done() for download in reversed(state.downloads))
            if (assembly := self._reassembler.get_assembly(attempt_id)) is None:
                self.discard_attempt(attempt_id)
            elif is_loaded and (result := self._find_unusable_parts(state)):
                if result.is_conflict and not all(upload.done() for upload in state.uploads):
                    continue  # A retry that does not skip these parts would conflict with them.
                self.discard_attempt(attempt_id)
                self._reassembler.drop_attempt(attempt_id)
                self._events.put_event(PartsRejected(attempt_id, result))
            elif is_loaded and state.is_whole:
                self._reassembler.take_assembly(attempt_id)
                for item in state.downloads:
                    assembly.add_stored_chunks(item.segment_path, item.result.result().chunks)
                yield state.attempt, assembly
                self.discard_attempt(attempt_id)
            elif time.monotonic() >= state.next_store_s and self._has_changed(state):
                self._store_parts(state, assembly)

    def store_remaining_parts(self, attempt_id: int) -> None:
        """Store the whole parts of an attempt that has failed, although they are not due."""
        state = self._attempts.get(attempt_id)
        if state and (assembly := self._reassembler.get_assembly(attempt_id)):
            self._store_parts(state, assembly)

    def discard_attempt(self, attempt_id: int) -> None:
        if (state := self._attempts.pop(attempt_id, None)) is None:
            return
        for download in state.downloads:
            download.result.cancel()
            download.result.add_done_callback(partial(self._delete_file, download.file_path))

    def close(self) -> None:
        """Call it after the store's `stop` is set."""
        for attempt_id in list(self._attempts):
            self.discard_attempt(attempt_id)
        self._pool.shutdown(cancel_futures=True)

    def _has_changed(self, state: _SplitAttempt) -> bool:
        if not (assembly := self._reassembler.get_assembly(state.attempt.attempt_id)):
            return False
        return bool(state.markers) and state.examined_counts != _count_progress(state, assembly)

    def _find_unusable_parts(self, state: _SplitAttempt) -> RejectedParts | None:
        """Return the parts that are unreadable, rest on other files than this attempt, or conflict.

        A new coordinator accepts files only as stages read them, so that waits for `is_whole`.
        So do conflicts, which are resolved at once when all parts are known.
        """
        errors = {item.part: e for item in state.downloads if (e := item.result.exception())}
        lost_error_types = (ObjectNotFoundError, DamagedPartError)
        if parts := tuple(p for p, error in errors.items() if isinstance(error, lost_error_types)):
            return RejectedParts(parts)
        if errors or not state.is_whole:
            return RejectedParts(tuple(errors), may_be_intact=True) if errors else None
        accepted = {item.key: item for item in self.scope.observations}
        files = {download.part: download.result.result() for download in state.downloads}
        current = bytes(self._sidecars[state.attempt.attempt_id].entries)
        outdated = find_outdated_parts(current, {key: f.sidecars for key, f in files.items()})
        parts = tuple(
            part
            for part, file in files.items()
            if part in outdated
            or not all(
                item.key in accepted and accepted[item.key].agrees_with(item)
                for item in file.observations
            )
        )
        if parts or not self.scope.may_remember_rows:
            return RejectedParts(parts) if parts else None
        parts = tuple(sorted(find_conflicting_parts({key: f.origin for key, f in files.items()})))
        return RejectedParts(parts, is_conflict=True) if parts else None

    def _exceeds_byte_rate(self, state: _SplitAttempt, assembly: Assembly) -> bool:
        """`assembly` is that of `state`, which the reassembler lacks once it is whole."""
        now_s, rate = time.monotonic(), 0.0
        for attempt_id, other in self._attempts.items():
            if rows := assembly if other is state else self._reassembler.get_assembly(attempt_id):
                rate += rows.size_bytes / (STORE_INTERVAL_S + now_s - other.start_s)
        return rate > self.scope.max_bytes_per_s

    def _store_parts(self, state: _SplitAttempt, assembly: Assembly) -> None:
        if not self.scope.may_store or self._exceeds_byte_rate(state, assembly):
            state.next_store_s = time.monotonic() + STORE_INTERVAL_S
            return
        for paths in _group_whole_parts(state.markers, assembly):
            self._uploads = {upload for upload in self._uploads if not upload.done()}
            if self._spare_s <= 0 or len(self._uploads) >= _MAX_UPLOAD_COUNT:
                return
            start_s = time.monotonic()
            self._store_part(state, assembly, paths)
            # The debt is bounded like the credit, so that one stall delays no later part for long.
            self._spare_s = max(-_MAX_SPARE_S, self._spare_s - (time.monotonic() - start_s))
            state.is_long, state.next_store_s = True, start_s + STORE_INTERVAL_S
        state.examined_counts = _count_progress(state, assembly)

    def _store_part(
        self, state: _SplitAttempt, assembly: Assembly, marker_paths: list[SegmentPath]
    ) -> None:
        markers = [state.markers.pop(marker_path) for marker_path in marker_paths]
        part, file_path = _identify_part(state.attempt, markers), self._create_file_path()
        path = self._build_path(part)
        start_path = extend_path(marker_paths[0][:-1], markers[0].first_child_index or 0, False)
        chunks = assembly.read_chunks(start_path, marker_paths[-1])
        log = self._sidecars[state.attempt.attempt_id]
        sidecars = log.select_range()
        skipped_ranges = merge_ranges((item.part.start, item.part.stop) for item in state.downloads)
        origin = PartOrigin(state.attempt_key, skipped_ranges)
        try:
            footer_bytes = write_part_file(
                file_path, path, chunks, self.scope.observations, sidecars, origin
            )
            self._reserve_space(file_path, file_path.stat().st_size)
        except (ColumnTypeError, OSError) as error:
            self._delete_file(file_path)
            if isinstance(error, OSError):  # The bundler reports the other with the whole attempt.
                self._warn_once(error)
            return
        on_stored = partial(log.record_upload, sidecars)
        upload = self._pool.submit(
            self._upload_part, part, path, file_path, footer_bytes, on_stored
        )
        upload.add_done_callback(partial(self._delete_file, file_path))
        if self.scope.may_remember_rows:
            upload.add_done_callback(lambda _: self._events.wake_consumer())
        self._uploads.add(upload)
        state.uploads = [*(other for other in state.uploads if not other.done()), upload]

    def _upload_part(
        self,
        part: PartId,
        path: str,
        file_path: Path,
        footer_bytes: int,
        on_stored: Callable[[], None],
    ) -> None:
        retry = partial(retry_while_unavailable, stop=self._store.stop)
        try:
            seal_part_file(file_path, footer_bytes)
            self._marker.verify_table()
            target = retry(lambda: self._store.backend.open_writer(path, self._scratch_directory))
            try:
                _move_file(file_path, target.local_path, self._scratch_directory)
                retry(target.commit)
            finally:
                target.abort()
        except (StorageError, OSError) as error:
            self._warn_once(error)
        else:
            on_stored()
            self._events.put_event(PartStored(part))

    def _download_part(self, path: str, file_path: Path) -> PartFile:
        try:
            with closing(self._store.open_reader(path)) as source:
                self._reserve_space(file_path, source.seek(0, io.SEEK_END))
                source.seek(0)
                file_path.touch(0o600)
                with file_path.open("wb") as file:
                    shutil.copyfileobj(source, file, MIB)
            return read_part_file(file_path, path)
        except (StorageError, DamagedPartError, _ScratchLimitError) as error:
            logger.warning("cannot use the stored part %s: %s", path, error)
            raise
        except OSError as error:  # The disk is at fault, and another worker can use the part.
            self._events.put_failure(
                build_access_error(error, f"cannot write {file_path}: {error}")
            )
            raise

    def _reserve_space(self, file_path: Path, size_bytes: int) -> None:
        with self._lock:
            if sum(self._file_sizes.values()) + size_bytes > self._reassembler.free_scratch_bytes:
                raise _ScratchLimitError("the worker's scratch limit leaves no room for it")
            self._file_sizes[file_path] = size_bytes

    def _delete_file(self, file_path: Path, _: object = None) -> None:
        with self._lock, suppress(OSError):
            self._file_sizes.pop(file_path, None)
            file_path.unlink()

    def _create_file_path(self) -> Path:
        return self._scratch_directory / f"part-{uuid.uuid4().hex}"

    def _build_path(self, part: PartId) -> str:
        return build_part_path(self._job_id, part)

    def _warn_once(self, error: Exception) -> None:
        if not (self._has_warned or self._store.stop.is_set()):
            self._has_warned = True
            logger.warning("a finished part is not stored, so a retry would repeat it: %s", error)


def _identify_part(attempt: Attempt, markers: list[PartMarker]) -> PartId:
    input_key = compute_input_key(attempt.input_id)
    first, last = markers[0], markers[-1]
    return PartId(attempt.position, input_key, first.digest, first.start, last.stop)


def _count_progress(state: _SplitAttempt, assembly: Assembly) -> tuple[int, int]:
    depths = range(1, state.marker_depth + 1)
    return len(state.markers), sum([assembly.whole_counts[depth] for depth in depths])


def _group_whole_parts(
    markers: dict[SegmentPath, PartMarker], assembly: Assembly
) -> list[list[SegmentPath]]:
    """Return the paths of the markers whose segments are whole, in runs of adjacent units."""
    groups: list[list[SegmentPath]] = []
    stop = -math.inf
    for path, marker in sorted(markers.items()):
        if assembly.has_whole_siblings(path, marker.first_child_index or 0):
            if marker.start != stop:
                groups.append([])
            groups[-1].append(path)
            stop = marker.stop
    return groups


def _wait_for_uploads(uploads: list[Future[None]]) -> None:
    """`concurrent.futures.wait` never returns for one that the pool's shutdown has cancelled."""
    for upload in uploads:
        with suppress(CancelledError):
            upload.exception()


def _move_file(source: Path, target: Path, scratch_directory: Path) -> None:
    """A file in a directory store is a copy, so that it has the store's permissions."""
    if target.is_relative_to(scratch_directory):
        os.replace(source, target)
    else:
        shutil.copyfile(source, target)
