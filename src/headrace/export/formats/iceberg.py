"""An Iceberg table without a catalog: `metadata/vN.metadata.json` and `version-hint.text`.

The number of a metadata file, and the id and sequence number of its snapshot, are the generation.
"""

import bisect
import io
import itertools
import json
import re
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import pyarrow as pa
from pyiceberg import manifest
from pyiceberg.catalog import Catalog
from pyiceberg.exceptions import ValidationError
from pyiceberg.io import InputFile, OutputFile
from pyiceberg.partitioning import UNPARTITIONED_PARTITION_SPEC
from pyiceberg.schema import Schema, assign_fresh_schema_ids
from pyiceberg.table.metadata import TableMetadata, TableMetadataUtil, new_table_metadata
from pyiceberg.table.name_mapping import create_mapping_from_schema
from pyiceberg.table.refs import SnapshotRef, SnapshotRefType
from pyiceberg.table.snapshots import Operation, Snapshot, SnapshotLogEntry, Summary
from pyiceberg.table.sorting import UNSORTED_SORT_ORDER
from pyiceberg.typedef import Record
from pyiceberg.types import IcebergType, ListType, MapType, NestedField, StructType

from headrace.errors import TableError
from headrace.export.formats.base import ForeignWriteError, Listing, TargetFormat
from headrace.export.formats.parquet import write_parquet
from headrace.export.records import ExportRecord, ExportSchema, FileCopy, build_name, get_generation
from headrace.export.source_file import SourceFile, build_arrow_schema
from headrace.storage.backends.cloud_options import build_account_uri
from headrace.table.writing.parquet_metadata import FieldIds, set_field_ids

_HINT_PATH = "metadata/version-hint.text"
_METADATA_PATTERN = re.compile(r"metadata/v(\d+)\.metadata\.json")
_AVRO_PATTERN = re.compile(r"metadata/(part-\d+)-\w+\.avro")
_GENERATION_PROPERTY = "headrace.generation"
# In a snapshot's summary: the size of its manifest list and manifest, by path.
_SIZES_PROPERTY = "headrace.manifest-sizes"
_NAME_MAPPING_PROPERTY = "schema.name-mapping.default"


class IcebergFormat(TargetFormat):
    file_version = 1  # Earlier copies have no field ids.

    @property
    def location(self) -> str:
        return build_account_uri(self._target.uri)  # Iceberg's readers have no scheme "az".

    def check_schema(self, schema: pa.Schema) -> None:
        if _find_schema_error(schema):
            fields = list(schema)
            index = bisect.bisect_left(
                range(len(fields)),
                True,
                key=lambda index: bool(_find_schema_error(pa.schema(fields[: index + 1]))),
            )
            raise TableError(
                f"Iceberg cannot hold column {fields[index].name!r}: "
                f"{_find_schema_error(pa.schema(fields[: index + 1]))}. Write a table in which "
                "the column has another name."
            )

    def build_path(self, name: str) -> str:
        return f"data/{name}.parquet"

    def write_file(self, source: SourceFile, local_path: Path) -> None:
        source.omit_missing_columns()  # Their types can still change.
        write_parquet(source, local_path)
        schema = Schema.model_validate_json(source.target_schema)
        set_field_ids(local_path, _list_field_ids(schema.as_struct()))

    def plan_schema(
        self,
        record: ExportRecord,
        listing: Listing,
        schema: ExportSchema,
        added_columns: list[str] | None,
    ) -> str:
        previous = self._read_metadata(record.generation, listing)
        return str(_evolve_schema(previous, schema, added_columns).model_dump_json())

    def plan_publication(self, record: ExportRecord, listing: Listing) -> Callable[[], None] | None:
        for path in listing:
            match = _METADATA_PATTERN.fullmatch(path)
            is_own = match and int(match[1]) <= record.generation
            if ".metadata.json" in path and not is_own and not path.endswith(".crc"):
                raise ForeignWriteError(self._target, f"it has added {path!r}")
        if not record.generation:
            return None
        self._check_copies(record, listing)
        if _build_metadata_path(record.generation) not in listing:
            previous = self._read_metadata(record.generation - 1, listing)
            return partial(self._commit, record, previous)
        self._check_manifests(self._read_metadata(record.generation, listing), listing)
        hint = str(record.generation).encode()
        if _HINT_PATH in listing and self._target.read(_HINT_PATH) == hint:
            return None
        return partial(self._target.put, _HINT_PATH, hint)

    def erase_versions(self, record: ExportRecord, listing: Listing) -> set[str]:
        generations = {}
        for path in listing:
            if match := _METADATA_PATTERN.fullmatch(path):
                generations[path] = int(match[1])
            elif match := _AVRO_PATTERN.fullmatch(path):
                generations[path] = get_generation(match[1])
        self._target.delete(
            [p for p, item in generations.items() if item < record.first_generation]
        )
        return set()

    def _check_manifests(self, metadata: TableMetadata | None, listing: Listing) -> None:
        assert metadata is not None
        text = metadata.current_snapshot().summary.additional_properties.get(_SIZES_PROPERTY, "{}")
        for path, size_bytes in json.loads(text).items():
            if path not in listing or listing[path].size_bytes != size_bytes:
                raise ForeignWriteError(self._target, f"it has deleted or changed {path!r}")

    def _read_metadata(self, generation: int, listing: Listing) -> TableMetadata | None:
        if not generation:
            return None
        if (path := _build_metadata_path(generation)) not in listing:
            raise ForeignWriteError(self._target, f"it has deleted {path!r}")
        try:
            metadata = TableMetadataUtil.parse_raw(self._target.read(path).decode())
            if metadata.properties.get(_GENERATION_PROPERTY) == str(generation):
                return metadata
        except (ValueError, ValidationError):
            pass
        raise ForeignWriteError(self._target, f"it has written {path!r}")

    def _commit(self, record: ExportRecord, previous: TableMetadata | None) -> None:
        """Write the metadata file. The hint follows in a publication of its own."""
        added_columns = None if record.has_new_schema else record.added_columns
        schema = _evolve_schema(previous, record.schema, added_columns)
        metadata = previous or new_table_metadata(
            schema, UNPARTITIONED_PARTITION_SPEC, UNSORTED_SORT_ORDER, self._target.uri, {}
        )
        earlier = [
            item for item in metadata.snapshots if item.snapshot_id >= record.first_generation
        ]
        schema_ids = {item.schema_id for item in earlier} - {schema.schema_id}
        time_ms = max(round(time.time() * 1000), metadata.last_updated_ms + 1)
        snapshots = [*earlier, self._write_snapshot(record, schema, time_ms)]
        fields = {
            "location": record.location,
            "last_updated_ms": time_ms,
            "last_column_id": max(metadata.last_column_id, schema.highest_field_id),
            "last_sequence_number": record.generation,
            "schemas": [
                *(item for item in metadata.schemas if item.schema_id in schema_ids),
                schema,
            ],
            "current_schema_id": schema.schema_id,
            "snapshots": snapshots,
            "current_snapshot_id": record.generation,
            "snapshot_log": [
                SnapshotLogEntry(snapshot_id=item.snapshot_id, timestamp_ms=item.timestamp_ms)
                for item in snapshots
            ],
            "refs": {
                "main": SnapshotRef(
                    snapshot_id=record.generation, snapshot_ref_type=SnapshotRefType.BRANCH
                )
            },
            "properties": {
                _GENERATION_PROPERTY: str(record.generation),
                # For the files of earlier releases.
                _NAME_MAPPING_PROPERTY: create_mapping_from_schema(schema).model_dump_json(),
            },
        }
        text = metadata.model_copy(update=fields).model_dump_json()
        self._target.put_if_absent(_build_metadata_path(record.generation), text.encode())

    def _write_snapshot(self, record: ExportRecord, schema: Schema, time_ms: int) -> Snapshot:
        """Each snapshot has a manifest of its own, so that it can be erased alone."""
        generation, copies = record.generation, record.copies.values()
        parent_id = generation - 1 or None
        manifests, manifest_list = [], self._open_avro(record)
        files = [manifest_list]
        if copies or record.removed_copies:
            files.append(self._open_avro(record))
            with manifest.write_manifest(
                2,
                UNPARTITIONED_PARTITION_SPEC,
                schema,
                files[-1],
                generation,
                "deflate",
            ) as writer:
                for copy in copies:
                    is_added = get_generation(copy.name) == generation
                    (writer.add if is_added else writer.existing)(self._build_entry(record, copy))
                for copy in record.removed_copies:
                    writer.delete(self._build_entry(record, copy))
            manifests.append(writer.to_manifest_file())
        with manifest.write_manifest_list(
            2, manifest_list, generation, parent_id, generation, "deflate"
        ) as list_writer:
            list_writer.add_manifests(manifests)
        sizes = {file.location.removeprefix(f"{record.location}/"): len(file) for file in files}
        totals = {
            _SIZES_PROPERTY: json.dumps(sizes),
            "headrace.version": record.table_version,
            "total-data-files": len(copies),
            "total-records": sum(copy.row_count for copy in copies),
            "total-files-size": sum(copy.size_bytes for copy in copies),
            **dict.fromkeys(
                ["total-delete-files", "total-position-deletes", "total-equality-deletes"], 0
            ),
        }
        operation = Operation.OVERWRITE if record.removed_copies else Operation.APPEND
        return Snapshot(
            snapshot_id=generation,
            parent_snapshot_id=parent_id,
            sequence_number=generation,
            timestamp_ms=time_ms,
            manifest_list=manifest_list.location,
            summary=Summary(operation, **{name: str(value) for name, value in totals.items()}),
            schema_id=schema.schema_id,
        )

    def _build_entry(self, record: ExportRecord, copy: FileCopy) -> manifest.ManifestEntry:
        file = manifest.DataFile.from_args(
            content=manifest.DataFileContent.DATA,
            file_path=f"{record.location}/{self.build_path(copy.name)}",
            file_format=manifest.FileFormat.PARQUET,
            partition=Record(),
            record_count=copy.row_count,
            file_size_in_bytes=copy.size_bytes,
        )
        number = get_generation(copy.name)
        return manifest.ManifestEntry.from_args(
            snapshot_id=number, sequence_number=number, file_sequence_number=number, data_file=file
        )

    def _open_avro(self, record: ExportRecord) -> OutputFile:
        path = f"metadata/{build_name(record.generation)}.avro"
        return _AvroFile(f"{record.location}/{path}", partial(self._target.put, path))


class _AvroFile(OutputFile):  # type: ignore[misc]
    """Writes through Headrace's store, which syncs the file and has the user's credentials."""

    def __init__(self, location: str, put: Callable[[bytes], None]) -> None:
        super().__init__(location)
        self._put = put
        self._buffer = io.BytesIO()

    def __len__(self) -> int:
        return self._buffer.tell()

    def exists(self) -> bool:
        return False

    def to_input_file(self) -> InputFile:
        raise io.UnsupportedOperation(f"{self.location} is open only for writing")

    def create(self, overwrite: bool = False) -> Any:
        return self

    def write(self, data: bytes) -> int:
        return self._buffer.write(data)

    def close(self) -> None:
        self._put(self._buffer.getvalue())


def _find_schema_error(schema: pa.Schema) -> str:
    """Iceberg joins the names of nested fields with dots, and the results must be distinct."""
    try:
        columns = assign_fresh_schema_ids(Catalog._convert_schema_if_needed(schema))
        new_table_metadata(columns, UNPARTITIONED_PARTITION_SPEC, UNSORTED_SORT_ORDER, "/", {})
    except (ValueError, ValidationError) as error:
        return str(error)
    return ""


def _list_field_ids(field_type: IcebergType) -> FieldIds:
    fields: dict[str | int, NestedField] = {}
    if isinstance(field_type, StructType):
        fields = {field.name: field for field in field_type.fields}
    elif isinstance(field_type, ListType):
        fields = {0: field_type.element_field}
    elif isinstance(field_type, MapType):
        fields = {0: field_type.key_field, 1: field_type.value_field}
    return {key: (item.field_id, _list_field_ids(item.field_type)) for key, item in fields.items()}


def _evolve_schema(
    previous: TableMetadata | None, schema: ExportSchema, added_columns: list[str] | None
) -> Schema:
    """Give new field ids to the columns that no remaining file has with their old type."""
    columns = Catalog._convert_schema_if_needed(build_arrow_schema(schema))
    if previous is None:
        return assign_fresh_schema_ids(columns)
    if added_columns == []:
        return previous.schema()
    old_fields = {} if added_columns is None else {f.name: f for f in previous.schema().fields}
    field_ids = itertools.count(previous.last_column_id + 1)
    fields = []
    for field in assign_fresh_schema_ids(columns, partial(next, field_ids)).fields:
        old_field = old_fields.get(field.name, field)
        is_retyped = (
            field.name in (added_columns or ()) and old_field.field_type != field.field_type
        )
        fields.append(field if is_retyped else old_field)
    return Schema(*fields, schema_id=previous.current_schema_id + 1)


def _build_metadata_path(generation: int) -> str:
    return f"metadata/v{generation}.metadata.json"
