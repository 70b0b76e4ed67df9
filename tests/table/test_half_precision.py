"""Arrays of float16 take at most 2.5 bytes per element, and every reader returns their bits."""

import itertools

import duckdb
import numpy as np
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, QueryBuilder

from headrace.table.commit.deletion import delete_inputs
from headrace.table.maintenance.compaction import compact_table
from headrace.table.reading.lookup import read_outputs
from tests.support.writer_driver import WriterFactory, write_files

QUERY = "SELECT x FROM t ORDER BY y"


def build_embeddings(shape, dtype=np.float16):
    embeddings = np.random.default_rng(0).standard_normal(shape).astype(dtype)
    embeddings[..., :6] = [0.0, -0.0, np.inf, np.nan, 6e-8, 65504]
    return embeddings


def build_files(files):
    """Return the rows of each of `files`, with their order in "y"."""
    numbers = itertools.count()
    return [[{"x": value, "y": next(numbers)} for value in values] for values in files]


def list_chunks(table_uri):
    footers = map(pq.read_metadata, DeltaTable(table_uri).file_uris())
    groups = [item.row_group(index) for item in footers for index in range(item.num_row_groups)]
    return [group.column(2) for group in groups]


def compute_element_bytes(table_uri):
    chunks = list_chunks(table_uri)
    return sum(item.total_compressed_size for item in chunks) / sum(c.num_values for c in chunks)


def assert_readers_return_bits(table_uri, expected):
    table = DeltaTable(table_uri)
    input_ids = [f"input-{index}" for index in range(6000)]
    for rows in (
        read_outputs(table_uri, input_ids).sort_by("y"),
        polars.read_delta(table_uri).sql(QUERY, table_name="t"),
        duckdb.connect().read_parquet(table.file_uris()).query("t", QUERY),
        QueryBuilder().register("t", table).execute(QUERY),
    ):
        values = pa.table(rows)["x"].combine_chunks().flatten().to_numpy()
        assert values.tobytes() == expected.astype(values.dtype).tobytes()


@pytest.mark.slow
@pytest.mark.parametrize("shape", [(400, 384), (1, 300_001)], ids=["embeddings", "huge-rows"])
def test_size_and_values_survive_compaction_and_widening(tmp_path, shape):
    files = build_embeddings((3, *shape))
    with WriterFactory(tmp_path) as factory:
        uri = factory.table_uri
        write_files(factory, build_files(files))
        assert compute_element_bytes(uri) < 2.5
        assert_readers_return_bits(uri, files)

        assert compact_table(uri).added_file_count == 1
        assert compute_element_bytes(uri) < 2.5
        write_files(factory, [[{"x": np.array([0.1]), "y": 6000}]])
        expected = np.append(files.astype(np.float64), 0.1)
        assert_readers_return_bits(uri, expected)


@pytest.mark.parametrize("shape", [(400, 384), (1, 300_001)], ids=["embeddings", "huge-rows"])
def test_copy_without_an_input_stays_small(tmp_path, shape):
    files = build_embeddings((3, *shape))
    with WriterFactory(tmp_path) as factory:
        write_files(factory, build_files(files))
        compact_table(factory.table_uri)

        delete_inputs(factory.table_uri, ["input-0"])

    assert compute_element_bytes(factory.table_uri) < 2.5
    assert_readers_return_bits(factory.table_uri, np.concatenate(files)[1:])


def test_embeddings_within_a_dict_and_beside_nulls_are_small(tmp_path):
    values = [None, *({"vector": item} for item in build_embeddings((400, 384))), {"vector": None}]
    with WriterFactory(tmp_path) as factory:
        write_files(factory, build_files([values]))

    assert compute_element_bytes(factory.table_uri) < 2.5


def test_later_rows_of_full_precision_are_exact(tmp_path):
    files = [build_embeddings((3000, 384)), build_embeddings((3000, 384), np.float32)]
    with WriterFactory(tmp_path) as factory:
        write_files(factory, build_files(files))

        assert compact_table(factory.table_uri).added_file_count == 1

    assert_readers_return_bits(factory.table_uri, np.stack(files))


@pytest.mark.parametrize("length", [384, 300_001])
@pytest.mark.parametrize("is_mask", [False, True])
def test_float32_keeps_the_plain_encoding(tmp_path, length, is_mask):
    values = build_embeddings((2, length), np.float32)
    with WriterFactory(tmp_path) as factory:
        write_files(factory, build_files([(values > 0).astype(np.float32) if is_mask else values]))

    chunks = list_chunks(factory.table_uri)
    assert {(item.compression, item.has_dictionary_page) for item in chunks} == {
        ("UNCOMPRESSED", False)
    }
