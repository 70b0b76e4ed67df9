"""Exact checks over all ids of a manifest, in bounded memory.

Hashes only decide which rows are compared. Every result comes from comparing the values.
"""

import math
import threading
from array import array
from collections.abc import Iterator
from contextlib import closing
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray
from pyroaring import BitMap

from headrace.digests import hash_strings
from headrace.errors import ManifestError
from headrace.partitions import Partitioner
from headrace.sources.blocks import Block
from headrace.sources.manifest import Manifest
from headrace.sources.subprocesses import run_in_subprocess
from headrace.storage.signed_urls import remove_credentials
from headrace.storage.uri import redact_text, redact_uri

MAX_IN_PROCESS_INPUT_COUNT = 1_000_000
MAX_REPORTED_ROW_COUNT = 5

_POSITION = ("position", pa.uint32())
_HASH_SCHEMA = pa.schema([("key", pa.uint64()), _POSITION])
_ROW_SCHEMA = pa.schema(
    [("key", pa.string()), _POSITION, ("uri", pa.string()), ("other_columns", pa.binary())]
)


def find_duplicates(manifest: Manifest, scratch_directory: Path, end: float = math.inf) -> BitMap:
    """Return the positions of the rows that are identical to an earlier row.

    Of rows that differ only in a URL's credentials, the last is kept: the others may have expired.
    Blocks that start at or after the position `end` are not read.

    Raises:
        ManifestError: An id or URI is empty, or two different rows have the same id.
    """
    candidates = _find_repeated_hashes(manifest, scratch_directory, end)
    duplicates = BitMap()
    if not candidates:
        return duplicates
    with closing(Partitioner(_ROW_SCHEMA, len(candidates), scratch_directory)) as partitioner:
        for start, block in manifest.iterate_blocks(keys_only=False):
            if selected := candidates & BitMap(range(start, start + len(block))):
                positions = np.array(selected.to_array())
                columns = _build_columns(positions, block.take_rows(positions - start))
                partitioner.add_rows(hash_strings(columns[0]), columns)
            if start + len(block) >= end:
                break
        for index in partitioner.finish_partitions():
            renewed_positions: dict[int, int] = {}
            for first_rows, repeated_rows in _iterate_repeats(partitioner.read_partition(index)):
                _check_identical(manifest, first_rows, repeated_rows)
                duplicates |= _collect_positions(repeated_rows)
                is_renewed = pc.not_equal(first_rows["uri"], repeated_rows["uri"])
                pairs = (
                    rows["position"].filter(is_renewed) for rows in (first_rows, repeated_rows)
                )
                renewed_positions.update(zip(*(item.to_pylist() for item in pairs), strict=True))
            duplicates ^= BitMap([*renewed_positions, *renewed_positions.values()])
    return duplicates


def compare_candidates(manifest: Manifest, candidates: BitMap) -> BitMap:
    """Return those of the few `candidates` whose row is identical to that of an earlier one.

    Raises:
        ManifestError: Two different rows have the same id.
    """
    tables = (
        pa.table(_build_columns(positions, rows), schema=_ROW_SCHEMA)
        for positions, rows in manifest.iterate_rows(candidates)
    )
    duplicates = BitMap()
    for first_rows, repeated_rows in _iterate_repeats(tables):
        _check_identical(manifest, first_rows, repeated_rows)
        duplicates |= _collect_positions(repeated_rows)
    return duplicates


def run_audit(manifest: Manifest, scratch_directory: Path, stop: threading.Event) -> BitMap:
    """Return `find_duplicates`, from a child process if the manifest is large."""
    if manifest.input_count <= MAX_IN_PROCESS_INPUT_COUNT:
        return find_duplicates(manifest, scratch_directory)
    return run_in_subprocess(partial(find_duplicates, manifest, scratch_directory), stop)


def _find_repeated_hashes(manifest: Manifest, scratch_directory: Path, end: float) -> BitMap:
    """Return the positions of all rows whose id has the same hash as that of another row."""
    candidates = BitMap()
    with closing(Partitioner(_HASH_SCHEMA, manifest.input_count, scratch_directory)) as partitioner:
        for start, block in manifest.iterate_blocks(keys_only=True):
            _check_keys_present(manifest, start, block)
            hashes = hash_strings(block.read_ids())
            partitioner.add_rows(hashes, [hashes, _build_positions(start, block)])
            if start + len(block) >= end:
                break
        for index in partitioner.finish_partitions():
            for first_rows, repeated_rows in _iterate_repeats(partitioner.read_partition(index)):
                candidates |= _collect_positions(first_rows) | _collect_positions(repeated_rows)
    return candidates


def _iterate_repeats(tables: Iterator[pa.Table]) -> Iterator[tuple[pa.Table, pa.Table]]:
    """Yield aligned tables: the first row with a key, and a later row with the same key."""
    unique_rows: list[pa.Table] = []
    for table in tables:
        rows = pa.concat_tables([*unique_rows, table]).combine_chunks()
        keys = rows["key"].chunk(0)
        # Sorting integers is several times faster than building a hash table of them.
        if keys.type == pa.uint64() and np.diff(np.sort(keys.to_numpy())).all():
            unique_rows = [rows]
            continue
        first_indices = pc.index_in(keys, keys).to_numpy()
        is_repeat = first_indices != np.arange(len(rows))
        yield rows.take(first_indices[is_repeat]), rows.filter(is_repeat)
        unique_rows = [rows.filter(~is_repeat)]


def _check_keys_present(manifest: Manifest, start: int, block: Block) -> None:
    keys = block.fragment.keys
    # Only manifests have a base URI. Items need no URI.
    for name in filter(None, keys if block.fragment.base_uri else [keys.id]):
        values = block.read_text(name)
        is_blank = pc.or_(pc.equal(values, ""), pc.ascii_is_space(values))
        if is_blank.true_count:
            row_indices = pc.indices_nonzero(is_blank)[:MAX_REPORTED_ROW_COUNT].to_pylist()
            rows = ", ".join(manifest.describe_position(start + index) for index in row_indices)
            suffix = " and further rows" if is_blank.true_count > len(row_indices) else ""
            raise ManifestError(f"column {name!r} is empty in {rows}{suffix}")


def _check_identical(manifest: Manifest, first_rows: pa.Table, repeated_rows: pa.Table) -> None:
    for name in ("uri", "other_columns"):
        columns = [first_rows[name], repeated_rows[name]]
        if name == "uri" and columns[0] != columns[1]:
            columns = [pa.array(map(remove_credentials, item.to_pylist())) for item in columns]
        index = pc.index(pc.equal(*columns), False).as_py()
        if index < 0:
            continue
        first, second = (
            rows.slice(index, 1).to_pylist()[0] for rows in (first_rows, repeated_rows)
        )
        difference = "different values in other columns"
        if name == "uri":
            difference = (
                f"two URIs, {redact_uri(first['uri'])!r} and {redact_uri(second['uri'])!r},"
            )
        raise ManifestError(
            f"id {redact_text(first['key'])!r} has {difference} in "
            f"{manifest.describe_position(first['position'])} and "
            f"{manifest.describe_position(second['position'])}; "
            "remove one row, or set id_column to a column that is unique. For the table of an "
            "earlier job, use read_results."
        )


def _build_columns(positions: NDArray[np.integer], rows: Block) -> list[pa.Array]:
    """Return the columns of `_ROW_SCHEMA`."""
    position_array = pa.array(positions.astype(np.uint32))
    return [rows.read_ids(), position_array, rows.read_uris(), rows.encode_other_columns()]


def _build_positions(start: int, block: Block) -> pa.Array:
    return pa.array(np.arange(start, start + len(block), dtype=np.uint32))


def _collect_positions(rows: pa.Table) -> BitMap:
    return BitMap(array("I", rows["position"].to_numpy().tobytes()))
