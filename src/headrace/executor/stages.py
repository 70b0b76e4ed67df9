"""Constructing stage functions, and fusing row-wise ones into a chain of generators."""

import copy
import functools
import gc
import inspect
import sys
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext, suppress
from typing import TYPE_CHECKING, Any

from headrace.batch.columns import Columns, Row, iterate_rows
from headrace.batch.foreign import convert_array, is_tensor
from headrace.errors import StageOutputError
from headrace.executor.classification import InstanceHistory
from headrace.executor.deferral import RowDeferrer
from headrace.executor.groups import GroupIterator
from headrace.executor.instance_state import StateDigest, compute_state_digest
from headrace.executor.instances import (
    CurrentAttempt,
    ReconstructionError,
    StageInstance,
    StageInstances,
    StaleExecutorError,
    construct_instance,
)
from headrace.executor.isolation import isolate_row
from headrace.executor.retries import RetryBudget, RetryingFunction, start_generator
from headrace.executor.tracebacks import format_traceback
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.status_cell import BACKOFF, IDLE, NO_ATTEMPT

if TYPE_CHECKING:
    from headrace.executor.module_guard import ModuleGuard

StageFunction = Callable[[Any], Any]
Rows = Iterator[Row]


def construct_stage(stage: StageSpec) -> StageFunction:
    return construct_instance(stage).function


class StageChain:
    """Fused stages. Rows move one at a time, so a consumer that waits suspends every generator.

    No generator keeps a row that it has passed on (hence `yield held.pop()`): the row could be
    large, and the reference would make `isolate_row` copy it.

    Args:
        begin_step: Called with a stage's index before each call or generator step of that stage.
        record_success: Called with a stage's index when the output of a call has been accepted.
        divert_row: Called with a stage's index and each row that an earlier stage has for it. If it
            returns True, it has taken care of the row.
        retry_budget: If it is None, no call is repeated.
        record_array: Called with the size in bytes of each array that passes between stages.
        select_instance: Called with a stage's index and the history of the instance that runs next.
        requeue_row: Called with a stage's index and a row that another executor must pass to it.
            It is None outside an executor.
    """

    def __init__(
        self,
        stages: Sequence[StageSpec],
        begin_step: Callable[[int], None] = lambda _: None,
        record_success: Callable[[int], None] = lambda _: None,
        divert_row: Callable[[int, Row], bool] = lambda *_: False,
        retry_budget: RetryBudget | None = None,
        record_array: Callable[[int], None] = lambda _: None,
        select_instance: Callable[[int, InstanceHistory], None] = lambda *_: None,
        requeue_row: Callable[[int, Row], None] | None = None,
    ) -> None:
        self._divert_row = divert_row
        self._stages = stages
        self._report_step = begin_step
        self._record_success = record_success
        self._record_array = record_array
        # The stages that may hold state from rows that they got since the caller cleared this set.
        self.stateful_indexes: set[int] = set()
        # If set, it is called with the number of rows that the first flat_map has yielded so far.
        self.record_yield_count: Callable[[int], None] | None = None
        # Whether a call has been repeated since the caller cleared this.
        self.has_repeated_call = False
        self._counted_index = next((i for i, s in enumerate(stages) if s.kind == "flat_map"), None)
        self.functions: dict[int, StageFunction] = {}
        # The caller sets this before it passes the rows of an attempt.
        self.attempt = CurrentAttempt(NO_ATTEMPT, 0, False)
        self._instances: dict[int, StageInstances] = {}
        self._class_activators: dict[int, Callable[[], None]] = {}
        self._guards: dict[int, ModuleGuard] = {}
        self._deferrers = {
            index: RowDeferrer(requeue_row if stage.may_defer_rows else None, index)
            for index, stage in enumerate(stages)
        }
        for index, stage in enumerate(stages):
            begin_step(index)
            if stage.kind == "map" or stage.is_ordered or stage.is_splittable:
                self._set_instance(index, construct_instance(stage))
                continue
            instances = self._instances[index] = StageInstances(
                functools.partial(self._construct_instance, index),
                lambda: self.attempt,
                has_resources=bool(stage.resources),
                is_constructed_once=stage.is_constructed_once
                and (stage.kind == "filter" or not stage.is_retried),
                select_history=functools.partial(select_instance, index),
                defer_row=self._deferrers[index].defer_row,
                inspect_state=functools.partial(self._inspect_state, index),
                is_executor=requeue_row is not None,
                compares_weights=bool(stage.module_variables),
            )
            instance = StageInstance(instances.call_function, instances.activate_classes)
            self._set_instance(index, instance)
        self._retrying_functions = {
            index: self._add_retries(index, retry_budget)
            for index, stage in enumerate(stages)
            if retry_budget and (stage.is_retried or stage.kind != "flat_map")
        }
        for index in [index for index in self._instances if stages[index].module_variables]:
            from headrace.executor import module_guard

            guard = module_guard.ModuleGuard(
                self._get_function(index),
                stages[index].module_variables,
                lambda: self.attempt,
                self._instances[index].repeat_call,
                self._deferrers[index].defer_row,
                must_repeat_in_place=stages[index].must_repeat_in_place,
            )
            self._retrying_functions[index] = guard.call_function
            self._guards[index] = guard
        runners = {"map": self._run_map, "filter": self._run_filter, "flat_map": self._run_flat_map}
        self._runners = [self._run_grouped if s.is_grouped else runners[s.kind] for s in stages]

    def transform_rows(self, rows: Rows) -> Rows:
        """Return the output for `rows`. It may refer to buffers that the last stage reuses.

        A built-in `flat_map` may yield several rows as one `Columns`, and so may this method.
        """
        for index, run_stage in enumerate(self._runners):
            rows = run_stage(index, self._isolate_rows(index, rows) if index else rows)
        return rows

    def replace_stages(self, indexes: Iterable[int]) -> None:
        """Construct stages again, so that they lose their state."""
        for index in indexes:
            del self.functions[index], self._class_activators[index]
            gc.collect()  # Two instances of a model may not fit.
            try:
                self._set_instance(index, self._construct_instance(index, frees_previous=True))
            except Exception as error:
                raise StaleExecutorError from error

    def _set_instance(self, index: int, instance: StageInstance) -> None:
        self.functions[index] = instance.function
        self._class_activators[index] = instance.activate_classes

    def _construct_instance(self, index: int, frees_previous: bool) -> StageInstance:
        guard = self._guards.get(index)
        with self._suspend_timeout(index), guard.check_construction() if guard else nullcontext():
            return construct_instance(self._stages[index], frees_previous=frees_previous)

    def _inspect_state(self, index: int, function: object) -> StateDigest:
        with self._suspend_timeout(index):
            return compute_state_digest(function)

    @contextmanager
    def _suspend_timeout(self, index: int) -> Iterator[None]:
        if self.attempt.attempt_id != NO_ATTEMPT:
            self._report_step(IDLE)
        try:
            yield
        finally:
            self._report_step(index)

    def _begin_step(self, index: int) -> None:
        self._report_step(index)
        self._class_activators[index]()

    def _add_retries(self, index: int, budget: RetryBudget) -> StageFunction:
        stage, function = self._stages[index], self.functions[index]
        if index in self._instances and (stage.is_constructed_once or stage.module_variables):
            function = self._deferrers[index].wrap_function(function)
        if stage.kind == "flat_map":
            begin_step = functools.partial(self._begin_step, index)
            function = functools.partial(start_generator, function, budget, begin_step)
        if index in self._instances:
            function = _preserve_call_error(function)
        sleep = functools.partial(self._back_off, index)
        retrying = RetryingFunction(function, budget, sleep, has_other_rows=stage.is_retried)
        return retrying.call_function

    def _get_function(self, index: int) -> StageFunction:
        return self._retrying_functions.get(index) or self.functions[index]

    def _back_off(self, index: int, delay_s: float) -> None:
        self.has_repeated_call = True
        if instances := self._instances.get(index):
            instances.expect_repeated_call()
            self._deferrers[index].expect_repeated_call()
        if guard := self._guards.get(index):
            guard.record_failure()
        self._report_step(BACKOFF + index)  # `timeout_s` applies to each try.
        time.sleep(delay_s)
        self._begin_step(index)

    def _isolate_rows(self, index: int, rows: Rows) -> Rows:
        fresh_column = self._stages[index - 1].fresh_column
        for row in rows:
            if type(row) is Columns:
                yield from self._isolate_rows(index, iterate_rows(row))
                continue
            held = [] if self._divert_row(index, row) else [dict(row)]
            del row
            if held:
                yield isolate_row(held.pop(), self._record_array, fresh_column)

    def _run_map(self, index: int, rows: Rows) -> Rows:
        stage, function = self._stages[index], self._get_function(index)
        for row in rows:
            self._begin_step(index)
            held = [validate_row(function(row), stage)]
            del row
            yield held.pop()
            self._record_success(index)

    def _run_filter(self, index: int, rows: Rows) -> Rows:
        stage, function = self._stages[index], self._get_function(index)
        for row in rows:
            self._begin_step(index)
            self._deferrers[index].begin_row(row)
            decision, held = function(row), [row]
            del row
            if type(decision) is not bool and (
                isinstance(decision, Mapping) or inspect.isawaitable(decision)
            ):
                raise _build_type_error(stage, "returned", decision, "a bool")
            if decision:
                yield held.pop()
            held.clear()
            self._record_success(index)

    def _run_flat_map(self, index: int, rows: Rows) -> Rows:
        stage, function = self._stages[index], self._get_function(index)
        record_yield_count = self.record_yield_count if index == self._counted_index else None
        for row in rows:
            if stage.is_ordered:
                self.stateful_indexes.add(index)
            self._begin_step(index)
            self._deferrers[index].begin_row(row)
            output_rows = validate_rows(function(row), stage)
            del row
            yield_count = 0
            for output_row in output_rows:
                held = [validate_row(output_row, stage)]
                del output_row
                if record_yield_count:
                    record_yield_count(yield_count := yield_count + 1)
                yield held.pop()
                self._begin_step(index)
            del output_rows
            self._record_success(index)

    def _run_grouped(self, index: int, rows: Rows) -> Rows:
        stage, function = self._stages[index], self.functions[index]
        first_rows = [row for row in [next(rows, None)] if row is not None]
        if not first_rows:
            return
        group = GroupIterator(first_rows.pop(), rows, functools.partial(self._begin_step, index))
        self._begin_step(index)
        try:
            # The variable keeps the function's cleanup from running before `group` is closed.
            output_rows = validate_rows(function(group), stage)
            for output_row in output_rows:
                held = [validate_row(output_row, stage)]
                del output_row
                with group.lock:
                    if group.errors:
                        break
                    yield held.pop()
                    self._begin_step(index)
        except BaseException:
            if not group.errors:
                raise
        finally:
            with group.lock:
                group.is_closed = True
        if group.errors:
            raise group.errors.pop()
        # Earlier stages run to the end, and may fail, as they do if they are not fused.
        deque(rows, maxlen=0)
        self._record_success(index)


def _preserve_call_error(function: StageFunction) -> StageFunction:
    """Let a repeated call that gets no instance fail with the error of the call before it."""
    previous_error: Exception | None = None

    def call_function(row: Row) -> Any:
        nonlocal previous_error
        try:
            return function(row)
        except ReconstructionError as error:
            raise (previous_error or error).with_traceback(None) from error.__cause__
        except Exception as error:
            previous_error = None
            with suppress(Exception):  # The copy has no traceback, which would hold the instance.
                previous_error = copy.copy(error)
                previous_error.__notes__ = [format_traceback(error)]
            raise

    return call_function


def convert_tensors(row: Row) -> Row:
    """Return `row` with numpy arrays for its tensors, so that the writer need not import torch."""
    if "torch" not in sys.modules:
        return row
    return {
        name: convert_array(value) if is_tensor(value) else value for name, value in row.items()
    }


def validate_row(row: object, stage: StageSpec) -> Row:
    if type(row) is dict or type(row) is Columns:
        return row
    if isinstance(row, Mapping):
        return dict(row)
    verb = "yielded" if stage.kind == "flat_map" else "returned"
    raise _build_type_error(stage, verb, row, "a dict")


def validate_rows(rows: object, stage: StageSpec) -> Iterable[object]:
    if isinstance(rows, Mapping) or not isinstance(rows, Iterable):
        raise _build_type_error(stage, "returned", rows, "an iterator of dicts")
    return rows


def _build_type_error(stage: StageSpec, verb: str, value: object, expected: str) -> Exception:
    method = "flat_map_groups" if stage.is_grouped else stage.kind
    message = f"stage {stage.name!r} {verb} {type(value).__name__}; {method} expects {expected}"
    if inspect.iscoroutine(value) or inspect.isasyncgen(value):
        message += ". Pass the async function itself to map or flat_map, with fn_args if needed."
    return StageOutputError(message)
