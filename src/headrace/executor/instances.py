"""Keeps a stage that remembers rows, such as a deduplicating filter, from getting a row twice."""

import gc
import mmap
import pickle
import sys
import time
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path
from typing import Any

from msgspec import Struct, field
from pyroaring import BitMap, BitMap64

from headrace.batch.class_state import ClassState
from headrace.batch.columns import Row
from headrace.executor.classification import InstanceHistory
from headrace.executor.instance_state import StateDigest
from headrace.executor.seeding import apply_torch_state
from headrace.protocol.messages.job import StageSpec
from headrace.units import MIB

# A constructor that takes more probably loads a model, of which two may not fit in memory.
_MAX_CONSTRUCTION_S, _MAX_CONSTRUCTION_BYTES = 1.0, 64 * MIB


class StaleExecutorError(BaseException):
    """The current segment must run in a new process. `except Exception` does not catch it."""


class ReconstructionError(Exception):
    """A call has failed, and so has the constructor of the instance that should repeat it."""


class CurrentAttempt(Struct, gc=False):
    attempt_id: int
    position: int
    # It is a control or a replay, whose output is not committed.
    is_control: bool
    # The current rows begin with the first one of the input.
    is_start: bool = True


class StageInstance(Struct):
    """A stage's function. Call `activate_classes` before it runs after another instance."""

    function: Callable[[Any], Any]
    activate_classes: Callable[[], None] = lambda: None
    history: InstanceHistory = field(default_factory=InstanceHistory)
    has_constructor: bool = False


def construct_instance(stage: StageSpec, *, frees_previous: bool = False) -> StageInstance:
    class_state = ClassState()
    with class_state.record_classes():
        factory = pickle.loads(stage.factory)
        if frees_previous:  # Until now, its classes have held its globals, which may be a model.
            gc.collect()
        is_seeded = stage.torch_state and "torch" in sys.modules
        with apply_torch_state(stage.torch_state) if is_seeded else nullcontext():
            function = factory()
    cls: Any = getattr(factory, "fn", None)
    has_constructor = isinstance(cls, type) and any("__init__" in vars(c) for c in cls.__mro__[:-1])
    return StageInstance(function, class_state.activate_classes, has_constructor=has_constructor)


class StageInstances:
    """A stage function that loses no row to the state that a repeated row or a control has left.

    No sample of calls shows that an instance has no such state, so no instance gets a row twice.
    A repeated call, a repeated input and a control go to a temporary instance. If two instances
    may not fit in memory, a new main instance gets them. `create_instance` takes whether it
    replaces the main one. `select_history` gets the history of each instance that comes into use.
    With `is_constructed_once`, a filter repeats its own calls. If one of these drops its row,
    `defer_row` leaves the decision to another executor, or returns False.

    With `inspect_state`, a main instance that is large or constructed once serves as a new one
    for as long as all its state is provably that of its construction. With `compares_weights`, a
    constructor that gives other weights the second time counts as one that works only once.
    With `is_executor`, an attempt that needs a new main instance of a class gets a new process.
    """

    def __init__(
        self,
        create_instance: Callable[[bool], StageInstance],
        get_attempt: Callable[[], CurrentAttempt],
        *,
        has_resources: bool,
        is_constructed_once: bool = False,
        select_history: Callable[[InstanceHistory], None] = lambda _: None,
        defer_row: Callable[[], bool] = lambda: False,
        inspect_state: Callable[[object], StateDigest] | None = None,
        compares_weights: bool = False,
        is_executor: bool = False,
    ) -> None:
        self._defer_row = defer_row
        self._select_history = select_history
        self._create_instance = create_instance
        self._get_attempt = get_attempt
        start_s, start_bytes = time.monotonic(), _read_resident_bytes()
        # It is None after a constructor has raised.
        self._main: StageInstance | None = create_instance(False)
        self._is_large = (
            has_resources
            or time.monotonic() > start_s + _MAX_CONSTRUCTION_S
            or _read_resident_bytes() > start_bytes + _MAX_CONSTRUCTION_BYTES
        )
        self._is_constructed_once = is_constructed_once
        # The state of a built-in stage, such as its open files, decides no result.
        is_built_in = type(self._main.function).__module__.startswith("headrace.")
        self._built_in_function = self._main.function if is_built_in else None
        self._inspect_state = None if is_built_in else inspect_state
        self._compares_weights = compares_weights and self._main.has_constructor
        self._replaces_process = is_executor and self._main.has_constructor
        # The state of the main instance after its construction, if it is needed.
        self._initial_state = self._read_state(self._main)
        self._may_be_unchanged = True
        # The attempts of which the main instance has had rows.
        self._positions, self._attempt_ids, self._has_control = BitMap(), BitMap64(), False
        # The attempt of the last call, its instance, and the instance of that call.
        self._attempt: CurrentAttempt | None = None
        self._attempt_instance: StageInstance | None = None
        self._call_instance: StageInstance | None = None
        self._is_repeated_call = False
        self._has_had_call = False
        # The resident memory before the first call, until the second one.
        self._first_call_bytes: int | None = None

    def call_function(self, row: Row) -> Any:
        if self._built_in_function:
            return self._built_in_function(row)
        if not self._has_had_call and self._main:
            self._has_had_call = True
            self._call_instance, self._first_call_bytes = self._main, _read_resident_bytes()
            self._select_history(self._main.history)
        elif self._first_call_bytes is not None:  # The first call may have loaded the model.
            self._is_large |= (
                _read_resident_bytes() > self._first_call_bytes + _MAX_CONSTRUCTION_BYTES
            )
            self._first_call_bytes = None
        is_repeated_call, self._is_repeated_call = self._is_repeated_call, False
        if is_repeated_call and self._attempt_instance is self._main and self._is_main_unchanged():
            is_repeated_call = False
        try:
            instance = self._select_call_instance(is_repeated_call)
        except Exception as error:
            # In a new executor, a call that always fails would only be repeated again.
            raise (ReconstructionError if is_repeated_call else StaleExecutorError)(
                f"the stage could not be constructed again: {type(error).__name__}: {error}"
            ) from error
        if instance is not self._call_instance:
            self._call_instance = instance
            self._select_history(instance.history)
        instance.activate_classes()
        result = instance.function(row)
        if is_repeated_call and self._is_constructed_once and not (result or self._defer_row()):
            raise ReconstructionError("the filter may have recorded the row in its failed call")
        return result

    def activate_classes(self) -> None:
        if self._call_instance:
            self._call_instance.activate_classes()

    def expect_repeated_call(self) -> None:
        self._is_repeated_call = True

    def repeat_call(self, row: Row) -> Any:
        self.expect_repeated_call()
        return self.call_function(row)

    def _select_call_instance(self, is_repeated_call: bool) -> StageInstance:
        attempt = self._get_attempt()
        is_same_attempt = self._attempt and self._attempt.attempt_id == attempt.attempt_id
        if not is_same_attempt or self._attempt_instance is None:
            self._attempt_instance = None
            self._attempt_instance, self._attempt = self._select_instance(attempt), attempt
        elif not is_repeated_call or self._is_constructed_once:
            return self._attempt_instance
        elif self._is_large:
            self._attempt_instance = None
            self._attempt_instance = self._replace_main(attempt)
        else:
            return self._construct_instance(is_main=False)
        return self._attempt_instance

    def _select_instance(self, attempt: CurrentAttempt) -> StageInstance:
        is_repeated = (
            attempt.position in self._positions and attempt.attempt_id not in self._attempt_ids
        )
        is_reused = is_repeated or (attempt.is_start and (attempt.is_control or self._has_control))
        if is_reused and self._positions and self._main and self._is_main_unchanged():
            self._positions, self._attempt_ids = BitMap(), BitMap64()
            self._record_attempt(attempt)
            return self._main
        # A new executor constructs nothing for its first attempt: a constructor may work only once.
        if not self._is_large and (is_repeated or (attempt.is_control and self._positions)):
            return self._construct_instance(is_main=False)
        # Only a control on the instance that has failed shows whether that failure has broken it.
        has_failed = self._main is not None and bool(self._main.history.attempt_ids)
        involves_control = self._has_control or (attempt.is_control and not has_failed)
        # The later segments of attempts alternate, and a control's rows are in the table already.
        involves_control &= attempt.is_start
        if self._main is None or is_repeated or (involves_control and self._positions):
            # The first construction may have changed the process, such as its generators.
            if self._replaces_process and self._main:
                raise StaleExecutorError
            return self._replace_main(attempt)
        self._record_attempt(attempt)
        return self._main

    def _replace_main(self, attempt: CurrentAttempt) -> StageInstance:
        self._main = self._call_instance = None
        self._positions, self._attempt_ids = BitMap(), BitMap64()
        self._main = self._construct_instance(is_main=True)
        self._record_attempt(attempt)
        return self._main

    def _construct_instance(self, *, is_main: bool) -> StageInstance:
        if self._is_constructed_once:
            raise RuntimeError("its constructor works only once per process")
        self._call_instance = None
        if is_main:
            gc.collect()
        instance = self._create_instance(is_main)
        initial = self._initial_state
        state = self._read_state(instance) if is_main or self._compares_weights else None
        if self._compares_weights and state and initial and state.weights != initial.weights:
            # It may also have modified weights that the main instance shares.
            raise StaleExecutorError from RuntimeError("a second construction gave other weights")
        if is_main:
            self._initial_state = state
        return instance

    def _read_state(self, instance: StageInstance) -> StateDigest | None:
        is_needed = self._is_large or self._is_constructed_once or self._compares_weights
        if not (self._inspect_state and is_needed):
            return None
        instance.activate_classes()
        return self._inspect_state(instance.function)

    def _is_main_unchanged(self) -> bool:
        initial, is_costly = self._initial_state, self._is_large or self._is_constructed_once
        if not (is_costly and self._main and initial and initial.is_complete):
            return False
        self._may_be_unchanged = self._may_be_unchanged and self._read_state(self._main) == initial
        return self._may_be_unchanged

    def _record_attempt(self, attempt: CurrentAttempt) -> None:
        self._positions.add(attempt.position)
        self._attempt_ids.add(attempt.attempt_id)
        self._has_control = attempt.is_control or (self._has_control and not attempt.is_start)


def _read_resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE
