"""The actions of the Delta transaction log that Headrace reads and writes."""

import time
import uuid
from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from headrace.protocol.messages.outcome import DataFile
from headrace.table.delta.retention import DEFAULT_LOG_RETENTION_PROPERTY

FORMAT_VERSION = 4
READABLE_FORMAT_VERSIONS = ("1", "2", "3", "4")
FORMAT_VERSION_PROPERTY = "headrace.formatVersion"
HAS_SCHEMA_PROPERTY = "headrace.hasSchema"

SOURCES_TAG = "headrace.sources"
FIRST_EPOCH_TAG = "headrace.firstEpoch"


class Protocol(Struct, frozen=True, rename="camel"):
    min_reader_version: int
    min_writer_version: int


SUPPORTED_PROTOCOL = Protocol(min_reader_version=1, min_writer_version=2)


class Metadata(Struct, frozen=True, kw_only=True, rename="camel"):
    id: str
    name: str | None = None
    description: str | None = None
    format: dict[str, Any]
    schema_string: str
    partition_columns: list[str]
    configuration: dict[str, str]
    created_time: int | None = None


class Transaction(Struct, frozen=True, rename="camel"):
    """A named integer, which a checkpoint may omit if the table sets a retention for it."""

    app_id: str
    version: int
    # Under such a retention, Spark omits at once every transaction that has no time.
    last_updated: int | None = None


class FileStatistics(Struct, frozen=True, rename="camel", gc=False):
    """What Headrace reads of `AddFile.stats`. Other writers may omit any part."""

    num_records: int = 0
    min_values: dict[str, Any] | None = None
    max_values: dict[str, Any] | None = None


class AddFile(Struct, frozen=True, kw_only=True, rename="camel", gc=False):
    path: str
    partition_values: dict[str, str | None] = {}
    size: int
    modification_time: int = 0
    data_change: bool = True
    stats: str | None = None
    tags: dict[str, str | None] | None = None

    @property
    def row_count(self) -> int:
        """The number of rows according to `stats`, or 0 if the writer recorded none."""
        return self.decode_statistics().num_records

    @property
    def source_paths(self) -> list[str]:
        """The files that `headrace compact` merged into this one."""
        text = self.tags and self.tags.get(SOURCES_TAG)
        return msgspec.json.decode(text, type=list[str]) if text else []

    @property
    def first_epoch(self) -> int:
        return int((self.tags or {}).get(FIRST_EPOCH_TAG) or 0)

    def decode_statistics(self) -> FileStatistics:
        return msgspec.json.decode(self.stats or "{}", type=FileStatistics)


class RemoveFile(Struct, frozen=True, kw_only=True, rename="camel", gc=False):
    path: str
    deletion_timestamp: int | None = None
    data_change: bool = True


class Action(Struct, frozen=True, omit_defaults=True, rename="camel", gc=False):
    """One line of a log entry or one row of a checkpoint. At most one field is set."""

    commit_info: dict[str, Any] | None = None
    protocol: Protocol | None = None
    meta_data: Metadata | None = None
    txn: Transaction | None = None
    add: AddFile | None = None
    remove: RemoveFile | None = None


def get_timestamp_ms() -> int:
    return time.time_ns() // 1_000_000


def build_schema_string(column_types: Mapping[str, object]) -> str:
    """Return the Delta schema of nullable columns with the primitive types in `column_types`."""
    fields = [
        {"name": name, "type": column_type, "nullable": True, "metadata": {}}
        for name, column_type in column_types.items()
    ]
    return msgspec.json.encode({"type": "struct", "fields": fields}).decode()


def build_create_actions(column_types: Mapping[str, object]) -> list[Action]:
    """Return the actions that create an empty table."""
    metadata = Metadata(
        id=str(uuid.uuid4()),
        format={"provider": "parquet", "options": {}},
        schema_string=build_schema_string(column_types),
        partition_columns=[],
        configuration={
            FORMAT_VERSION_PROPERTY: str(FORMAT_VERSION),
            # Every commit lists the log, and a local listing takes time linear in its length.
            DEFAULT_LOG_RETENTION_PROPERTY: "interval 1 hours",
        },
        created_time=get_timestamp_ms(),
    )
    return [Action(protocol=SUPPORTED_PROTOCOL), Action(meta_data=metadata)]


def build_column_actions(metadata: Metadata, column_types: Mapping[str, object]) -> list[Action]:
    """Return the action that appends those of `column_types` that the table lacks, if any."""
    schema = msgspec.json.decode(metadata.schema_string)
    names = {field["name"] for field in schema["fields"]}
    missing = {name: value for name, value in column_types.items() if name not in names}
    if not missing:
        return []
    schema["fields"] += msgspec.json.decode(build_schema_string(missing))["fields"]
    return [Action(meta_data=replace(metadata, schema_string=msgspec.json.encode(schema).decode()))]


def build_transaction_action(app_id: str, version: int) -> Action:
    return Action(txn=Transaction(app_id, version, get_timestamp_ms()))


def build_properties_action(metadata: Metadata, properties: dict[str, str]) -> Action:
    return Action(meta_data=replace(metadata, configuration=metadata.configuration | properties))


def build_add_action(file: DataFile, source_paths: list[str] | None = None) -> Action:
    tags: dict[str, str | None] = {}
    if file.first_epoch:
        tags[FIRST_EPOCH_TAG] = str(file.first_epoch)
    if source_paths:
        tags[SOURCES_TAG] = msgspec.json.encode(source_paths).decode()
    add = AddFile(
        path=file.path,
        size=file.size_bytes,
        modification_time=get_timestamp_ms(),
        stats=file.statistics or msgspec.json.encode({"numRecords": file.row_count}).decode(),
        tags=tags or None,
    )
    return Action(add=add)


def build_merge_actions(source_uris: dict[str, str], file: DataFile) -> list[Action]:
    """Return the actions that replace files by a `file` with the same rows.

    `source_uris` has the `AddFile.path` of each of those files, by its path within the table.
    """
    add = build_add_action(file, list(source_uris)).add
    assert add is not None
    return [
        *(build_remove_action(uri, is_data_change=False) for uri in source_uris.values()),
        Action(add=replace(add, data_change=False)),
    ]


def build_remove_action(
    uri: str, time_ms: int | None = None, *, is_data_change: bool = True
) -> Action:
    """`uri` must be the file's `AddFile.path`, because readers compare the two as strings."""
    remove = RemoveFile(
        path=uri,
        deletion_timestamp=time_ms or get_timestamp_ms(),
        data_change=is_data_change,
    )
    return Action(remove=remove)
