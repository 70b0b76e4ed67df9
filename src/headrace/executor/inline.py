"""Running one input in the calling process, where a debugger can follow it."""

import pickle
from collections.abc import Iterator

from headrace.batch.columns import (
    Row,
    concatenate_columns,
    convert_to_columns,
    iterate_rows,
    validate_batch_output,
)
from headrace.executor.isolation import RowConsumer, isolate_consumer
from headrace.executor.stages import construct_stage, fuse_stages
from headrace.protocol.job import InputRecord, StageSpec
from headrace.storage.store import open_object


def run_stages_inline(stages: list[StageSpec], record: InputRecord) -> Iterator[Row]:
    """Yield the rows that would be written for `record`. Batches have one row."""
    rows: list[Row] = []
    consumer = isolate_consumer(rows.append)
    for stage in reversed(stages):
        if stage.kind != "write":
            consumer = isolate_consumer(_bind_stage(stage, consumer))
    consumer(pickle.loads(record.row))
    yield from rows


def _bind_stage(stage: StageSpec, consumer: RowConsumer) -> RowConsumer:
    def push_fetch(row: Row) -> None:
        with open_object(row["uri"]) as file:
            consumer(row | {"data": file.read()})

    def push_batch(row: Row) -> None:
        result = transform_batch(concatenate_columns([convert_to_columns(row)]))
        (output_row,) = iterate_rows(validate_batch_output(result, stage.name, 1))
        consumer(output_row)

    if stage.kind == "fetch":
        return push_fetch
    if stage.kind == "map_batches":
        transform_batch = construct_stage(stage)
        return push_batch
    return fuse_stages([stage], lambda _: None, consumer)
