"""Converts spooled fragments to bytes from which another process can restore them."""

import dataclasses
from typing import Any

import msgspec
import pyarrow as pa
from pyroaring import BitMap

from headrace.sources.columns import KeyColumns
from headrace.sources.fragments import Fragment, SpooledFile, read_footer
from headrace.sources.spool import Spool
from headrace.sources.url_ids import UrlIds


class EncodedFragment(msgspec.Struct):
    parquet: bytes
    keys: KeyColumns
    # An Arrow stream with one row, because the values of a Delta table can have any type.
    partition: bytes
    # An Arrow schema with one field for each type.
    unique_types: bytes
    has_row_numbers: bool
    has_url_ids: bool
    # The other fields of `Fragment`.
    fields: dict[str, Any]


_CONVERTED_NAMES = {
    "file",
    "row_groups",
    "keys",
    "partition",
    "unique_types",
    "row_numbers",
    "url_ids",
}


def encode_fragment(fragment: Fragment) -> EncodedFragment:
    """All rows of the file of `fragment` must be selected."""
    partition = pa.table({name: [value] for name, value in fragment.partition.items()})
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), partition.schema) as writer:
        writer.write_table(partition)
    names = {field.name for field in dataclasses.fields(Fragment)} - _CONVERTED_NAMES
    with fragment.file.open() as file:
        return EncodedFragment(
            file.read(),
            fragment.keys,
            sink.getvalue().to_pybytes(),
            pa.schema(("", item) for item in fragment.unique_types).serialize().to_pybytes(),
            has_row_numbers=fragment.row_numbers is not None,
            has_url_ids=fragment.url_ids is not None,
            fields={name: getattr(fragment, name) for name in names},
        )


def decode_fragment(encoded: EncodedFragment, spool: Spool, url_ids: UrlIds) -> Fragment:
    file = SpooledFile(spool, lambda stream: stream.write(encoded.parquet))
    _, row_groups = read_footer(file)
    row_count = sum(group.row_count for group in row_groups)
    partition = pa.ipc.open_stream(encoded.partition).read_all().to_pydict()
    return Fragment(
        file=file,
        row_groups=row_groups,
        keys=encoded.keys,
        partition={name: value for name, [value] in partition.items()},
        row_numbers=BitMap(range(1, row_count + 1)) if encoded.has_row_numbers else None,
        url_ids=url_ids if encoded.has_url_ids else None,
        unique_types=pa.ipc.read_schema(pa.py_buffer(encoded.unique_types)).types,
        **encoded.fields,
    )
