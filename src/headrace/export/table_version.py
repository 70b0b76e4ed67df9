"""The version of the table that an export copies, and the record that results."""

import time
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from headrace.export.records import ExportRecord, ExportSchema, FileCopy, Retirement
from headrace.table.commit.records import DELETION_TRANSACTION, REPLACEMENT_COUNT_PROPERTY
from headrace.table.delta.actions import FORMAT_VERSION_PROPERTY
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.table_store import TableStore
from headrace.table.schema.column_types import get_stored_type
from headrace.table.schema.table_schema import Schema, decode_schema, encode_schema

# How long the readers of a version of the target can continue after it was replaced.
RETENTION_S = 7 * 24 * 3600.0


@dataclass(frozen=True)
class TableVersion:
    """`deletion_marker` changes with each deletion."""

    table_id: str
    version: int
    delta_schema: str
    deletion_marker: str
    paths: list[str]


def load_table_version(table: TableStore) -> TableVersion:
    log = DeltaLog(table, is_columnar=True)
    log.refresh()
    metadata, state = log.get_metadata(), log.state
    columns: Any = get_stored_type(decode_schema(metadata.schema_string).columns)
    if int(metadata.configuration[FORMAT_VERSION_PROPERTY]) >= 4:
        marker = f"deletion {state.transactions.get(DELETION_TRANSACTION)}"
    else:  # Its log does not distinguish a deletion from a replacement.
        marker = f"replacement {metadata.configuration.get(REPLACEMENT_COUNT_PROPERTY)}"
    paths = sorted(state.iterate_active_paths())
    return TableVersion(metadata.id, state.version, encode_schema(Schema(columns)), marker, paths)


def build_next_record(
    previous: ExportRecord,
    source: TableVersion,
    schema: ExportSchema,
    copies: dict[str, FileCopy],
    vector_lengths: dict[str, dict[str, int]],
    *,
    keeps_versions: bool,
) -> ExportRecord:
    """Return the successor of `previous`, which has `copies` of the files of `source`."""
    generation, now_s = previous.generation + 1, time.time()
    removed_copies = [copy for path, copy in previous.copies.items() if copies.get(path) != copy]
    has_new_schema = schema != previous.schema
    retirements = [*previous.retirements, Retirement(generation, now_s, removed_copies)]
    if has_new_schema or source.deletion_marker != previous.deletion_marker or not keeps_versions:
        first_generation = generation
    else:
        expired = [item.generation for item in retirements if item.time_s < now_s - RETENTION_S]
        first_generation = max([previous.first_generation, *expired])
    return replace(
        previous,
        generation=generation,
        table_version=source.version,
        deletion_marker=source.deletion_marker,
        schema=schema,
        has_new_schema=has_new_schema,
        copies=copies,
        vector_lengths={path: vector_lengths[path] for path in copies if path in vector_lengths},
        removed_copies=removed_copies,
        first_generation=first_generation,
        retirements=[item for item in retirements if item.generation > first_generation],
    )
