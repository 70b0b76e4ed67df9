"""Every page is checked, although many share one CRC."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from headrace.export import page_checksums


def is_accepted(path, metadata):
    with path.open("rb") as file:
        try:
            page_checksums.check_page_checksums(file.fileno(), metadata)
        except pa.ArrowInvalid:
            return False
    return True


@pytest.fixture(params=[1, 300, 1 << 22], ids="block_bytes={}".format)
def path(tmp_path, monkeypatch, request):
    """The pages of `flag` have one byte, and `number` has a dictionary."""
    monkeypatch.setattr(page_checksums, "_BLOCK_BYTES", request.param)
    monkeypatch.setattr(page_checksums, "_MAX_HEADER_BYTES", 64)
    fields = [pa.field("flag", pa.bool_(), nullable=False), ("number", "int64"), ("text", "string")]
    rows = {"flag": [True] * 48, "number": np.arange(48), "text": [f"<{i:08}>" for i in range(48)]}
    pq.write_table(
        pa.table(rows, pa.schema(fields)),
        path := tmp_path / "rows.parquet",
        row_group_size=24,
        data_page_size=1,
        write_batch_size=8,
        use_dictionary=["number"],
        compression="none",
        write_statistics=False,
        write_page_checksum=True,
    )
    return path


def test_each_flipped_bit_that_arrow_finds_by_a_checksum_is_found(path):
    data, metadata = path.read_bytes(), pq.read_metadata(path)
    assert is_accepted(path, metadata)
    corrupt_count = 0
    for offset in range(4, len(data) - metadata.serialized_size - 8, 3):
        corrupt_data = data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]
        try:
            pq.ParquetFile(pa.BufferReader(corrupt_data), page_checksum_verification=True).read()
        except (OSError, pa.ArrowException) as error:
            if "CRC" in str(error):
                path.write_bytes(corrupt_data)
                assert not is_accepted(path, metadata), offset
                corrupt_count += 1

    assert corrupt_count > 300


def test_truncated_file_is_refused(path):
    metadata = pq.read_metadata(path)
    path.write_bytes(path.read_bytes()[:700])

    assert not is_accepted(path, metadata)
