"""The statistics of a data file in the Delta log, by which readers skip files."""

import datetime
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

# Delta's default for `delta.dataSkippingNumIndexedCols`. It bounds the size of the log.
_MAX_COLUMN_COUNT = 32
# Longer text gets no bounds. A truncated bound would be useless for URIs with one prefix.
_MAX_TEXT_LENGTH = 256
_UNIX_EPOCH = datetime.datetime(1970, 1, 1)


def encode_statistics(metadata: pq.FileMetaData, schema: pa.Schema) -> str:
    """Return the `stats` of an add action, from the footer of a file that has `schema`.

    Floats have none: Parquet's bounds omit NaN, which Spark and Polars rank above all numbers.
    """
    statistics: dict[str, Any] = {"minValues": {}, "maxValues": {}, "nullCount": {}}
    leaves = map(metadata.schema.column, range(metadata.num_columns))
    indexes = {leaf.name: index for index, leaf in enumerate(leaves) if leaf.name == leaf.path}
    row_groups = [metadata.row_group(index) for index in range(metadata.num_row_groups)]
    for field in list(filter(_has_statistics, schema))[:_MAX_COLUMN_COUNT]:
        chunks = [group.column(indexes[field.name]).statistics for group in row_groups]
        if any(chunk is None for chunk in chunks):
            continue
        statistics["nullCount"][field.name] = sum(chunk.null_count for chunk in chunks)
        if bounds := _compute_bounds([chunk for chunk in chunks if chunk.num_values], field.type):
            statistics["minValues"][field.name], statistics["maxValues"][field.name] = bounds
    return msgspec.json.encode({"numRecords": metadata.num_rows} | statistics).decode()


def _has_statistics(field: pa.Field) -> bool:
    kinds = (pa.types.is_integer, pa.types.is_string, pa.types.is_date32, pa.types.is_timestamp)
    # `deltalake` takes a dot in the name of a statistic for a field of a struct.
    is_excluded = field.name == "row_index" or "." in field.name
    return not is_excluded and any(is_kind(field.type) for is_kind in kinds)


def _compute_bounds(chunks: list[pq.Statistics], arrow_type: pa.DataType) -> tuple[Any, Any] | None:
    if not (chunks and all(chunk.has_min_max for chunk in chunks)):
        return None
    if pa.types.is_timestamp(arrow_type):
        return _compute_time_bounds(chunks) if arrow_type.unit == "us" else None
    bounds = min(chunk.min for chunk in chunks), max(chunk.max for chunk in chunks)
    is_too_long = pa.types.is_string(arrow_type) and max(map(len, bounds)) > _MAX_TEXT_LENGTH
    return None if is_too_long else bounds


def _compute_time_bounds(chunks: list[pq.Statistics]) -> tuple[str, str] | None:
    """Round outwards to milliseconds, which is the resolution of Delta's statistics."""
    min_ms = min(chunk.min_raw for chunk in chunks) // 1000
    max_ms = (max(chunk.max_raw for chunk in chunks) + 999) // 1000
    try:
        return _format_time(min_ms), _format_time(max_ms)
    except OverflowError:
        return None


def _format_time(time_ms: int) -> str:
    time = _UNIX_EPOCH + datetime.timedelta(milliseconds=time_ms)
    return f"{time.isoformat(timespec='milliseconds')}Z"
