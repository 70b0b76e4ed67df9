"""Detects that a stage remembers rows in a local module, which all of its instances share."""

import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import chain, islice
from typing import Any

from pyroaring import BitMap, BitMap64

from headrace.batch.columns import Row, estimate_value_bytes
from headrace.executor.instances import CurrentAttempt, StaleExecutorError
from headrace.executor.retries import copy_values
from headrace.executor.snapshots import ObjectPath, Snapshot, take_snapshot
from headrace.protocol.messages.job import SCRIPT_MODULE_NAMES
from headrace.units import MIB

_MAX_KEPT_ROW_BYTES = 16 * MIB
# The name of a module, and that of a variable or "" for all of them.
_VariableName = tuple[str, str]


class ModuleGuard:
    """Wraps the `function` of a filter or flat_map, including its repeated calls.

    Args:
        repeat_call: Calls the stage once, with a row that it has had before.
        defer_row: Leaves the row of a repeated call to another executor, or returns False.
    """

    def __init__(
        self,
        function: Callable[[Row], Any],
        variable_names: Iterable[_VariableName],
        get_attempt: Callable[[], CurrentAttempt],
        repeat_call: Callable[[Row], Any],
        defer_row: Callable[[], bool],
        *,
        must_repeat_in_place: bool,
    ) -> None:
        self._must_repeat_in_place = must_repeat_in_place
        self._function = function
        self._repeat_call = repeat_call
        self._defer_row = defer_row
        self._names = set(variable_names)
        self._module_names = {*SCRIPT_MODULE_NAMES, *(name[0] for name in self._names)}
        self._get_attempt = get_attempt
        self._positions, self._attempt_ids = BitMap(), BitMap64()
        self._call_count = 0
        # The state after the first call, which may have loaded a model. Until then, before it.
        self._baseline = self._take_snapshot(self._names)
        # The input of the first call, if that call has changed the state.
        self._first_positions = BitMap()
        # The variables that are known to have changed since the baseline.
        self._changed_names: set[_VariableName] = set()
        # Those variables before the latest call, and all variables after it has failed, if it has.
        self._call_snapshot = self._baseline
        self._failure_snapshot: Snapshot | None = None
        self._has_output = False
        # What calls that were not repeated have changed, by whether they had output.
        self._changed_paths: dict[bool, set[ObjectPath]] = {}
        # A copy of a row that had output, and the containers that let such a row pass twice.
        self._kept_row: Row | None = None
        self._cache_paths: set[ObjectPath] = set()

    def call_function(self, row: Row) -> Any:
        """Raises `StaleExecutorError` if an earlier attempt of the input may have left state."""
        if self._call_count == 1:
            initial, self._baseline = self._baseline, self._take_snapshot(self._names)
            self._first_positions = BitMap(self._positions if initial != self._baseline else ())
        elif self._call_count.bit_count() == 1:
            self._record_changes()
        self._check_attempt(self._get_attempt())
        current = (
            self._take_snapshot(self._changed_names) if self._call_count > 1 else self._baseline
        )
        # An object that the previous snapshot lacks may have changed in any earlier call.
        paths = self._find_changes(self._call_snapshot, current) & self._call_snapshot.keys()
        if self._failure_snapshot is None and self._call_count and self._call_snapshot:
            self._changed_paths.setdefault(self._has_output, set()).update(paths)
        self._call_snapshot, self._failure_snapshot = current, None
        self._call_count += 1
        needs_copy = self._changed_names and self._kept_row is None
        is_copied = needs_copy and estimate_value_bytes(row) <= _MAX_KEPT_ROW_BYTES
        row_copy = copy_values(row) if is_copied else self._kept_row
        result, self._has_output = _inspect_result(self._function(row))
        if self._has_output:
            self._kept_row = row_copy
        elif self._failure_snapshot is not None:
            self._check_repeated_call(self._failure_snapshot)
        return result

    @contextmanager
    def check_construction(self) -> Iterator[None]:
        """Enclose a later construction, which must not change what the first one has set up."""
        initial = self._take_snapshot(self._names)
        yield
        lengths = {path: length for path, (_, length) in self._take_snapshot(self._names).items()}
        if any(lengths.get(path, length) != length for path, (_, length) in initial.items()):
            raise StaleExecutorError from RuntimeError("a second construction changed its module")

    def record_failure(self) -> None:
        """Call this before the current call is repeated."""
        self._failure_snapshot = self._take_snapshot(self._names)

    def _record_changes(self) -> None:
        changes = self._baseline.items() ^ self._take_snapshot(self._names).items()
        self._changed_names.update(path[0] for path, _ in changes)

    def _check_attempt(self, attempt: CurrentAttempt) -> None:
        if attempt.attempt_id in self._attempt_ids:
            return
        if attempt.position in self._positions and not attempt.is_control:
            self._record_changes()
            if self._changed_names or attempt.position in self._first_positions:
                raise StaleExecutorError
        self._positions.add(attempt.position)
        self._attempt_ids.add(attempt.attempt_id)

    def _find_changes(self, old: Snapshot, new: Snapshot) -> set[ObjectPath]:
        """Return the objects that differ in `new`. `old` may lack unchanged variables."""
        paths = {key for key in new if new[key] != (old.get(key) or self._baseline.get(key))}
        # The paths of a container's items shift when it grows.
        return {path for path in paths if path[:-1] not in paths}

    def _check_repeated_call(self, failed: Snapshot) -> None:
        """The call has no output, perhaps because its failed try has recorded the row as seen."""
        current = self._take_snapshot(self._names)
        # A log or count of calls changes in the repeated call too, and one of errors in no other.
        paths = self._find_changes(self._call_snapshot, failed) - {
            path
            for path in self._find_changes(failed, current) & failed.keys()
            if not 0 < failed[path][1] == current[path][1]  # It may be a copy of the same array.
        }
        if True in self._changed_paths:
            paths &= set().union(*self._changed_paths.values())
        paths -= self._cache_paths
        longer_paths = {p for p in paths if failed[p][1] > self._call_snapshot.get(p, (0, 0))[1]}
        # A cache also grows for a row that is dropped.
        grown_paths = longer_paths & self._changed_paths.get(False, set())
        if self._must_repeat_in_place:  # A restart for each suspicion may never end.
            paths = longer_paths if self._kept_row else longer_paths - grown_paths
        if paths and paths == grown_paths and self._keeps_row_again():
            self._cache_paths |= paths
        elif paths and not self._defer_row():
            name = ".".join(filter(None, min(path[0] for path in paths)))
            raise RuntimeError(
                f"a call has failed after it changed {name}, so its repetition may have dropped "
                "rows. Keep that state in the stage's instance."
            )

    def _keeps_row_again(self) -> bool:
        with suppress(Exception):
            if self._kept_row and (row := copy_values(self._kept_row)):
                return _inspect_result(self._repeat_call(row))[1]
        return False

    def _take_snapshot(self, names: Iterable[_VariableName]) -> Snapshot:
        snapshot: Snapshot = {}
        for name in names:
            variables = getattr(sys.modules.get(name[0]), "__dict__", {})
            for key in [name[1]] if name[1] else [key for key in variables if key[:2] != "__"]:
                snapshot |= take_snapshot(variables.get(key), (name, key), self._module_names)
        return snapshot


def _inspect_result(result: Any) -> tuple[Any, bool]:
    """Return a result like that of a filter or flat_map, and whether it passes on any row."""
    if isinstance(result, Iterator):
        first_rows = list(islice(result, 1))
        return chain(iter(first_rows), result), bool(first_rows)
    with suppress(Exception):
        return result, bool(result)
    return result, True
