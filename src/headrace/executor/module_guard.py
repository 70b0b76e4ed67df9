"""Detects that a stage remembers rows in a local module, which all of its instances share."""

import sys
import zlib
from collections import deque
from collections.abc import Callable, Hashable, Iterable, Sized
from contextlib import suppress
from itertools import islice
from types import CellType, FunctionType, MethodType
from typing import Any

import numpy as np
from pyroaring import BitMap, BitMap64

from headrace.batch.columns import Row
from headrace.executor.instances import CurrentAttempt, StaleExecutorError
from headrace.protocol.job import SCRIPT_MODULE_NAMES
from headrace.units import MIB

# The limits of the search in one variable, and in one of its containers or buffers.
_MAX_OBJECT_COUNT, _MAX_ITEM_COUNT, _MAX_BUFFER_BYTES = 256, 32, MIB
_SCALAR_TYPES = (type(None), bool, int, float, str, bytes)

# The name of a module, and that of a variable or "" for all of them.
_VariableName = tuple[str, str]
# A `_VariableName`, followed by the keys that lead from it to an object.
_Path = tuple[Any, ...]
# A hash or the identity of each object, and its length.
_Snapshot = dict[_Path, tuple[int, int]]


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
        self._failure_snapshot: _Snapshot | None = None
        # The containers that have grown in a call that was not repeated.
        self._growing_paths: set[_Path] = set()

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
            self._growing_paths |= self._find_growth(self._call_snapshot, current)
        self._call_snapshot, self._failure_snapshot = current, None
        self._call_count += 1
        result = self._function(row)
        if self._failure_snapshot is not None and result is not True:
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

    def _find_growth(self, old: _Snapshot, new: _Snapshot) -> set[_Path]:
        """Return the containers that are longer in `new`. `old` may lack unchanged variables."""
        return {
            path
            for path, (_, length) in new.items()
            if length > (old.get(path) or self._baseline.get(path, (0, 0)))[1]
        }

    def _check_repeated_call(self, failed: _Snapshot) -> None:
        # A log of calls grows in the repeated call too, and one of errors in no other call.
        paths = self._find_growth(self._call_snapshot, failed)
        paths -= self._find_growth(failed, self._take_snapshot(self._names))
        if paths := paths & self._growing_paths if self._call_count > 1 else paths:
            name = ".".join(filter(None, min(path[0] for path in paths)))
            raise RuntimeError(
                f"a call has failed after it changed {name}, so its repetition may have dropped "
                "rows. Keep that state in the stage's instance."
            )

    def _take_snapshot(self, names: Iterable[_VariableName]) -> _Snapshot:
        snapshot: _Snapshot = {}
        for name in names:
            variables = getattr(sys.modules.get(name[0]), "__dict__", {})
            for key in [name[1]] if name[1] else [key for key in variables if key[:2] != "__"]:
                pending: list[tuple[_Path, object]] = [((name, key), variables.get(key))]
                for path, value in islice(pending, _MAX_OBJECT_COUNT):
                    with suppress(Exception):  # A cell is empty, or a thread modifies the value.
                        snapshot[path] = _describe_value(value)
                        members = _list_members(value, self._module_names)
                        pending += [((*path, index), item) for index, item in members]
        return snapshot


def _describe_value(value: Any) -> tuple[int, int]:
    if type(value) in _SCALAR_TYPES:
        return hash(value), 0
    is_buffer = isinstance(value, np.ndarray | np.generic | bytearray)
    if is_buffer and (array := np.asarray(value)).nbytes <= _MAX_BUFFER_BYTES:
        return zlib.crc32(array.tobytes()), 0
    return id(value), len(value) if isinstance(value, Sized) else 0


def _list_members(value: Any, module_names: set[str]) -> list[tuple[Hashable, object]]:
    """Return the latest items of a container, and the attributes of the user's own objects."""
    items: Iterable[object] = ()
    if isinstance(value, dict | list | tuple | deque):
        items = reversed(value.values() if isinstance(value, dict) else value)
    elif isinstance(value, CellType | MethodType):
        items = [value.cell_contents if isinstance(value, CellType) else value.__self__]
    owner = value if isinstance(value, type | FunctionType) else type(value)
    attributes = {}
    if owner.__module__ in module_names:
        attributes = {k: v for k, v in getattr(value, "__dict__", {}).items() if k[:2] != "__"}
        if isinstance(value, FunctionType):
            items = value.__defaults__, value.__kwdefaults__, value.__closure__
    return [*enumerate(islice(items, _MAX_ITEM_COUNT)), *attributes.items()]
