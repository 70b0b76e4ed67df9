"""64-bit digests of columns of values, such as the ids and versions of inputs.

Tables store these digests, so the results must never change. They depend on the values alone: not
on the width of a number, the encoding of a column, the order of keys, or the library that read
them. A null has the digest 0, and a key whose value is null equals an absent key.
"""

from collections import defaultdict
from collections.abc import Sequence
from enum import IntEnum
from itertools import chain
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

Digests = NDArray[np.uint64]

# The constants of the SplitMix64 generator.
_INCREMENT = np.uint64(0x9E3779B97F4A7C15)
# Another odd constant, with which `hash_strings` gives an independent hash.
SECOND_INCREMENT = np.uint64(0xD1B54A32D192ED03)
_MULTIPLIERS = (np.uint64(0xBF58476D1CE4E5B9), np.uint64(0x94D049BB133111EB))
_MASKS_BY_LENGTH = np.array([(1 << 8 * length) - 1 for length in range(9)], np.uint64)
# Strings are hashed in slices of this size, whose temporary arrays stay in the processor's cache.
_SLICE_BYTES = 256 * 1024


class _Kind(IntEnum):
    """Distinguishes values of different types that have the same bits."""

    TEXT = 1
    BYTES = 2
    BOOLEAN = 3
    NATURAL = 4
    NEGATIVE = 5
    FLOAT = 6
    DECIMAL = 7
    DATE = 8
    TIME = 9
    DURATION = 10
    LOCAL_TIMESTAMP = 11
    TIMESTAMP = 12
    LIST = 13
    MAPPING = 14


def hash_strings(strings: pa.Array, increment: np.uint64 = _INCREMENT) -> Digests:
    """Return a hash of the bytes of each value in a string or binary array without nulls."""
    strings = strings.cast(pa.large_binary())
    hashes = np.empty(len(strings), np.uint64)
    if not len(strings):
        return hashes
    _, offset_buffer, data_buffer = strings.buffers()
    offsets = np.frombuffer(offset_buffer, np.int64, len(strings) + 1, 8 * strings.offset)
    start = 0
    while start < len(strings):
        stop = max(start + 1, int(offsets.searchsorted(offsets[start] + _SLICE_BYTES)) - 1)
        data = memoryview(data_buffer)[offsets[start] : offsets[stop]]
        hashes[start:stop] = _hash_slice(
            data, offsets[start : stop + 1] - offsets[start], increment
        )
        start = stop
    return hashes


def digest_array(array: pa.Array) -> Digests:
    """Return the digest of each value. It equals that of the same value in `digest_json_values`."""
    if isinstance(array.type, pa.BaseExtensionType):
        return digest_array(array.storage)
    if pa.types.is_dictionary(array.type):
        return digest_array(array.dictionary_decode())
    if not array.null_count:
        return _digest_valid_array(array)
    digests = np.zeros(len(array), np.uint64)
    if array.null_count < len(array):
        is_valid = array.is_valid().to_numpy(zero_copy_only=False)
        digests[is_valid] = _digest_valid_array(array)[is_valid]
    return digests


def digest_json_values(values: Sequence[Any]) -> Digests:
    """Return the digest of each of `values`, which have the types that JSON decodes to."""
    indices_by_type = defaultdict(list)
    for index, value in enumerate(values):
        indices_by_type[type(value)].append(index)
    indices_by_type.pop(type(None), None)
    digests = np.zeros(len(values), np.uint64)
    for value_type, indices in indices_by_type.items():
        digests[indices] = _digest_json_type([values[index] for index in indices], value_type)
    return digests


def sum_fields(fields: dict[str, Digests]) -> Digests:
    """Return the digests of rows. The sum of the results for disjoint `fields` is that of all."""
    name_digests = digest_json_values(list(fields))
    entries = map(_digest_entries, name_digests[:, None], fields.values())
    return sum(entries, np.zeros(1, np.uint64))


def sum_json_fields(rows: Sequence[dict[str, Any]]) -> Digests:
    """Like `sum_fields`, for rows that need no common keys."""
    keys = digest_json_values(list(chain.from_iterable(rows)))
    values = digest_json_values(list(chain.from_iterable(map(dict.values, rows))))
    return _sum_groups(_digest_entries(keys, values), np.fromiter(map(len, rows), np.int64))


def _digest_valid_array(array: pa.Array) -> Digests:
    """Return the digests of the values that are not null, and anything for the others."""
    array_type, types = array.type, pa.types
    if array_type in (pa.string(), pa.large_string(), pa.string_view()):
        return _tag_words(_Kind.TEXT, hash_strings(array))
    if types.is_decimal(array_type):
        return _tag_words(_Kind.DECIMAL, hash_strings(array.cast(pa.string())))
    if types.is_boolean(array_type):
        return _tag_words(_Kind.BOOLEAN, _read_words(array, pa.uint64()))
    if types.is_unsigned_integer(array_type):
        return _tag_words(_Kind.NATURAL, _read_words(array, pa.uint64()))
    if types.is_integer(array_type):
        words = _read_words(array, pa.int64())
        return _tag_words(_Kind.NATURAL + (words >> np.uint64(63)), words)
    if types.is_floating(array_type):
        floats = array.cast(pa.float64()).to_numpy(zero_copy_only=False)
        return _tag_words(_Kind.FLOAT, np.where(np.isnan(floats), np.nan, floats).view(np.uint64))
    if types.is_temporal(array_type):
        kind, common_type = _classify_temporal_type(array_type)
        return _tag_words(kind, _read_words(pc.cast(array, common_type, safe=False), pa.int64()))
    if types.is_struct(array_type):
        fields = dict(zip(array_type.names, map(digest_array, array.flatten()), strict=True))
        return _tag_words(_Kind.MAPPING, np.broadcast_to(sum_fields(fields), len(array)))
    if types.is_map(array_type):
        entries, lengths = flatten_lists(array)
        entry_digests = _digest_entries(*map(digest_array, entries.flatten()))
        return _tag_words(_Kind.MAPPING, _sum_groups(entry_digests, lengths))
    if types.is_nested(array_type):
        elements, lengths = flatten_lists(array)
        return _digest_lists(digest_array(elements), lengths)
    return _tag_words(_Kind.BYTES, hash_strings(array))


def _digest_json_type(values: list[Any], value_type: type) -> Digests:
    if value_type is dict:
        return _tag_words(_Kind.MAPPING, sum_json_fields(values))
    if value_type is list:
        elements = digest_json_values(list(chain.from_iterable(values)))
        return _digest_lists(elements, np.fromiter(map(len, values), np.int64))
    if value_type is str:
        encoded = [value.encode(errors="surrogatepass") for value in values]
        return _tag_words(_Kind.TEXT, hash_strings(pa.array(encoded, pa.large_binary())))
    if value_type is int and not -(1 << 63) <= min(values) <= max(values) < 1 << 63:
        return np.concatenate([_digest_large_integer(value) for value in values])
    return digest_array(pa.array(values))


def _digest_large_integer(value: int) -> Digests:
    if -(1 << 63) <= value < 1 << 64:
        return digest_array(pa.array([value], pa.int64() if value < 0 else pa.uint64()))
    return _tag_words(_Kind.DECIMAL, hash_strings(pa.array([str(value)])))


def _classify_temporal_type(array_type: pa.DataType) -> tuple[_Kind, pa.DataType]:
    """Return the kind, and the 64-bit type that has the resolution of the values in a row."""
    if pa.types.is_timestamp(array_type):
        kind = _Kind.TIMESTAMP if array_type.tz else _Kind.LOCAL_TIMESTAMP
        return kind, pa.timestamp("us", array_type.tz)
    if pa.types.is_date(array_type):
        return _Kind.DATE, pa.date64()
    if pa.types.is_time(array_type):
        return _Kind.TIME, pa.time64("us")
    return _Kind.DURATION, pa.duration("us")


def _read_words(array: pa.Array, word_type: pa.DataType) -> Digests:
    words: Digests = array.cast(word_type).fill_null(0).to_numpy().view(np.uint64)
    return words


def flatten_lists(lists: pa.Array) -> tuple[pa.Array, NDArray[np.int64]]:
    """Return the elements of the lists or maps that are not null, and the length of each."""
    if pa.types.is_map(lists.type):  # Arrow's cast corrupts a child of the type null.
        lists = pa.ListArray.from_arrays(
            lists.offsets.to_numpy(), lists.values, mask=lists.is_null()
        )
    lengths = pc.list_value_length(lists).fill_null(0).to_numpy().astype(np.int64)
    return lists.flatten(), lengths


def _hash_slice(data: memoryview, offsets: NDArray[np.int64], increment: np.uint64) -> Digests:
    """Hash each string as the list of its 8-byte words, of which the last is padded with zeros."""
    padded_data = b"".join([data, bytes(8)])
    lengths = np.diff(offsets)
    if (lengths == (length := int(lengths[0]))).all():
        # Ids often have one length. Their words form a matrix, which needs no indices.
        shape = (length // 8 + 1, len(lengths))
        matrix = np.ndarray(shape, "<u8", padded_data, strides=[8, length]).copy()
        matrix[-1] &= _MASKS_BY_LENGTH[length % 8]
        matrix += np.arange(1, len(matrix) + 1, dtype=np.uint64)[:, None] * increment
        sums: Digests = _mix_bits(matrix).sum(axis=0)
        return sums + lengths.view(np.uint64)
    words_by_offset = np.ndarray(len(data) + 1, "<u8", padded_data, strides=[1])
    word_counts = (lengths >> 3) + 1
    word_indices = _index_groups(word_counts)
    words = words_by_offset[offsets[:-1].repeat(word_counts) + (word_indices << 3)]
    words[word_counts.cumsum() - 1] &= _MASKS_BY_LENGTH[lengths & 7]
    return _sum_in_order(words, word_indices, word_counts, increment) + lengths.view(np.uint64)


def _digest_lists(elements: Digests, lengths: NDArray[np.int64]) -> Digests:
    return _tag_words(_Kind.LIST, _sum_in_order(elements, _index_groups(lengths), lengths))


def _digest_entries(keys: Digests, values: Digests) -> Digests:
    return np.where(values, _mix_bits(values + keys * _INCREMENT), values)


def _index_groups(lengths: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the index of each element within its group."""
    indices = np.arange(lengths.sum(), dtype=np.int64)
    indices -= (lengths.cumsum() - lengths).repeat(lengths)
    return indices


def _sum_in_order(
    words: Digests,
    indices: NDArray[np.int64],
    lengths: NDArray[np.int64],
    increment: np.uint64 = _INCREMENT,
) -> Digests:
    """Return a hash per group that depends on the order of its `words`."""
    return _sum_groups(_mix_bits(words + (indices + 1).view(np.uint64) * increment), lengths)


def _sum_groups(words: Digests, lengths: NDArray[np.int64]) -> Digests:
    sums = np.zeros(len(words) + 1, np.uint64)
    np.cumsum(words, out=sums[1:])
    group_sums: Digests = np.diff(sums[lengths.cumsum()], prepend=sums[:1])
    return group_sums


def _tag_words(kind: _Kind | Digests, words: Digests) -> Digests:
    return _mix_bits(_mix_bits(words + _INCREMENT) + np.uint64(kind))


def _mix_bits(words: Digests) -> Digests:
    """Apply a bijection in which each bit of the result depends on all bits of the word."""
    words = words ^ words >> np.uint64(30)
    words *= _MULTIPLIERS[0]
    words ^= words >> np.uint64(27)
    words *= _MULTIPLIERS[1]
    words ^= words >> np.uint64(31)
    return words
