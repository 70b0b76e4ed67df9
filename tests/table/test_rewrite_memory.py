"""A rewrite decodes a bounded number of bytes at a time, however its source is encoded."""

import numpy as np
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from headrace.table import data_files
from headrace.table.compaction import compact_table
from headrace.table.deletion import delete_inputs
from headrace.table.lookup import read_outputs
from headrace.table.table_store import TableStore
from headrace.units import KIB
from tests.support.writer_driver import WriterFactory, write_files

TEXT = "x" * 4000


@pytest.mark.parametrize("null_count", [0, 1000])
@pytest.mark.parametrize(
    "value", [[0] * 500, TEXT, TEXT.encode(), [{"n": 1, "text": TEXT}]], ids=type
)
def test_dictionary_encoded_row_group_is_read_in_small_batches(
    tmp_path, monkeypatch, value, null_count
):
    monkeypatch.setattr(data_files, "BATCH_BYTES", 8 * KIB)
    rows = pa.table({"x": [None] * null_count + [value] * 1000})
    pq.write_table(rows, tmp_path / "file")

    with data_files.open_file(TableStore(str(tmp_path)), "file") as file:
        batches = list(data_files.iterate_rows(file))

    assert max(batch.nbytes for batch in batches) <= 2 * data_files.BATCH_BYTES
    assert pa.Table.from_batches(batches).to_pydict() == rows.to_pydict()


@pytest.mark.parametrize("dtype", ["uint8", "float32"])
def test_huge_rows_are_merged_deleted_and_retyped_without_decoding(tmp_path, monkeypatch, dtype):
    masks = np.random.default_rng(0).integers(256, size=(4, 1 << 21)).astype(dtype)
    rows = [{"mask": mask, "score": index} for index, mask in enumerate(masks)]
    with WriterFactory(tmp_path) as factory, monkeypatch.context() as patch:
        write_files(factory, [[row] for row in rows])
        patch.delattr(data_files, "iterate_rows")

        assert compact_table(factory.table_uri).added_file_count == 1
        write_files(factory, [[{"mask": masks[1], "score": 3.5}]])
        delete_inputs(factory.table_uri, ["input-1"])

    for table in (
        read_outputs(factory.table_uri, [f"input-{index}" for index in range(5)]),
        polars.read_delta(factory.table_uri).to_arrow(),
    ):
        scores = table["score"].to_numpy()
        assert sorted(scores) == [0, 2, 3, 3.5]
        stored_masks = np.stack(table["mask"].to_numpy())[scores.argsort()]
        assert np.array_equal(stored_masks, masks[[0, 2, 3, 1]])
