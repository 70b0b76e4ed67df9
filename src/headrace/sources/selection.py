"""Applies a source's `columns` and `filter` to a fragment, and finds its `unique_by` columns."""

import math
import re
from collections.abc import Collection, Iterator
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial
from itertools import accumulate, islice, product
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from headrace.partitions import group_batches
from headrace.protocol.messages.source import RowFilter, Selection
from headrace.sources.blocks import Block
from headrace.sources.columns import JSON_COLUMN, find_column, normalize_name
from headrace.sources.failures import translate_errors
from headrace.sources.filters import decode_filter, evaluate_filter
from headrace.sources.fragments import Fragment, RowGroup, read_footer
from headrace.storage.threads import prefetch_items
from headrace.units import MIB

# Every row gets these, whether or not its manifest has them.
_ADDED_COLUMNS = ("input_id", "uri")
# Each evaluation builds the hash table of an `isin` again.
_FILTER_BYTES = 32 * MIB
_NULL_COLUMN_TYPES = (
    *(pa.string(), pa.int64(), pa.float64(), pa.bool_()),
    *(pa.timestamp("us"), pa.timestamp("us", "UTC"), pa.list_(pa.string())),
)
_MAX_DISPLAYED_FILTER_LENGTH = 300
_FRACTION_PATTERN = re.compile(r"-?\d+\.\d+")
_CAST_OPTION_PATTERN = re.compile(r", allow_\w+=false")
_CAST_REMEDY = (
    ". The values of a CSV file are text: write field(name).cast('float64') or .cast('bool') to "
    "compare them with other types"
)


def list_stored_names(fragment: Fragment) -> list[str]:
    """Return the columns of the user's file, or the keys of all its JSON objects."""
    if not fragment.row_groups:
        return []
    with translate_errors(fragment.name):
        names = read_footer(fragment.file)[0].names
        return _list_json_keys(fragment) if JSON_COLUMN in names else names


def apply_selection(
    fragment: Fragment, stored_names: list[str], selection: Selection, all_names: Collection[str]
) -> Fragment:
    """Return `fragment` with only the selected rows and columns, or raise `ManifestError`.

    Args:
        stored_names: The result of `list_stored_names`.
        all_names: Those of all fragments. Spark omits a JSON key whose value is null, so a file
            may lack it in all rows.
    """
    if not fragment.row_groups:
        return fragment
    with translate_errors(fragment.name):
        stored_schema = read_footer(fragment.file)[0]
        is_json = JSON_COLUMN in stored_schema.names
        names = list(dict.fromkeys([*stored_names, *fragment.partition]))
        if is_json:
            own_names = {*map(normalize_name, names), *_ADDED_COLUMNS}
            spellings = {normalize_name(name): name for name in all_names}
            names += [name for key, name in spellings.items() if key not in own_names]
        unique_columns = [find_column(names, "unique_by", name) for name in selection.unique_by]
        fragment = replace(fragment, is_json=is_json)
        selected_fragment = replace(fragment, unique_columns=unique_columns)
        if selection.columns is not None:
            selected_fragment = _select_columns(selected_fragment, names, selection.columns)
        if selection.filter is not None:
            fragment = replace(fragment, row_groups=_filter_rows(fragment, names, selection.filter))
        unique_types = [
            _find_key_type(fragment, stored_schema, name) if name in stored_names else pa.null()
            for name in unique_columns
        ]
    return replace(selected_fragment, row_groups=fragment.row_groups, unique_types=unique_types)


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


def _filter_rows(
    fragment: Fragment, names: Collection[str], row_filter: RowFilter
) -> list[RowGroup]:
    """Return the row groups of `fragment` that have selected rows, with their masks."""
    expression = decode_filter(row_filter)
    stored_names = {name: find_column(names, "filter", name) for name in row_filter.columns}
    iterate_tables = partial(_iterate_tables, fragment, stored_names)
    try:
        tables = iterate_tables()
        if fragment.is_json:
            # A batch in which a key is always null or an integer has another type.
            schemas = list({table.schema for table in tables})
            schema = pa.unify_schemas(schemas, promote_options="permissive")
            tables = (_promote_table(table, schema) for table in iterate_tables())
        batches = (batch for table in tables for batch in table.to_batches())
        tables = prefetch_items(group_batches(batches, _FILTER_BYTES))
        masks = [pa.array(_evaluate_with_nulls(expression, table)) for table in tables]
    except (pa.ArrowException, ValueError) as error:
        text = _CAST_OPTION_PATTERN.sub("", " ".join(str(expression).split()))
        text = text[:_MAX_DISPLAYED_FILTER_LENGTH]
        needs_cast = fragment.is_delimited and isinstance(error, pa.ArrowNotImplementedError)
        raise ValueError(
            f"cannot apply filter={text}: {error}{_CAST_REMEDY if needs_cast else ''}"
        ) from None
    mask, row_groups = pa.concat_arrays(masks), []
    starts = accumulate((group.row_count for group in fragment.row_groups), initial=0)
    for group, start in zip(fragment.row_groups, starts, strict=False):
        # A slice would be pickled with the whole mask.
        group_mask = pa.concat_arrays([mask.slice(start, group.row_count)])
        if row_count := group_mask.true_count:
            row_groups.append(replace(group, row_count=row_count, mask=group_mask))
    return row_groups


def _evaluate_with_nulls(expression: pc.Expression, rows: pa.Table) -> NDArray[np.bool_]:
    """Give each column without a value a type that `expression` accepts. Any has one result."""
    try:
        return evaluate_filter(expression, rows)
    except pa.ArrowException:
        untyped_indexes = [i for i, field in enumerate(rows.schema) if field.type == pa.null()]
        # pandas stores a column without values as float64.
        empty_indexes = [i for i, item in enumerate(rows.columns) if item.null_count == len(rows)]
        for indexes in filter(None, (untyped_indexes, empty_indexes)):
            combinations = product(_NULL_COLUMN_TYPES, repeat=len(indexes))
            for types in islice(combinations, len(_NULL_COLUMN_TYPES) ** 3):
                for index, column_type in zip(indexes, types, strict=True):
                    column = pa.nulls(len(rows), column_type)
                    rows = rows.set_column(index, rows.column_names[index], column)
                with suppress(pa.ArrowException):
                    return evaluate_filter(expression, rows)
        raise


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


def _promote_table(table: pa.Table, schema: pa.Schema) -> pa.Table:
    return pa.concat_tables([schema.empty_table(), table], promote_options="permissive")
