"""Conversion of decoded Parquet rows into ids, URIs, versions and input records."""

import pickle
from collections.abc import Sequence
from itertools import repeat
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from headrace.digests import (
    Digests,
    digest_array,
    digest_json_values,
    flatten_lists,
    sum_fields,
    sum_json_fields,
)
from headrace.protocol.messages.job import InputRecord
from headrace.sources.arrow_values import convert_values
from headrace.sources.columns import (
    JSON_COLUMN,
    LISTING_COLUMNS,
    PICKLE_COLUMN,
    SIZE_COLUMN,
    VERSION_COLUMN,
    find_column,
)
from headrace.sources.failures import translate_errors
from headrace.sources.fragments import Fragment, take_rows
from headrace.sources.resolution import resolve_uris
from headrace.sources.text import decode_json_object


class Block:
    """Decoded rows of one fragment. `uris` are their resolved URIs, if those are known."""

    def __init__(
        self, fragment: Fragment, batch: pa.RecordBatch, uris: pa.Array | None = None
    ) -> None:
        self.fragment = fragment
        self.batch = batch
        self._uris = uris
        self._versions: Digests | None = None

    def __len__(self) -> int:
        return len(self.batch)

    @property
    def size_bytes(self) -> int:
        uri_bytes = 0 if self._uris is None else self._uris.get_total_buffer_size()
        return int(self.batch.get_total_buffer_size() + uri_bytes)

    def take_rows(self, row_indices: NDArray[np.integer]) -> "Block":
        """Return the rows at `row_indices`, which are strictly increasing and not empty."""
        # Resolution compiles regular expressions, so it runs once per block, not once per lease.
        uris = self.read_uris().take(row_indices)
        return Block(self.fragment, take_rows(self.batch, row_indices), uris)

    def read_columns(self, names: list[str]) -> list[pa.Array | list[Any]]:
        """Return columns as the user's file has them, and those of JSON Lines as lists.

        A missing JSON key and an empty cell of a CSV file are null.
        """
        if self.fragment.is_json:
            rows, partition = self.decode_json_objects(), self.fragment.partition
            return [[row.get(name, partition.get(name)) for row in rows] for name in names]
        return [
            _replace_empty_strings(self.batch[name])
            if self.fragment.is_delimited and name not in self.fragment.partition
            else self.batch[name]
            for name in names
        ]

    def decode_json_objects(self) -> list[dict[str, Any]]:
        return list(map(decode_json_object, self.batch[JSON_COLUMN].to_pylist()))

    def read_text(self, column_name: str) -> pa.Array:
        """Return a key column as strings, in which null is the empty string."""
        column = self.batch[column_name]
        with translate_errors(self.fragment.name):
            if column.type == pa.uuid():
                column = pa.array([value and str(value) for value in column.to_pylist()])
            column = column.cast(pa.string())
        return column.fill_null("") if column.null_count else column

    def read_uris(self) -> pa.Array:
        """Return the resolved URIs, which are empty if the fragment has no URI column."""
        if self.fragment.keys.uri is None:
            return pa.repeat("", len(self))
        if self._uris is None:
            uris = self.read_text(self.fragment.keys.uri)
            if self.fragment.base_uri is not None:
                with translate_errors(self.fragment.name):
                    uris = resolve_uris(uris, self.fragment.base_uri)
            self._uris = uris
        return self._uris

    def read_ids(self) -> pa.Array:
        input_ids = self.read_literal_ids()
        return (
            self.fragment.url_ids.identify_uris(input_ids) if self.fragment.url_ids else input_ids
        )

    def read_literal_ids(self) -> pa.Array:
        """Return the ids with any credentials that their URLs have."""
        return self.read_text(self.fragment.keys.id) if self.fragment.keys.id else self.read_uris()

    def read_versions(self) -> Digests:
        """Return, per row, a nonzero digest that changes when the input does."""
        if self._versions is None:
            with translate_errors(self.fragment.name):
                self._versions = np.maximum(self._compute_versions(), np.uint64(1))
        return self._versions

    def build_records(self, positions: Sequence[int]) -> list[InputRecord]:
        """Return one record per row. `positions` are those of the rows in the manifest."""
        keys = self.fragment.keys
        uris = self.read_uris().to_pylist()
        id_array = self.read_ids()
        input_ids = uris if id_array is self._uris else id_array.to_pylist()
        if PICKLE_COLUMN in self.batch.schema.names:
            pickled_rows = self.batch[PICKLE_COLUMN].to_pylist()
            if id_array != self.read_literal_ids():
                pickled_rows = map(_replace_id, pickled_rows, input_ids)
        else:
            rows = self._build_rows(
                excluded_names=["input_id", "uri", *self.fragment.hidden_columns]
            )
            for row, input_id, uri in zip(rows, input_ids, uris, strict=True):
                row["input_id"] = input_id
                if keys.uri:
                    row["uri"] = uri
            pickled_rows = map(pickle.dumps, rows)
        has_sizes = SIZE_COLUMN in self.batch.schema.names
        sizes = self.batch[SIZE_COLUMN].to_pylist() if has_sizes else repeat(0)
        return list(map(InputRecord, positions, input_ids, uris, pickled_rows, sizes))

    def encode_other_columns(self) -> pa.Array:
        """Return, per row, bytes that are equal only if all values besides the keys are."""
        names = self.batch.schema.names
        if PICKLE_COLUMN in names:
            return self.batch[PICKLE_COLUMN].cast(pa.binary())
        if set(names) <= set(self.fragment.keys):
            return pa.repeat(b"[]", len(self))
        key_names = [self.fragment.renames.get(name, name) for name in self.fragment.keys if name]
        rows = self._build_rows(excluded_names=key_names)
        return pa.array([repr(sorted(row.items())) for row in rows], pa.binary())

    def _compute_versions(self) -> Digests:
        names = self.batch.schema.names
        if VERSION_COLUMN in names:
            return digest_array(self.batch[VERSION_COLUMN])
        if self.fragment.version_column is not None:
            return self._digest_version_column(self.fragment.version_column)
        # These are the id, or are replaced by the resolved URI.
        ignored_names = {
            *self.fragment.keys,
            "input_id",
            "uri",
            JSON_COLUMN,
            *self.fragment.hidden_columns,
        }
        renames = self.fragment.renames
        fields = {
            renames.get(name, name): self.batch[name] for name in names if name not in ignored_names
        }
        fields["uri"] = self.read_uris()
        versions = sum_fields({name: digest_array(column) for name, column in fields.items()})
        if JSON_COLUMN in names:
            rows = self._decode_json_rows()
            for row in rows:
                for name in ("input_id", "uri", *self.fragment.hidden_columns):
                    row.pop(name, None)
            versions += sum_json_fields(rows)
            # A stored value replaces its partition's. Both count if they are equal, because stored
            # versions must not change.
            partition = {
                renames.get(key, key): item for key, item in self.fragment.partition.items()
            }
            for name in partition.keys() & fields.keys():
                value = partition[name]
                is_replaced = [repr(row.get(name, value)) != repr(value) for row in rows]
                versions -= sum_fields({name: digest_array(fields[name])}) * np.array(is_replaced)
        return versions

    def _digest_version_column(self, name: str) -> Digests:
        """Digest integers as their text, which is how a CSV file has them."""
        # Every JSON row has the version column, which replaces a partition column of that name.
        if JSON_COLUMN not in self.batch.schema.names or name in self.fragment.keys:
            column = self.batch[name]
            is_integer = pa.types.is_integer(column.type)
            return digest_array(column.cast(pa.string()) if is_integer else column)
        rows = self.decode_json_objects()
        values = [row[find_column(row, "version_column", name)] for row in rows]
        return digest_json_values([str(value) if type(value) is int else value for value in values])

    def _decode_json_rows(self) -> list[dict[str, Any]]:
        """Return the rows without their keys, which have columns of their own."""
        rows = self.decode_json_objects()
        for name in set(filter(None, self.fragment.keys)):
            for row in rows:
                del row[find_column(row, "a key", name)]
        if self.fragment.columns is None:
            return rows
        names = {name: self.fragment.renames.get(name, name) for name in self.fragment.columns}
        return [{names[key]: value for key, value in row.items() if key in names} for row in rows]

    def _build_rows(self, excluded_names: list[str]) -> list[dict[str, Any]]:
        hidden_names = set(self.fragment.hidden_columns).intersection(excluded_names)
        rows: list[dict[str, Any]] = [{} for _ in range(len(self))]
        with translate_errors(self.fragment.name):
            for name, column in zip(self.batch.schema.names, self.batch.columns, strict=True):
                is_partition = name in self.fragment.partition
                name = self.fragment.renames.get(name, name)
                if name == JSON_COLUMN:
                    for row, values in zip(rows, self._decode_json_rows(), strict=True):
                        row.update(values)
                        for excluded_name in hidden_names:
                            row.pop(excluded_name, None)
                elif name not in (*excluded_names, *LISTING_COLUMNS):
                    column_values = convert_values(_truncate_nanoseconds(column))
                    for row, value in zip(rows, column_values, strict=True):
                        if name not in row or not is_partition:
                            row[name] = value
        return rows


def _replace_id(pickled_row: bytes, input_id: str) -> bytes:
    """Append an assignment of "input_id", because the coordinator must not load a user's pickle."""
    key, value = (
        pickle.BINUNICODE + len(text).to_bytes(4, "little") + text
        for text in (b"input_id", input_id.encode())
    )
    # MARK replaces STOP, so the pickle's last frame keeps its length.
    return pickled_row[:-1] + pickle.MARK + key + value + pickle.SETITEMS + pickle.STOP


def _truncate_nanoseconds(array: pa.Array) -> pa.Array:
    """Return `array` with the unit "us" at any depth, since pyarrow converts "ns" only for pandas.

    Only leaves are cast. Arrow's cast misreads a list view, and corrupts a child of the type null.
    """
    value_type = array.type
    if "[ns" not in str(value_type) or not len(array):
        return array
    if pa.types.is_timestamp(value_type):
        return array.cast(pa.timestamp("us", value_type.tz), safe=False)
    if pa.types.is_temporal(value_type):
        is_time = pa.types.is_time(value_type)
        return array.cast(pa.time64("us") if is_time else pa.duration("us"), safe=False)
    if pa.types.is_struct(value_type):
        children = list(map(_truncate_nanoseconds, array.flatten()))
        return pa.StructArray.from_arrays(children, value_type.names, mask=array.is_null())
    if not pa.types.is_nested(value_type) or pa.types.is_union(value_type):
        return array
    values, lengths = flatten_lists(array)
    offsets, values = np.append(0, lengths.cumsum()), _truncate_nanoseconds(values)
    if pa.types.is_map(value_type):
        return pa.MapArray.from_arrays(offsets, *values.flatten(), mask=array.is_null())
    return pa.LargeListArray.from_arrays(offsets, values, mask=array.is_null())


def _replace_empty_strings(values: pa.Array) -> pa.Array:
    """With a null scalar, `if_else` corrupts a slice of strings before pyarrow 24."""
    return pc.if_else(pc.equal(values, ""), pa.nulls(len(values), values.type), values)
