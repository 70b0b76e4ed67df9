"""Running inputs in the calling process, where a debugger can follow them."""

import asyncio
import contextlib
import pickle
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from queue import SimpleQueue

from msgspec.structs import replace

from headrace.batch.columns import Row, iterate_rows, validate_batch_output
from headrace.executor.instances import StageInstance, construct_instance
from headrace.executor.process.child_processes import share_stages
from headrace.executor.runners.async_runner import iterate_output
from headrace.executor.runners.buffers import BufferPool
from headrace.executor.runners.stacking import prepare_chunks, stack_chunks
from headrace.executor.stages import Rows, StageChain
from headrace.executor.state_checks.isolation import isolate_row
from headrace.protocol.messages.job import InputRecord, StageSpec
from headrace.storage.store import open_object


class InlineRunner(contextlib.ExitStack):
    """Constructs `stages` once. Batches have one row, and async calls run one at a time."""

    def __init__(self, stages: list[StageSpec]) -> None:
        super().__init__()
        with contextlib.ExitStack() as sharing:  # A constructor may raise.
            sharing.enter_context(share_stages(stages))
            self._transforms = [self._build_transform(s) for s in stages if s.kind != "write"]
            self.push(sharing.pop_all())

    def iterate_rows(self, record: InputRecord) -> Rows:
        """Yield the rows that would be written for `record`, computing each on demand."""
        rows: Rows = iter([pickle.loads(record.row)])
        for transform in self._transforms:
            rows = chain.from_iterable(map(iterate_rows, transform(rows)))
            rows = (isolate_row(dict(row)) for row in rows)
        return rows

    def _build_transform(self, stage: StageSpec) -> Callable[[Rows], Rows]:
        if stage.opens_files:
            stage = replace(stage, kind="map")
        if stage.kind == "fetch":
            return _fetch_objects
        if stage.kind == "map_batches":
            instance = construct_instance(stage)
            return lambda rows: (_call_with_batch(stage, instance, row) for row in rows)
        if stage.is_async:
            return self._build_async_transform(stage)
        return StageChain([stage]).transform_rows

    def _build_async_transform(self, stage: StageSpec) -> Callable[[Rows], Rows]:
        # The calling thread of a notebook already runs a loop.
        thread, runner = self.enter_context(ThreadPoolExecutor(1)), asyncio.Runner()
        self.callback(lambda: thread.submit(runner.close).result())

        async def construct() -> StageInstance:
            return construct_instance(stage)

        instance = thread.submit(runner.run, construct()).result()
        call_cleanup = self.enter_context(contextlib.ExitStack())

        def iterate_call(row: Row) -> Rows:
            """Run the call as one task, which `asyncio.timeout` and task groups require."""
            outputs, resumptions = SimpleQueue[Row | None](), SimpleQueue[bool]()

            async def run_call() -> None:
                async for output_row, _ in iterate_output(stage, instance.function, row):
                    outputs.put(output_row)
                    # Blocking the loop delays a cancellation until the stage's next `await`.
                    if not resumptions.get():
                        return

            call_cleanup.close()  # Ends the call of an input that has failed in a later stage.
            call_cleanup.callback(resumptions.put, False)
            instance.activate_classes()
            call = thread.submit(runner.run, run_call())
            call.add_done_callback(lambda _: outputs.put(None))
            while (output_row := outputs.get()) is not None:
                yield output_row
                instance.activate_classes()
                resumptions.put(True)
            call.result()

        return lambda rows: chain.from_iterable(map(iterate_call, rows))


def _fetch_objects(rows: Rows) -> Rows:
    for row in rows:
        with open_object(row["uri"]) as file:
            data = file.read()
        yield row | {"data": data}


def _call_with_batch(stage: StageSpec, instance: StageInstance, row: Row) -> Row:
    ((chunk, _),) = prepare_chunks(row, stage.ragged_columns)
    instance.activate_classes()
    result = instance.function(stack_chunks([chunk], 1, BufferPool()))
    return next(iterate_rows(validate_batch_output(result, stage.name, 1)))
