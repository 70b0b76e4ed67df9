"""Constructing stage functions, and fusing row-wise ones into a chain of generators."""

import functools
import inspect
import sys
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from types import FunctionType, MethodType
from typing import TYPE_CHECKING, Any

from headrace.batch.columns import Columns, Row, iterate_rows
from headrace.batch.foreign import convert_array, is_tensor
from headrace.errors import StageContractError, StageOutputError
from headrace.executor.failures.retries import RetryBudget, RetryingFunction, start_generator
from headrace.executor.instances import StageInstance, construct_instance
from headrace.executor.runners.groups import GroupIterator
from headrace.executor.state_checks.isolation import isolate_row
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.profile import STAGE_FRAME_PREFIX
from headrace.protocol.status_cell import BACKOFF

if TYPE_CHECKING:
    from headrace.executor.failures.retry_process import RetryProcess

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
        record_array: Called with the size in bytes of each array that passes between stages.
        instances: Those of `stages`, if the caller has constructed them.
        record_return: Called with a stage's index as soon as a call has returned or yielded.
    """

    def __init__(
        self,
        stages: Sequence[StageSpec],
        begin_step: Callable[[int], None] = lambda _: None,
        record_success: Callable[[int], None] = lambda _: None,
        divert_row: Callable[[int, Row], bool] = lambda *_: False,
        record_array: Callable[[int], None] = lambda _: None,
        instances: Sequence[StageInstance] = (),
        record_return: Callable[[int], None] = lambda _: None,
    ) -> None:
        self._record_return = record_return
        self._divert_row = divert_row
        self._stages = stages
        self._report_step = begin_step
        self._record_success = record_success
        self._record_array = record_array
        # Whether an ordered flat_map has got a row since the caller cleared this.
        self.has_open_input = False
        # If set, it is called with the number of rows that the first flat_map has yielded so far.
        self.record_yield_count: Callable[[int], None] | None = None
        # Whether a call has been repeated since the caller cleared this.
        self.has_repeated_call = False
        self._counted_index = next((i for i, s in enumerate(stages) if s.kind == "flat_map"), None)
        self._instances = instances or [construct_instance(stage) for stage in stages]
        self._functions = [instance.function for instance in self._instances]
        runners = {"map": self._run_map, "filter": self._run_filter, "flat_map": self._run_flat_map}
        # By stage: the generator function that turns its rows into its output.
        self.runners: list[Callable[[Rows], Rows]] = [
            _label_runner(self._run_grouped if stage.is_grouped else runners[stage.kind], index)
            for index, stage in enumerate(stages)
        ]

    def transform_rows(self, rows: Rows) -> Rows:
        """Return the output for `rows`. It may refer to buffers that the last stage reuses.

        A built-in `flat_map` may yield several rows as one `Columns`, and so may this method.
        """
        for index, run_stage in enumerate(self.runners):
            rows = run_stage(self._isolate_rows(index, rows) if index else rows)
        return rows

    def enable_retries(
        self, index: int, budget: RetryBudget, process: "RetryProcess | None"
    ) -> None:
        """Repeat the failed calls of a stage in `process`, or else in this one."""
        stage, function = self._stages[index], self._functions[index]
        repeat_function = process.repeat_call if process else function
        if stage.kind == "flat_map":
            begin_step = functools.partial(self._begin_step, index)
            record_count = self._record_held_count if stage.is_splittable else lambda _: None
            function, repeat_function = (
                functools.partial(
                    start_generator,
                    item,
                    budget,
                    begin_step,
                    record_yield_count=record_count,
                    is_splittable=stage.is_splittable,
                )
                for item in (function, repeat_function)
            )
        self._functions[index] = RetryingFunction(
            function,
            budget,
            functools.partial(self._back_off, index),
            has_other_rows=stage.is_retried,
            repeat_function=repeat_function,
            prepare_call=process.prepare_call if process else lambda _: True,
        ).call_function

    def _record_held_count(self, yield_count: int) -> None:
        if self.record_yield_count:
            self.record_yield_count(yield_count)

    def _begin_step(self, index: int) -> None:
        self._report_step(index)
        self._instances[index].activate_classes()

    def _back_off(self, index: int, delay_s: float) -> None:
        self.has_repeated_call = True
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
        stage, function = self._stages[index], self._functions[index]
        for row in rows:
            self._begin_step(index)
            held = [validate_row(function(row), stage)]
            del row
            self._record_return(index)
            yield held.pop()
            self._record_success(index)

    def _run_filter(self, index: int, rows: Rows) -> Rows:
        stage, function = self._stages[index], self._functions[index]
        for row in rows:
            self._begin_step(index)
            decision, held = function(row), [row]
            del row
            if type(decision) is not bool and (
                isinstance(decision, Mapping) or inspect.isawaitable(decision)
            ):
                raise _build_type_error(stage, "returned", decision, "a bool")
            self._record_return(index)
            if decision:
                yield held.pop()
            held.clear()
            self._record_success(index)

    def _run_flat_map(self, index: int, rows: Rows) -> Rows:
        stage, function = self._stages[index], self._functions[index]
        record_yield_count = self.record_yield_count if index == self._counted_index else None
        for row in rows:
            self.has_open_input |= stage.is_ordered
            self._begin_step(index)
            output_rows = validate_rows(function(row), stage)
            del row
            yield_count = 0
            for output_row in output_rows:
                held = [validate_row(output_row, stage)]
                del output_row
                if record_yield_count:
                    record_yield_count(yield_count := yield_count + 1)
                self._record_return(index)
                yield held.pop()
                self._begin_step(index)
            del output_rows
            self._record_return(index)
            self._record_success(index)

    def _run_grouped(self, index: int, rows: Rows) -> Rows:
        stage, function = self._stages[index], self._functions[index]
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
                    self._record_return(index)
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
        self._record_return(index)
        # Earlier stages run to the end, and may fail, as they do if they are not fused.
        deque(rows, maxlen=0)
        self._record_success(index)


def _label_runner(method: Callable[[int, Rows], Rows], index: int) -> Callable[[Rows], Rows]:
    """Return a copy of `method` for one stage, whose frame tells a profile which one is running."""
    assert isinstance(method, MethodType)
    name = f"{STAGE_FRAME_PREFIX}{index}"
    code = method.__func__.__code__.replace(co_name=name, co_qualname=name)
    return functools.partial(FunctionType(code, globals()), method.__self__, index)


def convert_tensors(row: Row) -> Row:
    """Return `row` with numpy arrays for its tensors, so that the writer need not import torch."""
    if "torch" not in sys.modules:
        return row
    return {
        name: convert_array(value) if is_tensor(value) else value for name, value in row.items()
    }


def validate_row(row: object, stage: StageSpec, option: str = "") -> Row:
    """`option` names the stage's parameter that has the function, if that is not `fn`."""
    if type(row) is dict or type(row) is Columns:
        return row
    if isinstance(row, Mapping):
        return dict(row)
    verb = "yielded" if stage.kind == "flat_map" else "returned"
    raise _build_type_error(stage, verb, row, "a dict", option)


def validate_rows(rows: object, stage: StageSpec, option: str = "") -> Iterable[object]:
    if isinstance(rows, Mapping) or not isinstance(rows, Iterable):
        raise _build_type_error(stage, "returned", rows, "an iterator of dicts", option)
    return rows


def _build_type_error(
    stage: StageSpec, verb: str, value: object, expected: str, option: str = ""
) -> Exception:
    method = "flat_map_groups" if stage.is_grouped else stage.kind
    subject = f"{option}= of stage {stage.name!r}" if option else f"stage {stage.name!r}"
    message = f"{subject} {verb} {type(value).__name__}; {method} expects {expected}"
    if inspect.iscoroutine(value) or inspect.isasyncgen(value):
        message += ". Pass the async function itself to map or flat_map, with fn_args if needed."
    # A function that has caught an input's error, or has no `return` for it, gives None.
    return StageOutputError(message) if value is None else StageContractError(message)
