"""WebDataset shards: a sample for each row, and a member for each value that is not null."""

import base64
import hashlib
import io
import json
import re
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from headrace.errors import TableError
from headrace.export.formats import tar_members
from headrace.export.formats.directory import DirectoryFormat
from headrace.export.formats.member_decoders import find_validator
from headrace.export.records import ExportRecord
from headrace.export.source_file import SourceFile, build_arrow_schema

# Each member takes at least 512 bytes, however small its value is.
_MEMBERS_PER_WRITE = 8192


class WebDatasetFormat(DirectoryFormat):
    suffix = ".tar"
    file_version = 1  # Earlier copies have no member with the extension "bin" or an escaped "_".

    def has_current_copies(self, record: ExportRecord) -> bool:
        if record.file_version or not record.generation:
            return super().has_current_copies(record)
        return not any(
            field.name.startswith("__")
            or (pa.types.is_binary(field.type) and find_validator(field.name))
            for field in build_arrow_schema(record.schema)
        )

    def check_schema(self, schema: pa.Schema) -> None:
        owners: dict[str, str] = {}  # The reader ignores the case of names.
        for field in schema:
            for name in _list_member_names(field):
                if owner := owners.get(name.lower()):
                    raise TableError(
                        f"column {field.name!r} and {owner} would both be the member {name!r} of "
                        "a sample. Write a table in which the column has another name."
                    )
                owners[name.lower()] = f"column {field.name!r}"

    def write_file(self, source: SourceFile, local_path: Path) -> None:
        row_count = max(1, _MEMBERS_PER_WRITE // len(source.schema))
        with local_path.open("wb") as file:
            for rows in source.iterate_rows():
                for batch in filter(len, rows.to_batches(row_count)):
                    file.write(_encode_samples(batch))
            file.write(tar_members.END_OF_ARCHIVE)


def _encode_samples(rows: pa.RecordBatch) -> pa.Buffer:
    # An id may have dots and slashes, which have a meaning in the name of a member.
    input_ids = rows["input_id"].fill_null("").cast(pa.binary()).dictionary_encode()
    digests = [hashlib.sha256(item).hexdigest()[:32] for item in input_ids.dictionary.to_pylist()]
    row_indexes = rows["row_index"].cast(pa.string()).fill_null("")
    keys = tar_members.join_bytes(pa.array(digests).take(input_ids.indices), b"_", row_indexes)
    parts = []
    for field, column in zip(rows.schema, rows.columns, strict=True):
        members = zip(_list_member_names(field), _encode_column(field.name, column), strict=False)
        for name, contents in members:
            if contents.null_count < len(contents):
                names = tar_members.join_bytes(keys, f".{name}".encode())
                parts += tar_members.encode_members(names, contents)
    return tar_members.get_concatenation(tar_members.join_bytes(*parts, skips_nulls=True))


def _list_member_names(field: pa.Field) -> list[str]:
    """Return the name for each result of `_encode_column`. Its extension selects the decoder."""
    name = field.name.replace("%", "%25").replace("/", "%2F")
    name = re.sub("^_(?=_)", "%5F", name)  # The reader decodes no member that starts with "__".
    if pa.types.is_binary(field.type):
        return [name, f"{name}.bin"] if find_validator(name) else [name]
    if _is_array(field.type):
        extensions = ["npy", "json"]
    else:
        extensions = ["txt" if _is_text(field.type) else "json"]
    return [name if f".{name}".endswith(f".{item}") else f"{name}.{item}" for item in extensions]


def _encode_column(name: str, column: pa.Array) -> list[pa.Array]:
    if pa.types.is_binary(column.type):
        if (is_valid := find_validator(name)) is None:
            return [column]
        mask = np.array([item.is_valid and is_valid(item.as_py()) for item in column], bool)
        return [_keep_values(column, mask), _keep_values(column, ~mask)]
    if _is_text(column.type) or pa.types.is_integer(column.type):
        return [column.cast(pa.string())]
    if not _is_array(column.type):
        return [_encode_json(column)]
    if (arrays := _encode_arrays(column)) is not None:
        return [arrays]
    rows = (_encode_arrays(column.slice(index, 1)) for index in range(len(column)))
    arrays = pa.concat_arrays([row or pa.nulls(1, pa.large_binary()) for row in rows])
    return [arrays, _encode_json(_keep_values(column, np.asarray(arrays.is_null())))]


def _keep_values(column: pa.Array, mask: np.ndarray) -> pa.Array:
    """Return null where `mask` is false. Before pyarrow 24, `if_else` corrupts sliced bytes."""
    return column.take(pa.array(np.arange(len(column)), mask=~mask))


def _encode_arrays(lists: pa.Array) -> pa.Array | None:
    """Return a .npy file for each of `lists`, or None unless all have one shape and no nulls."""
    values = lists
    shape: list[int] = []
    while pa.types.is_list(values.type):
        lengths = pc.list_value_length(values).unique().to_pylist() or [0]
        if len(lengths) > 1 or lengths[0] is None:
            return None
        values, shape = values.flatten(), [*shape, lengths[0]]
    if values.null_count:
        return None
    numbers = values.to_numpy(zero_copy_only=False)
    header = io.BytesIO()
    fields = {"descr": numbers.dtype.str, "fortran_order": False, "shape": tuple(shape)}
    np.lib.format.write_array_header_1_0(header, fields)
    matrix = numbers.reshape(len(lists), len(numbers) // len(lists))
    return tar_members.join_bytes(header.getvalue(), tar_members.wrap_rows(matrix))


def _encode_json(column: pa.Array) -> pa.Array:
    encode = json.JSONEncoder(ensure_ascii=False, default=_convert_to_text).encode
    texts = [None if value is None else encode(value) for value in column.to_pylist()]
    return pa.array(texts, pa.large_string())


def _convert_to_text(value: Any) -> str:
    return base64.b64encode(value).decode() if isinstance(value, bytes) else str(value)


def _is_text(arrow_type: pa.DataType) -> bool:
    checks = (pa.types.is_string, pa.types.is_temporal, pa.types.is_decimal)
    return any(check(arrow_type) for check in checks)


def _is_array(arrow_type: pa.DataType) -> bool:
    """Return whether `arrow_type` is a list, of any depth, of numbers or booleans."""
    if not pa.types.is_list(arrow_type):
        return False
    checks = (_is_array, pa.types.is_integer, pa.types.is_floating, pa.types.is_boolean)
    return any(check(arrow_type.value_type) for check in checks)
