"""The memory that reading a manifest takes does not depend on its encoding or its row groups."""

import errno
from collections import Counter
from contextlib import closing

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from pyroaring import BitMap

from headrace.partitions import group_batches
from headrace.protocol.messages.source import DeltaSource, ManifestSource
from headrace.sources import block_decoder, block_spill
from headrace.sources.block_decoder import BLOCK_BYTES, BlockDecoder
from headrace.sources.delta import load_delta_table
from headrace.sources.manifest import open_manifest
from headrace.sources.spool import Spool

PROMPT = "x" * 16384
ROW_COUNT = 2000
DELTA_OPTIONS = {"use_dictionary": False, "column_encoding": {"value": "DELTA_BYTE_ARRAY"}}


def open_values(directory, values, **options):
    table = pa.table({"id": np.arange(len(values)), "value": values})
    pq.write_table(table, directory / "m.parquet", compression="zstd", **options)
    return closing(open_manifest(ManifestSource([f"{directory}/m.parquet"], "id"), directory))


def list_block_lengths(manifest):
    return [len(block) for _, block in manifest.iterate_blocks(keys_only=False)]


@pytest.mark.parametrize(
    ("value", "value_type", "options"),
    [
        (PROMPT, pa.string(), {}),
        (PROMPT, pa.string_view(), {}),
        (PROMPT, pa.dictionary(pa.int8(), pa.string()), {}),
        (PROMPT, pa.json_(), {}),
        (PROMPT, pa.binary(len(PROMPT)), {}),
        ({"texts": [PROMPT]}, None, {}),
        (PROMPT, pa.string(), DELTA_OPTIONS),
    ],
    ids=["string", "view", "categorical", "json", "fixed-size", "nested", "delta"],
)
def test_blocks_of_a_repeated_value_are_bounded(tmp_path, value, value_type, options):
    with open_values(tmp_path, pa.array([value] * ROW_COUNT, value_type), **options) as manifest:
        lengths = list_block_lengths(manifest)

    assert sum(lengths) == ROW_COUNT
    assert max(lengths) * len(PROMPT) <= BLOCK_BYTES


@pytest.mark.parametrize("use_dictionary", [True, False])
def test_blocks_follow_the_size_of_their_rows(tmp_path, monkeypatch, use_dictionary):
    monkeypatch.setattr(block_decoder, "MAX_BOUNDED_CHUNK_BYTES", BLOCK_BYTES)
    values = ["a"] * 50_000 + [PROMPT] * ROW_COUNT
    with open_values(tmp_path, values, use_dictionary=use_dictionary) as manifest:
        blocks = [block for _, block in manifest.iterate_blocks(keys_only=False)]

    assert [value for block in blocks for value in block.batch["value"].to_pylist()] == values
    assert max(block.size_bytes for block in blocks) < 2 * BLOCK_BYTES
    assert len(blocks[0]) >= 50_000


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_no_cursor_stays_open_beyond_the_memory_limit(tmp_path, monkeypatch, is_disk_full):
    monkeypatch.setattr("headrace.sources.fragments.MAX_BLOCK_ROW_COUNT", 10)
    monkeypatch.setattr("headrace.sources.manifest.MAX_CACHED_BLOCK_COUNT", 1)
    monkeypatch.setattr("headrace.sources.manifest.MAX_ARROW_BYTES", -1)
    opened_counts, open_indexes = Counter(), set()
    iterate_blocks = BlockDecoder.iterate_blocks

    def record_blocks(decoder, group_index, max_row_count):
        opened_counts[group_index] += 1
        open_indexes.add(group_index)
        try:
            yield from iterate_blocks(decoder, group_index, max_row_count)
        finally:
            open_indexes.remove(group_index)

    def fail_write(batch, file):
        raise OSError(errno.ENOSPC, "No space left on device")

    values = pa.array([f"text {index}" for index in range(800)]).dictionary_encode()
    with open_values(tmp_path, values, row_group_size=100) as manifest:
        expected_records = manifest.read_inputs(BitMap(range(800)))
    monkeypatch.setattr(BlockDecoder, "iterate_blocks", record_blocks)
    if is_disk_full:
        monkeypatch.setattr(block_spill, "_write_batch", fail_write)
    with open_values(tmp_path, values, row_group_size=100) as manifest:
        for offset in range(200):
            assert (
                manifest.read_inputs(BitMap(range(offset, 800, 200)))
                == (expected_records[offset::200])
            )
            assert not open_indexes

    assert is_disk_full or opened_counts == Counter(range(8))


def test_delta_table_is_copied_in_bounded_batches(tmp_path):
    table = pa.table({"id": np.arange(ROW_COUNT), "value": [PROMPT] * ROW_COUNT})
    write_deltalake(tmp_path / "table", table)
    source = DeltaSource(uri=str(tmp_path / "table"), id_column="id")

    with closing(Spool(tmp_path)) as spool:
        [fragment] = load_delta_table(source, spool)

    row_counts = [group.row_count for group in fragment.row_groups]
    assert sum(row_counts) == ROW_COUNT
    assert max(row_counts) * len(PROMPT) < 2 * BLOCK_BYTES


def test_string_views_of_a_delta_scan_are_cast_before_their_size_is_read(tmp_path, monkeypatch):
    """`RecordBatch.nbytes` raises for views with pyarrow 21 to 23."""
    write_deltalake(tmp_path / "table", pa.table({"id": ["a"], "tags": [["b"]]}))
    source = DeltaSource(uri=str(tmp_path / "table"), id_column="id")
    batches = []

    def record_batches(items, group_bytes):
        batches.extend(items)
        return group_batches(batches, group_bytes)

    monkeypatch.setattr("headrace.sources.delta.group_batches", record_batches)
    with closing(Spool(tmp_path)) as spool:
        load_delta_table(source, spool)

    assert [batch.schema.types for batch in batches] == [[pa.string(), pa.list_(pa.string())]]
