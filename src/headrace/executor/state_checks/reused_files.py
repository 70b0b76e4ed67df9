"""Finding a stage that overwrites a file which a queued row names. See journal/bugs/reused-file.md.

That is harmless unless a stage in another executor reads the file. So the writing executor only
leaves a marker in the run's directory, and the reading one stops the job.
"""

import contextlib
import os
import stat
import sys
import zlib
from collections import OrderedDict
from collections.abc import Callable, Iterable, Sequence
from itertools import islice
from pathlib import Path, PurePath
from typing import Any, NamedTuple
from urllib.parse import unquote

from headrace.batch.columns import Columns, Row
from headrace.errors import StageContractError
from headrace.executor.process.observation import open_unobserved
from headrace.executor.state_checks.file_markers import FileMarkers
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.segment import Segment
from headrace.protocol.truncated_paths import TruncatedPaths
from headrace.units import KIB

_MAX_PATH_COUNT = 4096
_MAX_PATH_LENGTH = 4096
# A stage that reads such files meets one of the first few.
_MAX_MARKER_COUNT = 64
# A file's checksum covers this much of its start, of its middle and of its end.
_SAMPLE_BYTES = 16 * KIB
# This many values of a nested dict are checked, so that a large one adds no cost.
_MAX_NESTED_COUNT = 8


class _Content(NamedTuple):
    checksum: int
    input_id: str
    attempt_id: int


class ReusedFileGuard:
    """Sees the opens of Python code. Under the gate, `ReusedFileMonitor` sees all others.

    Args:
        marker_directory: Shared by the executors of a run. It exists only once there is a marker.
        report_error: Gets each error before it is raised in a stage, which may catch it.
        truncated_paths: What that monitor has seen.
    """

    def __init__(
        self,
        marker_directory: Path,
        stages: Sequence[StageSpec],
        get_stage_name: Callable[[], str],
        report_error: Callable[[StageContractError], None],
        truncated_paths: TruncatedPaths | None = None,
    ) -> None:
        self._markers = FileMarkers(marker_directory)
        self._truncated_paths = truncated_paths
        self._stage_names = [stage.name for stage in stages]
        self._get_stage_name = get_stage_name
        self._report_error = report_error
        # The paths that were truncated since a row named them, as the stage spelled it.
        self._written_paths: OrderedDict[str, None] = OrderedDict()
        # By absolute path: the file as it was when a row last left with its name.
        self._contents: OrderedDict[str, _Content] = OrderedDict()
        self._marked_paths: set[tuple[str, int]] = set()

    def install_audit_hook(self) -> None:
        def observe_event(event: str, arguments: tuple[Any, ...]) -> None:
            if event == "open" and not isinstance(arguments[0], int):
                self.observe_open(os.fsdecode(arguments[0]), arguments[2])

        sys.addaudithook(observe_event)

    def observe_open(self, path: str, flags: int) -> None:
        """Raise `StageContractError` if the current stage is about to read a marked file."""
        if flags & os.O_TRUNC:
            _store_newest(self._written_paths, path, None)
        elif not flags & os.O_WRONLY and self._markers and not self._has_written(path):
            self._check_read(path)

    def list_written_paths(self, row: Row) -> list[str]:
        """Return the values of `row` that name a file which this executor has just written."""
        if not (self._written_paths or self._truncated_paths) or type(row) is not dict:
            return []
        return list(filter(self._has_written, _list_paths(row.values())))

    def record_output(self, row: Row, input_id: str, attempt_id: int, stage_count: int = 0) -> None:
        """Note that `row` leaves for a queue, after the first `stage_count` stages or else all."""
        for text in self.list_written_paths(row):
            self._written_paths.pop(text, None)
            with contextlib.suppress(OSError):  # The stage has deleted it.
                path = os.path.abspath(text)
                content = _Content(_compute_checksum(path), input_id, attempt_id)
                previous = self._contents.get(path, content)
                _store_newest(self._contents, path, content)
                is_retry = previous.input_id == input_id and previous.attempt_id != attempt_id
                if previous.checksum != content.checksum and not is_retry:
                    self._mark_path(path, stage_count or len(self._stage_names))

    def record_batch(self, columns: Columns, segments: Iterable[Segment]) -> None:
        """Call `record_output` for each row of `columns`, which are those of `segments`."""
        if not (path_columns := self.list_path_columns(columns)):
            return
        segments = list(segments)
        for name, values in path_columns:
            sources = (segment for segment in segments for _ in range(segment.row_count))
            for value, segment in zip(values, sources, strict=False):
                self.record_output({name: value}, segment.input_id, segment.attempt_id)

    def list_path_columns(self, columns: Columns) -> list[tuple[str, list[Any]]]:
        """Return the name and the values of each column that names a file just written."""
        if not (self._written_paths or self._truncated_paths):
            return []
        candidates = (
            (name, column.reshape(len(column), -1)[:, 0].tolist())
            for name, column in columns.items()
            if column.dtype.kind in "OU" and column.size
        )
        return [item for item in candidates if any(map(self._has_written, _list_paths(item[1])))]

    def _has_written(self, text: str) -> bool:
        if self._truncated_paths and self._truncated_paths.take_path(text):
            _store_newest(self._written_paths, text, None)
        return text in self._written_paths

    def _mark_path(self, path: str, stage_count: int) -> None:
        marker_count = sum(count == stage_count for _, count in self._marked_paths)
        if marker_count < _MAX_MARKER_COUNT and (path, stage_count) not in self._marked_paths:
            self._marked_paths.add((path, stage_count))
            self._markers.add_marker(path, self._stage_names[:stage_count])

    def _check_read(self, path: str) -> None:
        if text := self._markers.describe_conflict(path, self._get_stage_name()):
            error = StageContractError(text)
            self._report_error(error)
            raise error


def convert_file_uri(text: str) -> str:
    """Return the path of a `file:///` URI, and any other `text` unchanged."""
    return unquote(text.removeprefix("file://")) if text.startswith("file:///") else text


def _list_paths(values: Iterable[Any], *, is_nested: bool = False) -> list[str]:
    """Return the `values` that may be paths. The first item of a list stands for the others."""
    paths = []
    for value in values:
        if isinstance(value, str):
            if len(value) <= _MAX_PATH_LENGTH:
                paths.append(convert_file_uri(value) if "://" in value else str(value))
        elif (value_type := type(value)) in (list, tuple, dict):
            if not is_nested:
                items = (
                    islice(value.values(), _MAX_NESTED_COUNT) if value_type is dict else value[:1]
                )
                paths += _list_paths(items, is_nested=True)
        elif isinstance(value, PurePath):
            paths.append(str(value))
    return paths


def _store_newest(items: OrderedDict[str, Any], key: str, value: object) -> None:
    items.pop(key, None)
    items[key] = value
    if len(items) > _MAX_PATH_COUNT:
        items.popitem(last=False)


def _compute_checksum(path: str) -> int:
    """A FIFO or a device is not opened."""
    if not stat.S_ISREG(os.stat(path).st_mode):
        raise FileNotFoundError(path)
    with open_unobserved(path, "rb") as file:
        head, size_bytes = file.read(_SAMPLE_BYTES), file.seek(0, os.SEEK_END)
        checksum = zlib.crc32(b"%d:%b" % (size_bytes, head))
        if size_bytes > len(head):
            for offset in ((size_bytes - len(head)) // 2, size_bytes - len(head)):
                file.seek(offset)
                checksum = zlib.crc32(file.read(_SAMPLE_BYTES), checksum)
        return checksum
