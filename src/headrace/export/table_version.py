"""The version of the table that an export copies, and the record that results."""

import time
from dataclasses import dataclass

from msgspec.structs import replace

from headrace.export.records import ExportRecord, ExportSchema, FileCopy, Retirement
from headrace.table.commit.records import DELETION_TRANSACTION, REPLACEMENT_COUNT_PROPERTY
from headrace.table.delta.actions import FORMAT_VERSION_PROPERTY
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.table_store import TableStore
from headrace.table.schema.column_types import VOID, get_stored_type
from headrace.table.schema.table_schema import Schema, decode_schema, encode_schema

# How long the readers of a version of the target can continue after it was replaced.
RETENTION_S = 7 * 24 * 3600.0


@dataclass(frozen=True)
class TableVersion:
    """`deletion_marker` changes with each deletion.

    `unmigrated_marker` is its value before a migration, unless rows have been removed since.
    """

    table_id: str
    version: int
    delta_schema: str
    deletion_marker: str
    unmigrated_marker: str
    paths: list[str]


def load_table_version(table: TableStore) -> TableVersion:
    log = DeltaLog(table, is_columnar=True)
    log.refresh()
    metadata, state = log.get_metadata(), log.state
    columns = {
        name: column if column == VOID else get_stored_type(column)
        for name, column in decode_schema(metadata.schema_string).columns.items()
    }
    # The log of an earlier format version does not distinguish a deletion from a replacement.
    marker = old_marker = f"replacement {metadata.configuration.get(REPLACEMENT_COUNT_PROPERTY)}"
    if int(metadata.configuration[FORMAT_VERSION_PROPERTY]) >= 4:
        deletion_id = state.transactions.get(DELETION_TRANSACTION)
        marker = f"deletion {deletion_id}"
        old_marker = old_marker if deletion_id is None else marker
    schema, paths = encode_schema(Schema(columns)), sorted(state.iterate_active_paths())
    return TableVersion(metadata.id, state.version, schema, marker, old_marker, paths)


def find_added_columns(old: ExportSchema, new: ExportSchema) -> list[str] | None:
    """Return the columns to which `new` gives their first type, or None if any other differs."""
    if not old.delta_schema:
        return None
    old_types, new_types = (
        {
            name: (column, schema.vector_lengths.get(name))
            for name, column in decode_schema(schema.delta_schema).columns.items()
        }
        for schema in (old, new)
    )
    names = [name for name in old_types | new_types if old_types.get(name) != new_types.get(name)]
    is_addition = all(
        name in new_types and old_types.get(name, [VOID])[0] == VOID for name in names
    )
    return names if is_addition else None


def build_next_record(
    previous: ExportRecord,
    source: TableVersion,
    schema: ExportSchema,
    copies: dict[str, FileCopy],
    vector_lengths: dict[str, dict[str, int]],
    *,
    added_columns: list[str] | None,
    location: str,
    keeps_versions: bool,
    file_version: int,
) -> ExportRecord:
    """Return the successor of `previous`, which has `copies` of the files of `source`."""
    generation, now_s = previous.generation + 1, time.time()
    removed_copies = [copy for path, copy in previous.copies.items() if copies.get(path) != copy]
    markers = (source.deletion_marker, source.unmigrated_marker)
    follows_deletion = previous.deletion_marker not in markers and generation > 1
    retirements = [*previous.retirements, Retirement(generation, now_s, removed_copies)]
    is_continued = keeps_versions and added_columns is not None and location == previous.location
    if follows_deletion or not is_continued:
        first_generation = generation
    else:
        expired = [item.generation for item in retirements if item.time_s < now_s - RETENTION_S]
        first_generation = max([previous.first_generation, *expired])
    return replace(
        previous,
        file_version=file_version,
        generation=generation,
        table_version=source.version,
        deletion_marker=source.deletion_marker,
        location=location,
        schema=schema,
        follows_deletion=follows_deletion,
        has_new_schema=added_columns is None,
        added_columns=added_columns or [],
        copies=copies,
        vector_lengths={path: vector_lengths[path] for path in copies if path in vector_lengths},
        removed_copies=removed_copies,
        first_generation=first_generation,
        retirements=[item for item in retirements if item.generation > first_generation],
    )
