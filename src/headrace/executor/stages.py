"""Constructing stage functions and fusing row-wise ones into a single call."""

import pickle
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from headrace.batch.columns import Row, copy_value
from headrace.errors import StageOutputError
from headrace.protocol.job import StageSpec

StageFunction = Callable[[Any], Any]
RowConsumer = Callable[[Row], None]


def construct_stage(stage: StageSpec) -> StageFunction:
    function: StageFunction = pickle.loads(stage.factory)()
    return function


def fuse_stages(
    stages: Sequence[StageSpec], begin_step: Callable[[int], None], sink: RowConsumer
) -> RowConsumer:
    """Return a function that pushes one row through `stages` and its results into `sink`.

    Rows move one at a time, so a generator is suspended for as long as `sink` blocks.

    Args:
        begin_step: Called with a stage's index before each call or generator step of that stage.
        sink: Must copy what it keeps, because a generator may reuse its buffers.
    """
    functions = []
    for index, stage in enumerate(stages):
        begin_step(index)
        functions.append(construct_stage(stage))
    consumer = sink
    for index in reversed(range(len(stages))):
        if stages[index].kind == "flat_map" and consumer is not sink:
            consumer = isolate_consumer(consumer)
        elif stages[index].kind == "map" and consumer is not sink:
            functions[index] = _isolate_results(functions[index])
        consumer = _bind_stage(stages[index], functions[index], index, begin_step, consumer)
    return consumer


def isolate_consumer(consumer: RowConsumer) -> RowConsumer:
    """Give `consumer` its own copy of each row, as it would get if it were not fused.

    A generator may yield one array, or overlapping views of it, several times. Without the copy,
    a consumer that modifies its input would change the rows that follow.
    """
    return lambda row: consumer(copy_value(row))


def _isolate_results(function: StageFunction) -> StageFunction:
    """Copy what a map function returns, except for arrays that nothing else refers to.

    The function may return a buffer that it reuses. A fresh array can be a whole clip, which must
    not be in memory twice.
    """

    def call_isolated(row: Row) -> object:
        result, unshared = function(row), object()
        if type(result) is not dict or sys.getrefcount(result) > sys.getrefcount(unshared):
            return copy_value(result)
        for name in result:
            if not _is_unshared_array(result, name):
                result[name] = copy_value(result[name])
        return result

    return call_isolated


def _is_unshared_array(row: Row, name: str) -> bool:
    # Each count includes one reference of `getrefcount` itself.
    if type(row[name]) is not np.ndarray or sys.getrefcount(row[name]) > 2:
        return False
    array = row[name]
    if type(array.base) is np.ndarray and sys.getrefcount(array.base) == 2:
        array = array.base
    return bool(array.flags.owndata and not array.dtype.hasobject)


def _bind_stage(
    stage: StageSpec,
    function: StageFunction,
    index: int,
    begin_step: Callable[[int], None],
    consumer: RowConsumer,
) -> RowConsumer:
    def push_map(row: Row) -> None:
        begin_step(index)
        consumer(_validate_row(function(row), stage))

    def push_filter(row: Row) -> None:
        begin_step(index)
        decision = function(row)
        if isinstance(decision, Mapping):
            raise _build_type_error(stage, "returned", decision, "a bool")
        if decision:
            consumer(row)

    def push_flat_map(row: Row) -> None:
        begin_step(index)
        rows = function(row)
        if isinstance(rows, Mapping) or not isinstance(rows, Iterable):
            raise _build_type_error(stage, "returned", rows, "an iterator of dicts")
        for output_row in rows:
            consumer(_validate_row(output_row, stage))
            del output_row  # Otherwise two rows exist while the generator makes the next.
            begin_step(index)

    return {"map": push_map, "filter": push_filter, "flat_map": push_flat_map}[stage.kind]


def _validate_row(row: object, stage: StageSpec) -> Row:
    if type(row) is dict:
        return row
    if isinstance(row, Mapping):
        return dict(row)
    verb = "yielded" if stage.kind == "flat_map" else "returned"
    raise _build_type_error(stage, verb, row, "a dict")


def _build_type_error(stage: StageSpec, verb: str, value: object, expected: str) -> Exception:
    return StageOutputError(
        f"stage {stage.name!r} {verb} {type(value).__name__}; {stage.kind} expects {expected}"
    )
