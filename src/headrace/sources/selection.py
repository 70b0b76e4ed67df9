"""Applies a source's `columns` and `filter` to its fragments, and finds the `unique_by` columns.

Names and types are those of the whole source, so it does not matter how files divide the rows.
"""

import math
import re
from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import accumulate
from typing import Any

import numpy as np
import pyarrow as pa

from headrace.partitions import group_batches
from headrace.protocol.messages.source import RowFilter, Selection
from headrace.sources.blocks import Block
from headrace.sources.columns import JSON_COLUMN, find_column, normalize_name
from headrace.sources.failures import translate_errors
from headrace.sources.filter_types import evaluate_with_nulls, promote_table, widen_type
from headrace.sources.filters import decode_filter, list_field_paths
from headrace.sources.fragments import Fragment, RowGroup, read_footer
from headrace.storage.threads import prefetch_items
from headrace.units import MIB

# Every row gets these, whether or not its manifest has them.
_ADDED_COLUMNS = ("input_id", "uri")
# Each evaluation builds the hash table of an `isin` again.
_FILTER_BYTES = 32 * MIB
# Each thread holds a few decoded blocks.
_THREAD_COUNT = 8
_MAX_DISPLAYED_FILTER_LENGTH = 300
_FRACTION_PATTERN = re.compile(r"-?\d+\.\d+")
_CAST_OPTION_PATTERN = re.compile(r", allow_\w+=false")
_CAST_REMEDY = (
    ". The values of a CSV file are text: write field(name).cast('float64') or .cast('bool') to "
    "compare them with other types"
)


@dataclass
class _File:
    """A fragment with rows. `stored_names` are its columns, or the keys of all its JSON objects."""

    fragment: Fragment
    stored_schema: pa.Schema
    stored_names: list[str]
    # With those of its partition, and those that only other files have.
    names: list[str]


def apply_selection(fragments: list[Fragment], selection: Selection) -> list[Fragment]:
    """Return `fragments` with only the selected rows and columns, or raise `ManifestError`."""
    if selection == Selection():
        return fragments
    with ThreadPoolExecutor(_THREAD_COUNT) as pool:
        files = list(pool.map(_describe_file, (item for item in fragments if item.row_groups)))
        spellings = {normalize_name(name): name for file in files for name in file.names}
        for file in files:
            _add_missing_columns(file, spellings, selection)
        if row_filter := selection.filter:
            schemas = list(pool.map(partial(_find_filter_schema, row_filter), files))
            types = {
                name: list(dict.fromkeys(schema.field(name).type for schema in schemas))
                for name in row_filter.columns
            }
            row_groups = pool.map(partial(_filter_rows, row_filter, types), files, schemas)
            for file, groups in zip(files, row_groups, strict=True):
                file.fragment = replace(file.fragment, row_groups=groups)
        selected = pool.map(partial(_finish_fragment, selection), files)
        return [next(selected) if fragment.row_groups else fragment for fragment in fragments]


def _describe_file(fragment: Fragment) -> _File:
    with translate_errors(fragment.name):
        schema = read_footer(fragment.file)[0]
        fragment = replace(fragment, is_json=JSON_COLUMN in schema.names)
        names = _list_json_keys(fragment) if fragment.is_json else schema.names
    return _File(fragment, schema, names, list(dict.fromkeys([*names, *fragment.partition])))


def _add_missing_columns(file: _File, spellings: dict[str, str], selection: Selection) -> None:
    """A column that only other files have is null. Spark omits such a key from a JSON object."""
    own_names = {*map(normalize_name, file.names), *_ADDED_COLUMNS}
    missing_names = {key: name for key, name in spellings.items() if key not in own_names}
    file.names += missing_names.values()
    if not file.fragment.is_json:
        filter_names = selection.filter.columns if selection.filter else ()
        used_names = (*filter_names, *selection.unique_by, *(selection.columns or ()))
        keys = map(normalize_name, used_names)
        nulls = {missing_names[key]: None for key in keys if key in missing_names}
        file.fragment = replace(file.fragment, partition=file.fragment.partition | nulls)


def _finish_fragment(selection: Selection, file: _File) -> Fragment:
    fragment = file.fragment
    with translate_errors(fragment.name):
        names = [find_column(file.names, "unique_by", name) for name in selection.unique_by]
        find_type = partial(_find_key_type, fragment, file.stored_schema)
        types = [find_type(name) if name in file.stored_names else pa.null() for name in names]
        fragment = replace(fragment, unique_columns=names, unique_types=types)
        if selection.columns is None:
            return fragment
        return _select_columns(fragment, file.names, selection.columns)


def _find_key_type(fragment: Fragment, stored_schema: pa.Schema, name: str) -> pa.DataType:
    """Return the item of `Fragment.unique_types` for the rows of `fragment`."""
    if not fragment.is_json:
        return stored_schema.field(name).type if _has_values(fragment, name) else pa.null()
    key_type = pa.null()
    for row in _iterate_json_objects(fragment):
        value = row.get(name)
        if type(value) is str and _FRACTION_PATTERN.fullmatch(value):
            return pa.null()  # This file distinguishes such a string from a number.
        if type(value) is float and math.isfinite(value):
            key_type = pa.float64()
    return key_type


def _has_values(fragment: Fragment, column_name: str) -> bool:
    """pandas stores a column of missing values as float64, whatever other files have in it."""
    with closing(fragment.iterate_batches(fragment.row_groups, [column_name])) as batches:
        return any(batch[column_name].is_null(nan_is_null=True).false_count for batch in batches)


def _list_json_keys(fragment: Fragment) -> list[str]:
    keys: dict[str, Any] = {}
    for row in _iterate_json_objects(fragment):
        keys |= row
    return list(keys)


def _iterate_json_objects(fragment: Fragment) -> Iterator[dict[str, Any]]:
    for batch in fragment.iterate_batches(fragment.row_groups, [JSON_COLUMN]):
        yield from Block(fragment, batch).decode_json_objects()


def _select_columns(
    fragment: Fragment, names: Collection[str], columns: tuple[str, ...]
) -> Fragment:
    requested_names: dict[str, str] = {}
    for name in columns:
        if name not in _ADDED_COLUMNS or name in names:
            stored_name = find_column(names, "columns", name)
            if (other_name := requested_names.setdefault(stored_name, name)) != name:
                raise ValueError(f"columns has {other_name!r} and {name!r}, which are one column")
    keys = set(filter(None, fragment.keys))
    hidden_columns = set(fragment.unique_columns)
    if fragment.version_column is not None:
        hidden_columns.add(find_column(names, "version_column", fragment.version_column))
    renames = {old: new for old, new in requested_names.items() if old != new and old not in keys}
    return replace(
        fragment,
        columns=sorted({*keys, *requested_names, *hidden_columns}),
        hidden_columns=sorted(hidden_columns.difference(keys, requested_names)),
        renames=fragment.renames | renames,
    )


def _find_filter_schema(row_filter: RowFilter, file: _File) -> pa.Schema:
    """Return the types of the columns that the filter names, under those names."""
    fragment = file.fragment
    with translate_errors(fragment.name):
        stored_names = _find_filter_columns(row_filter, file)
        if not fragment.is_json:
            partition = pa.RecordBatch.from_pylist([fragment.partition]).schema
            schema = pa.schema([*file.stored_schema, *partition])
            return pa.schema({key: schema.field(name).type for key, name in stored_names.items()})
        with _explain_errors(row_filter, fragment):
            # A batch in which a key is always null or an integer has another type.
            schemas = dict.fromkeys(item.schema for item in _iterate_tables(fragment, stored_names))
            return pa.unify_schemas(list(schemas), promote_options="permissive")


def _filter_rows(
    row_filter: RowFilter, types: dict[str, list[pa.DataType]], file: _File, schema: pa.Schema
) -> list[RowGroup]:
    """Return the row groups that have selected rows. `types` are those of all files."""
    expression, paths = decode_filter(row_filter), list_field_paths(row_filter.expression)
    fragment = file.fragment
    with translate_errors(fragment.name), _explain_errors(row_filter, fragment):
        tables = _iterate_tables(fragment, _find_filter_columns(row_filter, file))
        if fragment.is_json:
            tables = (promote_table(table, schema) for table in tables)
        batches = (batch for table in tables for batch in table.to_batches())
        tables = prefetch_items(group_batches(batches, _FILTER_BYTES))
        if fragment.is_json:
            tables = (_convert_integers(table, types) for table in tables)
        masks = [pa.array(evaluate_with_nulls(expression, item, paths, types)) for item in tables]
    mask, row_groups = pa.concat_arrays(masks), []
    starts = accumulate((group.row_count for group in fragment.row_groups), initial=0)
    for group, start in zip(fragment.row_groups, starts, strict=False):
        # A slice would be pickled with the whole mask.
        group_mask = pa.concat_arrays([mask.slice(start, group.row_count)])
        if row_count := group_mask.true_count:
            row_groups.append(replace(group, row_count=row_count, mask=group_mask))
    return row_groups


def _convert_integers(rows: pa.Table, types: dict[str, list[pa.DataType]]) -> pa.Table:
    """JSON has one type of number, so integers are floats if another file has those."""
    fields = {item.name: widen_type(item.type, types.get(item.name, ())) for item in rows.schema}
    with suppress(pa.ArrowException):  # An integer above 2^53 has no equal float.
        return promote_table(rows, pa.schema(fields))
    return rows


@contextmanager
def _explain_errors(row_filter: RowFilter, fragment: Fragment) -> Iterator[None]:
    try:
        yield
    except (pa.ArrowException, ValueError) as error:
        text = _CAST_OPTION_PATTERN.sub("", " ".join(str(decode_filter(row_filter)).split()))
        text = text[:_MAX_DISPLAYED_FILTER_LENGTH]
        needs_cast = fragment.is_delimited and isinstance(error, pa.ArrowNotImplementedError)
        raise ValueError(
            f"cannot apply filter={text}: {error}{_CAST_REMEDY if needs_cast else ''}"
        ) from None


def _find_filter_columns(row_filter: RowFilter, file: _File) -> dict[str, str]:
    return {name: find_column(file.names, "filter", name) for name in row_filter.columns}


def _iterate_tables(fragment: Fragment, stored_names: dict[str, str]) -> Iterator[pa.Table]:
    """Yield the columns that a filter names, under those names."""
    names = list(stored_names.values())
    for batch in fragment.iterate_batches(
        fragment.row_groups, names or [*filter(None, fragment.keys)]
    ):
        columns = map(_build_array, stored_names, Block(fragment, batch).read_columns(names))
        # The unnamed column gives the table its length if the filter is a constant.
        yield pa.table(
            {"": np.zeros(len(batch), bool), **dict(zip(stored_names, columns, strict=True))}
        )


def _build_array(name: str, values: pa.Array | list[Any]) -> pa.Array:
    """Return `values` in a type for which pyarrow has all functions."""
    if isinstance(values, list):
        try:
            return pa.array(values)
        except (pa.ArrowException, OverflowError) as error:
            raise ValueError(f"the values of {name!r} have no common type: {error}") from None
    if pa.types.is_dictionary(values.type):
        values = values.dictionary_decode()
    plain_types = {
        pa.string_view(): pa.string(),
        pa.binary_view(): pa.binary(),
        pa.float16(): pa.float32(),
    }
    return values.cast(plain_types.get(values.type, values.type))
