"""`unique_by`: which of the inputs that share a key a job leaves out, in bounded memory.

Keys are compared by 128 bits of hashes, as ids are in a table's index.
"""

import threading
from array import array
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from decimal import Decimal
from enum import IntEnum
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray
from pyroaring import BitMap

from headrace.digests import Digests, sum_fields
from headrace.partitions import Partitioner
from headrace.sources.audit import MAX_IN_PROCESS_INPUT_COUNT
from headrace.sources.blocks import Block
from headrace.sources.failures import translate_errors
from headrace.sources.manifest import Manifest
from headrace.sources.subprocesses import run_in_subprocess
from headrace.storage.threads import prefetch_items
from headrace.table.commit.records import Progress
from headrace.table.index.rows import hash_ids
from headrace.table.reading.inspection import TableSnapshot
from headrace.table.reading.manifest_progress import read_progress

_THREAD_COUNT = 3
_NANOSECOND_ZEROS = {"s": "0" * 9, "ms": "0" * 6, "us": "0" * 3, "ns": ""}
_TEXT_TYPES = (pa.string(), pa.large_string(), pa.string_view())
_TIME_PATTERN = r"\d\d:\d\d:\d\d"
_DATE_PATTERN = r"\d{4}-\d\d-\d\d"
_SCHEMA = pa.schema(
    {
        "key": pa.uint64(),
        "check": pa.uint64(),
        "rank": pa.int8(),
        "position": pa.uint32(),
        "input_id": pa.string(),
    }
)


class _Rank(IntEnum):
    """The winner of a key has the lowest rank, and within that the lowest id."""

    OUTPUT = 0
    PENDING = 1
    ERROR = 2
    # The row repeats another one, which stands for its input.
    REPEATED = 3


def find_key_duplicates(
    manifest: Manifest,
    progress: Progress,
    scratch_directory: Path,
    stop: threading.Event | None = None,
) -> BitMap:
    """Return the positions without an output whose key belongs to another input.

    A key belongs to its inputs with an output, or else to the lowest id without a current error
    entry. If all have one, it belongs to the lowest id, so that `retry_errors` runs only that one.
    The result depends on nothing but the manifest's rows and `progress`, so it is never stored.
    """
    if not manifest.has_unique_columns:
        return BitMap()
    find_positions = partial(_find_losers, manifest, progress, scratch_directory)
    if manifest.input_count <= MAX_IN_PROCESS_INPUT_COUNT:
        return find_positions()
    return run_in_subprocess(find_positions, stop or threading.Event())


def iterate_expected_ids(
    manifest: Manifest, table_uri: str, scratch_directory: Path
) -> Iterator[pa.Array]:
    """Yield the ids that a finished job gives an outcome: with `unique_by`, one for each key."""
    positions = BitMap(range(manifest.input_count))
    if manifest.has_unique_columns:
        snapshot = TableSnapshot(table_uri)
        progress = read_progress(snapshot, manifest.iterate_versions, positions, scratch_directory)
        # Only the next job promotes another input after the winner has failed.
        progress = Progress(outputs=progress.outputs | progress.errors)
        positions -= find_key_duplicates(manifest, progress, scratch_directory)
    for start, block in manifest.iterate_blocks(keys_only=True):
        selected = positions & BitMap(range(start, start + len(block)))
        yield block.read_ids().take(np.frombuffer(selected.to_array(), np.uint32) - start)


def _find_losers(manifest: Manifest, progress: Progress, scratch_directory: Path) -> BitMap:
    ranked_positions = {
        _Rank.ERROR: progress.errors - progress.stale,
        _Rank.OUTPUT: progress.outputs,
        _Rank.REPEATED: progress.duplicates,
    }
    key_types = [set(map(_get_value_type, types)) for types in manifest.list_unique_types()]
    batches = (
        _build_rows(start, block, ranked_positions, key_types)
        for start, block in manifest.iterate_unique_blocks()
    )
    is_loser = np.zeros(manifest.input_count, bool)
    with closing(Partitioner(_SCHEMA, manifest.input_count, scratch_directory)) as partitioner:

        def mark_losers(index: int) -> None:
            for positions in _iterate_losers(partitioner.read_partition(index)):
                is_loser[positions] = True

        for rows in prefetch_items(batches):
            partitioner.add_rows(rows["key"].to_numpy(), rows.columns)
        with ThreadPoolExecutor(_THREAD_COUNT) as pool:
            list(pool.map(mark_losers, partitioner.finish_partitions()))
    losers, step = BitMap(), 1 << 20
    for start in range(0, len(is_loser), step):
        positions = np.flatnonzero(is_loser[start : start + step]) + start
        losers.update(array("I", positions.astype(np.uint32).tobytes()))
    return losers - progress.outputs


def _get_value_type(data_type: pa.DataType) -> pa.DataType:
    return data_type.value_type if pa.types.is_dictionary(data_type) else data_type


def _build_rows(
    start: int,
    block: Block,
    ranked_positions: dict[_Rank, BitMap],
    key_types: list[set[pa.DataType]],
) -> pa.RecordBatch:
    """Return a row of `_SCHEMA` for each input of `block` whose key has no null."""
    ranks = np.full(len(block), _Rank.PENDING, np.int8)
    block_positions = BitMap(range(start, start + len(block)))
    for rank, positions in ranked_positions.items():
        ranks[np.frombuffer((positions & block_positions).to_array(), np.uint32) - start] = rank
    is_included, names = ranks != _Rank.REPEATED, block.fragment.unique_columns
    keys: dict[str, Digests] = {}
    checks: dict[str, Digests] = {}
    with translate_errors(block.fragment.name):
        for index, values in enumerate(block.read_columns(names)):
            column = _encode_keys(names[index], values)
            if isinstance(values, list) or _get_value_type(values.type) in _TEXT_TYPES:
                column = _normalize_text_keys(names[index], column, key_types[index])
            if column.null_count:
                is_included &= column.is_valid().to_numpy(zero_copy_only=False)
            keys[str(index)], checks[str(index)] = hash_ids(column.fill_null(b""))
    hashes = [sum_fields(item) if len(item) > 1 else item["0"] for item in (keys, checks)]
    columns = [*hashes, ranks, np.arange(start, start + len(block), dtype=np.uint32)]
    rows = pa.record_batch([*columns, block.read_ids()], schema=_SCHEMA)
    return rows if is_included.all() else rows.filter(is_included)


def _encode_keys(name: str, values: pa.Array | list[Any]) -> pa.Array:
    """Return bytes as they are and other values as text, which is how a CSV file has them.

    Equal values have the same text, whatever their type, unit, scale or time zone.
    """
    if isinstance(values, list):
        return pa.array([_encode_json_key(name, value) for value in values], pa.large_binary())
    if pa.types.is_dictionary(values.type):
        values = values.dictionary_decode()
    if values.type == pa.uuid():
        values = pa.array([value and str(value) for value in values.to_pylist()], pa.string())
    if pa.types.is_nested(values.type):
        raise ValueError(f"unique_by={name!r} has type {values.type}; expected single values")
    if pa.types.is_floating(values.type):
        values = _format_floats(values.cast(pa.float64()))
    elif pa.types.is_decimal(values.type):
        values = _remove_trailing_zeros(_expand_exponents(values))
    elif pa.types.is_duration(values.type):
        values = _convert_to_nanoseconds(values.cast(pa.string()), values.type.unit)
    elif pa.types.is_timestamp(values.type) or pa.types.is_time(values.type):
        if pa.types.is_timestamp(values.type) and values.type.tz:
            values = values.cast(pa.timestamp(values.type.unit, "UTC"))
        values = _remove_trailing_zeros(values.cast(pa.string()))
    is_binary = pa.types.is_fixed_size_binary(values.type) or values.type in (
        pa.binary(),
        pa.large_binary(),
        pa.binary_view(),
    )
    return (values if is_binary else values.cast(pa.large_string())).cast(pa.large_binary())


def _normalize_text_keys(name: str, keys: pa.Array, types: set[pa.DataType]) -> pa.Array:
    """Give the text of a value of one of `types` the encoding of that value.

    `types` are those of the column in the whole manifest. If all are text, "1.10" is not "1.1".
    """

    def replace_matches(pattern: str, convert: Callable[[pa.Array], pa.Array]) -> pa.Array:
        is_match = pc.match_substring_regex(keys, f"^{pattern}$").fill_null(False)
        values = convert(keys.filter(is_match).cast(pa.string()))
        return pc.replace_with_mask(keys, is_match, _encode_keys(name, values))

    has_floats = any(map(pa.types.is_floating, types))
    has_decimals = any(map(pa.types.is_decimal, types))
    if has_floats or has_decimals:
        keys = replace_matches(
            r"-?\d(\.\d+)?[eE][+-]?[0-2]?\d?\d",
            (lambda texts: texts.cast(pa.float64())) if has_floats else _expand_decimal_texts,
        )
        keys = replace_matches(r"-?\d+\.\d*0", _remove_trailing_zeros)
    if has_floats:
        keys = replace_matches(r"(-0|[+-]?(?i:nan))", lambda texts: texts.cast(pa.float64()))
    if has_floats and not has_decimals:
        parse_floats = partial(_parse_floats, is_single=pa.float64() not in types)
        keys = replace_matches(r"-?\d{1,15}\.\d{1,40}", parse_floats)
    if any(map(pa.types.is_timestamp, types)):
        if not any(map(pa.types.is_date, types)):
            # pandas omits the times of a column in which all are midnight.
            keys = replace_matches(
                _DATE_PATTERN, lambda texts: pc.binary_join_element_wise(texts, "00:00:00", " ")
            )
        keys = replace_matches(
            rf"{_DATE_PATTERN}[ T]{_TIME_PATTERN}(\.\d+)?[+-]\d\d(:?\d\d)?", _convert_to_utc
        )
        keys = replace_matches(
            rf"{_DATE_PATTERN}[ T]{_TIME_PATTERN}(\.\d+)?Z?",
            lambda texts: _remove_trailing_zeros(pc.replace_substring(texts, "T", " ")),
        )
    if any(map(pa.types.is_time, types)):
        keys = replace_matches(rf"{_TIME_PATTERN}\.\d+", _remove_trailing_zeros)
    if units := sorted(item.unit for item in types if pa.types.is_duration(item)):
        if len(units) > 1:
            raise ValueError(
                f"unique_by={name!r} has no unit here, and the units {units} in other files; "
                "store it with one type"
            )
        keys = replace_matches(r"-?\d+", partial(_convert_to_nanoseconds, unit=units[0]))
    return keys


def _parse_floats(texts: pa.Array, is_single: bool) -> pa.Array:
    """With `is_single`, the shortest text of a float32 stands for it. No other text is rounded."""
    values = texts.cast(pa.float64())
    if not is_single:
        return values
    singles = texts.cast(pa.float32())
    is_shortest = pc.equal(singles.cast(pa.string()).cast(pa.float64()), values)
    return pc.if_else(is_shortest, singles.cast(pa.float64()), values)


def _expand_decimal_texts(texts: pa.Array) -> pa.Array:
    return pa.array([format(Decimal(text), "f") for text in texts.to_pylist()], pa.string())


def _convert_to_utc(texts: pa.Array) -> pa.Array:
    """The fractions stay text, because no unit has both the range and the precision of all."""
    try:
        seconds = pc.replace_substring_regex(texts, r"\.\d+", "").cast(pa.timestamp("s", "UTC"))
    except pa.ArrowInvalid:
        # A text that is no time, such as MySQL's zero date, stays as it is.
        if not (middle := len(texts) // 2):
            return texts
        return pa.concat_arrays([_convert_to_utc(texts[:middle]), _convert_to_utc(texts[middle:])])
    fractions = pc.replace_substring_regex(texts, r"^[^.]*(\.\d+)?.*$", r"\1Z")
    return pc.binary_join_element_wise(pc.utf8_rtrim(seconds.cast(pa.string()), "Z"), fractions, "")


def _convert_to_nanoseconds(texts: pa.Array, unit: str) -> pa.Array:
    return pc.replace_substring_regex(texts, "^(-?[1-9].*)", rf"\1{_NANOSECOND_ZEROS[unit]}")


def _format_floats(values: pa.Array) -> pa.Array:
    values = pc.if_else(pc.is_nan(values), None, values)  # pandas stores a missing number as NaN.
    is_integer = pc.and_(pc.equal(values, pc.trunc(values)), pc.less(pc.abs(values), 2.0**63))
    integers = pc.if_else(is_integer, values, None).cast(pa.int64()).cast(pa.string())
    return pc.coalesce(integers, _expand_exponents(pc.if_else(is_integer, None, values)))


def _expand_exponents(numbers: pa.Array) -> pa.Array:
    """Return `numbers` as text in positional notation."""
    texts = numbers.cast(pa.string())
    has_exponent = pc.match_substring(texts, "e", ignore_case=True).fill_null(False)
    expanded_texts = [
        str(int(number)) if number == int(number) else format(Decimal(str(number)), "f")
        for number in numbers.filter(has_exponent).to_pylist()
    ]
    return pc.replace_with_mask(texts, has_exponent, pa.array(expanded_texts, pa.string()))


def _remove_trailing_zeros(texts: pa.Array) -> pa.Array:
    return pc.replace_substring_regex(texts, r"(?:(\.\d*[1-9])|\.)0*(Z?)$", r"\1\2")


def _encode_json_key(name: str, value: object) -> bytes | None:
    if value is None:
        return None
    if type(value) in (str, int):
        return str(value).encode(errors="surrogatepass")
    if isinstance(value, list | dict):
        raise ValueError(f"unique_by={name!r} has a {type(value).__name__}; expected single values")
    key: bytes | None = _encode_keys(name, pa.array([value]))[0].as_py()
    return key


def _iterate_losers(tables: Iterable[pa.Table]) -> Iterator[NDArray[np.uint32]]:
    """Yield the positions of all rows but the first of each key, in the order of `_Rank`.

    A row that repeats the winner's id is no loser, because the audit chooses among such rows.
    """
    winners = _SCHEMA.empty_table()
    for table in tables:
        rows = pa.concat_tables([winners, table]).combine_chunks()
        keys, checks, ranks, positions = (column.to_numpy() for column in rows.columns[:-1])
        input_ids = rows["input_id"].chunk(0)
        order, group_numbers = _group_rows(keys, checks)
        winner_indexes = _select_winners(order, group_numbers, ranks, input_ids)
        has_rival = order != winner_indexes[group_numbers]
        indexes, rival_indexes = order[has_rival], winner_indexes[group_numbers[has_rival]]
        is_other_input = pc.not_equal(input_ids.take(indexes), input_ids.take(rival_indexes))
        loser_indexes = indexes[is_other_input.to_numpy(zero_copy_only=False)]
        yield positions[loser_indexes]
        is_kept = np.ones(len(rows), bool)
        is_kept[loser_indexes] = False
        winners = rows.filter(is_kept)


def _group_rows(keys: Digests, checks: Digests) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the row indexes in the order of their keys, and the number of the key of each."""
    order = keys.argsort()
    is_new_key, is_new_check = (np.diff(item[order]) != 0 for item in (keys, checks))
    if (is_new_check & ~is_new_key).any():
        order = np.lexsort([checks, keys])
        is_new_check = np.diff(checks[order]) != 0
    return order, np.concatenate([[0], (is_new_key | is_new_check).cumsum()])


def _select_winners(
    indexes: NDArray[np.intp],
    group_numbers: NDArray[np.intp],
    ranks: NDArray[np.int8],
    input_ids: pa.Array,
) -> NDArray[np.intp]:
    """Return the best row of each group, by comparing neighbors. Sorting the ids is slower."""
    winner_indexes, parity = np.empty(group_numbers[-1] + 1, np.intp), 0
    while len(indexes):
        has_next = np.append(group_numbers[1:] == group_numbers[:-1], False)
        is_remaining = has_next | np.roll(has_next, 1)
        winner_indexes[group_numbers[~is_remaining]] = indexes[~is_remaining]
        pairs = 2 * np.flatnonzero(has_next[parity::2]) + parity
        left, right = indexes[pairs], indexes[pairs + 1]
        has_lower_id = pc.less(input_ids.take(right), input_ids.take(left))
        is_right_better = np.where(
            ranks[left] == ranks[right],
            has_lower_id.to_numpy(zero_copy_only=False),
            ranks[right] < ranks[left],
        )
        is_remaining[pairs + ~is_right_better] = False
        indexes, group_numbers = indexes[is_remaining], group_numbers[is_remaining]
        parity ^= 1
    return winner_indexes
