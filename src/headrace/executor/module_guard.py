"""Detects that a stage remembers rows in a local module, which all of its instances share."""

import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import chain, islice
from typing import Any

from pyroaring import BitMap, BitMap64

from headrace.batch.columns import Row
from headrace.executor.instances import CurrentAttempt, StaleExecutorError
from headrace.executor.snapshots import ObjectPath, Snapshot, take_snapshot
from headrace.protocol.job import SCRIPT_MODULE_NAMES

# The name of a module, and that of a variable or "" for all of them.
_VariableName = tuple[str, str]


class ModuleGuard:
    """Wraps the `function` of a filter or flat_map, including its repeated calls."""

    def __init__(
        self,
        function: Callable[[Row], Any],
        variable_names: Iterable[_VariableName],
        get_attempt: Callable[[], CurrentAttempt],
    ) -> None:
        self._function = function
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
        # The containers that have grown in a call that was not repeated, by whether it had output.
        self._grown_paths: dict[bool, set[ObjectPath]] = {False: set(), True: set()}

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
        if self._failure_snapshot is None:
            # A container that the previous snapshot lacks may have grown in any earlier call.
            paths = self._find_growth(self._call_snapshot, current) & self._call_snapshot.keys()
            self._grown_paths[self._has_output] |= paths
        self._call_snapshot, self._failure_snapshot = current, None
        self._call_count += 1
        result, self._has_output = _inspect_result(self._function(row))
        if self._failure_snapshot is not None and not self._has_output:
            self._check_repeated_call(self._failure_snapshot)
        return result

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

    def _find_growth(self, old: Snapshot, new: Snapshot) -> set[ObjectPath]:
        """Return the containers that are longer in `new`. `old` may lack unchanged variables."""
        return {
            path
            for path, (_, length) in new.items()
            if length > (old.get(path) or self._baseline.get(path, (0, 0)))[1]
        }

    def _check_repeated_call(self, failed: Snapshot) -> None:
        # A log of calls grows in the repeated call too, and one of errors in no other call.
        paths = self._find_growth(self._call_snapshot, failed)
        paths -= self._find_growth(failed, self._take_snapshot(self._names))
        paths -= self._grown_paths[False]  # A cache also grows for a row that is dropped.
        if paths := paths & self._grown_paths[True] if self._call_count > 1 else paths:
            name = ".".join(filter(None, min(path[0] for path in paths)))
            raise RuntimeError(
                f"a call has failed after it changed {name}, so its repetition may have dropped "
                "rows. Keep that state in the stage's instance."
            )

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
