"""Constructing stage functions and fusing row-wise ones into a single call."""

import pickle
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from headrace.batch.columns import Row
from headrace.errors import StageOutputError
from headrace.executor.isolation import RowConsumer, isolate_consumer, isolate_results
from headrace.protocol.job import StageSpec

StageFunction = Callable[[Any], Any]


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
        stage, function = stages[index], functions[index]
        consumer = _bind_stage(stage, function, index, begin_step, consumer, consumer is not sink)
    return consumer


def _bind_stage(
    stage: StageSpec,
    function: StageFunction,
    index: int,
    begin_step: Callable[[int], None],
    consumer: RowConsumer,
    is_isolated: bool,
) -> RowConsumer:
    if is_isolated and stage.kind == "map":
        function = isolate_results(function)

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
        push_row = isolate_consumer(consumer) if is_isolated else consumer
        for output_row in rows:
            push_row(_validate_row(output_row, stage))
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
