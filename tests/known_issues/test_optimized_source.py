"""`read_results` on a table that another program has compacted."""

import numpy as np
import pytest
from deltalake import DeltaTable

import headrace as hr
from tests.support.table_jobs import read_error_ids


@pytest.mark.slow
@pytest.mark.xfail(
    reason="pyarrow decodes all earlier rows of a row group", raises=AssertionError, strict=False
)
def test_small_input_after_an_oversized_row_gets_no_entry(tmp_path):
    def build_mask(row):
        return {"mask": np.ones(40_000_000 if row["item"] == 0 else 10, np.uint8)}

    for input_count in (1, 4):
        masks = hr.from_items(range(input_count)).map(build_mask)
        masks.write_delta(tmp_path / "masks").run(memory="2GiB", cpus=2)
    DeltaTable(tmp_path / "masks").optimize.z_order(["input_id"])

    lengths = hr.read_results(tmp_path / "masks").map(lambda row: {"length": len(row["mask"])})
    lengths.write_delta(tmp_path / "lengths", max_error_rate=1).run(memory="512MiB", cpus=2)

    assert set(read_error_ids(tmp_path / "lengths")) <= {"0"}
