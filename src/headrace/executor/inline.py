"""Running inputs in the calling process, where a debugger can follow them."""

import asyncio
import contextlib
import pickle
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from typing import Any

from headrace.batch.columns import Row, iterate_rows, validate_batch_output
from headrace.executor.async_runner import iterate_output
from headrace.executor.buffers import BufferPool
from headrace.executor.isolation import isolate_row
from headrace.executor.stacking import prepare_chunks, stack_chunks
from headrace.executor.stages import Rows, StageChain, StageFunction, construct_stage
from headrace.protocol.job import InputRecord, StageSpec
from headrace.storage.store import open_object


class InlineRunner(contextlib.ExitStack):
    """Constructs `stages` once. Batches have one row, and async calls run one at a time."""

    def __init__(self, stages: list[StageSpec]) -> None:
        super().__init__()
        self._transforms = [self._build_transform(s) for s in stages if s.kind != "write"]

    def iterate_rows(self, record: InputRecord) -> Rows:
        """Yield the rows that would be written for `record`, computing each on demand."""
        rows: Rows = iter([pickle.loads(record.row)])
        for transform in self._transforms:
            rows = chain.from_iterable(map(iterate_rows, transform(rows)))
            rows = (isolate_row(dict(row)) for row in rows)
        return rows

    def _build_transform(self, stage: StageSpec) -> Callable[[Rows], Rows]:
        if stage.kind == "fetch":
            return _fetch_objects
        if stage.kind == "map_batches":
            function = construct_stage(stage)
            return lambda rows: (_call_with_batch(stage, function, row) for row in rows)
        if stage.is_async:
            return self._build_async_transform(stage)
        return StageChain([stage]).transform_rows

    def _build_async_transform(self, stage: StageSpec) -> Callable[[Rows], Rows]:
        # The calling thread of a notebook already runs a loop.
        thread, runner = self.enter_context(ThreadPoolExecutor(1)), asyncio.Runner()
        self.callback(lambda: thread.submit(runner.close).result())

        async def construct() -> StageFunction:
            return construct_stage(stage)

        async def read_next(output: AsyncIterator[tuple[Row, bool]]) -> Any:
            return await anext(output, None)

        function = thread.submit(runner.run, construct()).result()

        def transform(rows: Rows) -> Rows:
            for row in rows:
                output = iterate_output(stage, function, row)
                while item := thread.submit(runner.run, read_next(output)).result():
                    yield item[0]

        return transform


def run_stages_inline(stages: list[StageSpec], record: InputRecord) -> Iterator[Row]:
    """Yield the rows that would be written for `record`."""
    with InlineRunner(stages) as runner:
        yield from runner.iterate_rows(record)


def _fetch_objects(rows: Rows) -> Rows:
    for row in rows:
        with open_object(row["uri"]) as file:
            data = file.read()
        yield row | {"data": data}


def _call_with_batch(stage: StageSpec, function: StageFunction, row: Row) -> Row:
    ((chunk, _),) = prepare_chunks(row, stage.ragged_columns)
    result = function(stack_chunks([chunk], 1, BufferPool()))
    return next(iterate_rows(validate_batch_output(result, stage.name, 1)))
