"""An input larger than the budget streams out of a table, and into stored files."""

import os

import numpy as np
import pytest

import headrace as hr
from headrace.units import MIB

ROW_COUNT = 150
ROW_BYTES = 4 * MIB


def generate_clips(row):
    for index in range(ROW_COUNT):
        yield {"clip": np.full(ROW_BYTES, index % 10, np.uint8).tobytes()}


@pytest.mark.slow
def test_input_above_the_budget_is_read_and_stored(run_job, tmp_path, table_path):
    run_job(hr.from_items(["a"]).flat_map(generate_clips), table_uri=tmp_path / "clips")

    run_job(hr.read_results(tmp_path / "clips").store_files("clip", tmp_path / "files"))

    uris = hr.read_outputs(table_path, ["a"])["clip"].to_pylist()
    assert [np.fromfile(uri, np.uint8, 1)[0] for uri in uris] == [i % 10 for i in range(ROW_COUNT)]
    assert set(map(os.path.getsize, uris)) == {ROW_BYTES}
