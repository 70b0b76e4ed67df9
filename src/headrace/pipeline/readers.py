"""The functions that start a pipeline. The coordinator does the reading."""

import os
import sys
from collections.abc import Iterable
from dataclasses import replace
from typing import TYPE_CHECKING, Any

from headrace.errors import ConfigurationError, ManifestError
from headrace.pipeline.builder import Pipeline
from headrace.pipeline.fingerprint import compute_digest
from headrace.pipeline.stage import build_stage, validate_column_names
from headrace.protocol.messages.source import (
    DeltaSource,
    FileSource,
    ManifestSource,
    ResultSource,
    Selection,
    WebDatasetSource,
)
from headrace.sources.shard_ids import get_parameter_name, list_parameters
from headrace.sources.specs import RowConverter, build_item_source
from headrace.sources.versions import is_http
from headrace.sources.webdataset import load_sample
from headrace.storage.uri import normalize_uri

if TYPE_CHECKING:
    from pyarrow.compute import Expression

Uri = str | os.PathLike[str]


def read_manifest(
    uris: Uri | Iterable[Uri],
    *,
    id_column: str | None = None,
    uri_column: str = "uri",
    version_column: str | None = None,
    columns: Iterable[str] | None = None,
    filter: "Expression | None" = None,
    unique_by: str | Iterable[str] | None = None,
) -> Pipeline:
    """Start with one input per manifest row. Rows keep their columns and gain "input_id" and "uri".

    Args:
        uris: Files, directories or globs: Parquet, CSV, TSV, JSON Lines, or one URI per line.
        id_column: The column that identifies an input across jobs. Default: `uri_column`.
        uri_column: The column that `fetch` reads. Relative paths resolve against the manifest.
        version_column: The column that alone says whether an input has changed since its outcome
            was stored. Default: all of `columns`.
        columns: The columns that rows have besides the id and the URI. Default: all.
        filter: A pyarrow expression on any columns. Only rows for which it is true are inputs.
        unique_by: One or more columns. Of the inputs with equal values in them, a job keeps those
            with an output, or else the lowest id without an error entry. Nulls are distinct.
    """
    _check_column_names(id_column, uri_column, version_column)
    selection = _build_selection(columns, filter, unique_by)
    key_columns = (id_column, uri_column, version_column)
    return Pipeline(ManifestSource(_normalize_uris(uris), *key_columns, selection=selection))


def read_delta(
    uri: Uri,
    id_column: str | None = None,
    uri_column: str = "uri",
    *,
    version_column: str | None = None,
    columns: Iterable[str] | None = None,
    filter: "Expression | None" = None,
    unique_by: str | Iterable[str] | None = None,
) -> Pipeline:
    """Start with one input per row of a Delta table, as the table is when the job is submitted.

    The other parameters have the same meaning as for `read_manifest`.
    """
    _check_column_names(id_column, uri_column, version_column)
    selection = _build_selection(columns, filter, unique_by)
    key_columns = (id_column, uri_column, version_column)
    return Pipeline(DeltaSource(normalize_uri(uri), *key_columns, selection=selection))


def read_results(uri: Uri, columns: Iterable[str] | None = None) -> Pipeline:
    """Start with the outputs in a table that Headrace wrote, as it is when the job is submitted.

    Each input keeps its id and the order of its rows. A later run processes the inputs that are new
    or were replaced, and deletes the outcomes of those that no longer have an output.

    Args:
        columns: The columns to read. Default: all. A row always has "input_id".
    """
    from headrace.sources.result_reader import ResultReader  # It imports pyarrow.

    names = _build_selection(columns, None, None).columns
    source = ResultSource(normalize_uri(uri).rstrip("/"), names)
    stage = build_stage("flat_map", ResultReader(names), {"name": "read_results"})
    return Pipeline(source, (replace(stage, is_built_in=True),))


def read_files(pattern: Uri) -> Pipeline:
    """Start with one input per object under a directory or prefix, or matching a glob."""
    return Pipeline(FileSource(normalize_uri(pattern)))


def read_webdataset(
    patterns: Uri | Iterable[Uri], id_parameters: Iterable[str] | None = None
) -> Pipeline:
    """Start with one input per sample of the tar shards that `patterns` match.

    Args:
        id_parameters: The query parameters that select a shard, and "@" if the URL's user does.
            HTTP URLs that differ only in others name one shard. By default, a job is refused if it
            cannot tell whether a URL names a shard that the table has under another.
    """
    uris = _normalize_uris(patterns)
    names = None if id_parameters is None else _validate_id_parameters(id_parameters, uris)
    return Pipeline(WebDatasetSource(uris, names)).map(load_sample)


def from_items(items: Iterable[Any], *, id_column: str | None = None) -> Pipeline:
    """Start with one input per item. An item that is not a dict becomes `{"item": item}`.

    The items of a pandas, Polars or Arrow table are its rows.

    Args:
        id_column: The key that identifies an input. Default: "input_id", else "uri", else an id
            derived from the item's content.
    """
    classes: set[type] = set()
    rows, replace_missing = _convert_table(items), _build_missing_value_replacer(items)
    source = build_item_source(rows, id_column, compute_digest, classes, replace_missing)
    return Pipeline(source, item_classes=frozenset(classes))


def _convert_table(items: Any) -> Any:
    """Return the rows of a table, which would iterate over its columns, or else `items`."""
    if not any(hasattr(type(items), name) for name in ("__arrow_c_stream__", "__dataframe__")):
        return items
    if not hasattr(items, "columns"):  # A single column iterates over its values.
        return items
    if hasattr(items, "reset_index"):  # pandas, whose cells can hold any object.
        return _reset_named_index(items).to_dict("records")
    import pyarrow as pa

    from headrace.sources.arrow_values import convert_values

    try:
        table = pa.table(items)
        columns = dict(zip(table.column_names, map(convert_values, table.columns), strict=True))
        return [{key: item[index] for key, item in columns.items()} for index in range(len(table))]
    except (TypeError, ValueError, pa.ArrowException) as error:
        raise ManifestError(
            f"cannot read the rows of the {type(items).__name__}: {error}"
        ) from error


def _reset_named_index(frame: Any) -> Any:
    """An unnamed index is a position, on which an input's identity must not depend."""
    names = [name for name in frame.index.names if name and name not in frame.columns]
    return frame.reset_index(names) if names else frame


def _build_missing_value_replacer(items: Any) -> RowConverter | None:
    """pandas has NaN or NaT for a missing value of any type. Only among numbers is that a value."""
    pandas = sys.modules.get("pandas")
    if not (pandas and isinstance(items, pandas.DataFrame)):
        return None
    columns = _reset_named_index(items).items()
    names = [name for name, item in columns if item.dtype.kind not in "fc" and item.hasnans]

    def replace_missing_values(row: dict[str, Any]) -> dict[str, Any]:
        return row | {name: None for name in names if pandas.isna(row[name]) is True}

    return replace_missing_values if names else None


def _check_column_names(id_column: object, uri_column: object, version_column: object) -> None:
    optional_columns = (id_column, version_column)
    if not isinstance(uri_column, str) or not all(
        isinstance(column, str | None) for column in optional_columns
    ):
        raise ConfigurationError(
            f"expected column names, not {id_column=}, {uri_column=} and {version_column=}"
        )


def _build_selection(columns: Any, expression: object, unique_by: Any) -> Selection:
    row_filter = None
    unique_columns: tuple[str, ...] = ()
    if columns is not None:
        columns = tuple(dict.fromkeys(validate_column_names("columns", columns)))
    if expression is not None:
        from headrace.sources.filters import encode_filter  # It imports pyarrow.

        row_filter = encode_filter(expression)
    if unique_by is not None:
        names = [unique_by] if isinstance(unique_by, str) else unique_by
        if not (unique_columns := tuple(validate_column_names("unique_by", names))):
            raise ConfigurationError("unique_by must name at least one column, or be None")
    return Selection(columns, row_filter, unique_columns)


def _normalize_uris(uris: Uri | Iterable[Uri]) -> list[str]:
    uri_list = [uris] if isinstance(uris, str | os.PathLike) else list(uris)
    if not uri_list:
        raise ConfigurationError("expected at least one path or URI, got an empty list")
    return [normalize_uri(uri) for uri in uri_list]


def _validate_id_parameters(id_parameters: object, uris: list[str]) -> tuple[str, ...]:
    """Refuse a misspelled name, with which each shard of a path would replace the previous one."""
    if isinstance(id_parameters, str) or not isinstance(id_parameters, Iterable):
        raise ConfigurationError(f"id_parameters must be a list of names, not {id_parameters!r}")
    names = tuple(id_parameters)
    parameters = (text for uri in filter(is_http, uris) for text in list_parameters(uri))
    url_names = sorted({get_parameter_name(text) for text in parameters})
    if unknown_names := [name for name in names if name not in url_names]:
        raise ConfigurationError(
            f"id_parameters has {unknown_names}, but the URLs have only the parameters {url_names}"
        )
    return names
